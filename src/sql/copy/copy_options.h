#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sql/copy/copy_format.h"
#include "sql/parser/nodes.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/text_encoding.h"

namespace quorate::sql {

enum class CopyHeader : std::uint8_t { absent, present, matched };

struct CopyOptions {
  CopyFormat format;
  bool is_binary = false;
  bool is_frozen = false;
  CopyHeader header = CopyHeader::absent;
  // Each is a column list, `*` or null.
  const Node* force_quote = nullptr;
  const Node* force_not_null = nullptr;
  const Node* force_null = nullptr;
  // ENCODING. Null for UTF-8.
  std::optional<const TextEncoding*> encoding;

  // That of the whole stream. In the binary format, each value has the session's instead.
  [[nodiscard]] const TextEncoding* get_stream_encoding(const ValueSettings& settings) const {
    return is_binary ? nullptr : encoding.value_or(settings.client_encoding);
  }
};

// The result points into `statement`. Throws SqlError.
[[nodiscard]] CopyOptions parse_copy_options(const PgQuery__CopyStmt& statement);

// Per element of `names`, whether the FORCE option `list` has it.
[[nodiscard]] std::vector<bool> select_columns(const Node* list,
                                               const std::vector<std::string>& names);

}  // namespace quorate::sql
