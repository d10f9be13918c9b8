#pragma once

// Administrative calls on the peer port. They require the administrator's certificate. Requests
// and responses are opaque bytes.

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include <absl/functional/any_invocable.h>
#include <absl/status/statusor.h>

#include "common/time.h"
#include "transport/tls_credentials.h"

namespace quorate {

// Limit on one request or response.
inline constexpr std::size_t max_admin_message_byte_count = std::size_t{64} << 20U;

// Call it once, from any thread, at any later time. The client receives the status unchanged.
using AdminResponder = absl::AnyInvocable<void(absl::StatusOr<std::string> response)>;
// Expires when the client's connection has closed.
using AdminConnectionToken = std::weak_ptr<const void>;
using AdminHandler = absl::AnyInvocable<void(std::string request, AdminConnectionToken connection,
                                             AdminResponder responder)>;

// True if AdminClient::connect() failed with `status` after the expected node had presented its
// certificate, trusted or not.
[[nodiscard]] bool is_refusal_of_running_node(const absl::Status& status);

// One blocking connection, with one call at a time. Not thread-safe.
class AdminClient {
 public:
  // Fails unless the node at `address` (host:port) holds the certificate of `node_name`.
  static absl::StatusOr<std::unique_ptr<AdminClient>> connect(const TlsCredentials& credentials,
                                                              std::string_view node_name,
                                                              std::string_view address,
                                                              Duration timeout);
  virtual ~AdminClient() = default;

  // After a timeout or a connection failure, every later call fails.
  virtual absl::StatusOr<std::string> call(std::string_view request, Duration timeout) = 0;
};

}  // namespace quorate
