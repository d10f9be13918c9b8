#pragma once

#include <absl/container/inlined_vector.h>

#include "pgwire/message_reader.h"
#include "sql/session/session.h"

namespace quorate::pgwire {

// Reads the name of a statement or portal. As in PostgreSQL, only the first 63 bytes count.
[[nodiscard]] std::string_view read_name(FieldReader& fields);

// A decoded Bind message, which refers to the bytes of its body.
class BindMessage {
 public:
  // Throws SqlError.
  explicit BindMessage(std::string_view body);
  BindMessage(const BindMessage&) = delete;
  BindMessage& operator=(const BindMessage&) = delete;

  [[nodiscard]] const sql::BindRequest& get_request() const { return request_; }

 private:
  absl::InlinedVector<sql::ValueFormat, 32> parameter_formats_;
  absl::InlinedVector<std::optional<std::string_view>, 16> parameters_;
  absl::InlinedVector<sql::ValueFormat, 32> result_formats_;
  sql::BindRequest request_;
};

}  // namespace quorate::pgwire
