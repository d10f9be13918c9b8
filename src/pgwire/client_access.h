#pragma once

// Who may log in from where, and how. See docs/security.md.

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

struct ssl_st;

namespace quorate {

// An IPv4 network is stored as its IPv4-mapped one, so it also matches on an IPv6 listener.
struct ClientNetwork {
  std::array<std::uint8_t, 16> address{};
  unsigned prefix_length = 128;

  // Accepts "address" and "address/prefix_length", without bits after the prefix.
  [[nodiscard]] static std::optional<ClientNetwork> parse_text(const std::string& text);
  [[nodiscard]] bool contains_host(const ClientNetwork& host) const;
  bool operator==(const ClientNetwork&) const = default;
};

struct LoginMethod {
  bool needs_password = false;
  bool needs_certificate = false;

  [[nodiscard]] bool is_rejection() const { return !needs_password && !needs_certificate; }
  bool operator==(const LoginMethod&) const = default;
};

// An empty list matches everything.
struct ClientRule {
  // See sql::matches_role_patterns().
  std::vector<std::string> roles;
  std::vector<ClientNetwork> networks;
  LoginMethod method;

  bool operator==(const ClientRule&) const = default;
};

// Immutable and thread-safe.
class ClientAccess {
 public:
  using RoleMatcher = absl::FunctionRef<bool(const std::vector<std::string>& patterns)>;

  // Reads the two PEM files only if a rule needs a certificate. The error names the file.
  static absl::StatusOr<std::shared_ptr<const ClientAccess>> load_files(
      std::vector<ClientRule> rules, const std::filesystem::path& authority_path,
      const std::filesystem::path& revocation_list_path);

  // That of the first rule that matches, or else a rejection. Without rules, a password.
  [[nodiscard]] LoginMethod choose_method(const std::string& client_address,
                                          RoleMatcher matches_role) const;
  // Call before the TLS handshake, which then succeeds whatever the client presents.
  void request_certificate(ssl_st& tls) const;
  // Why the client of `tls`, which may be null, has not proved to be `role_name`.
  [[nodiscard]] std::optional<std::string> find_certificate_error(const ssl_st* tls,
                                                                  std::string_view role_name) const;
  // Whether a list revokes the client's certificate or one of its issuers. `tls` may be null.
  [[nodiscard]] bool is_certificate_revoked(const ssl_st* tls) const;

 private:
  struct Authorities;

  std::vector<ClientRule> rules_;
  // Null if no rule needs a certificate.
  std::shared_ptr<const Authorities> authorities_;
};

// Thread-safe. Returns the current rules, never null.
using ClientAccessSource = std::function<std::shared_ptr<const ClientAccess>()>;

// The subject of the client's certificate, as in RFC 2253. Empty if there is none.
[[nodiscard]] std::string format_client_subject(const ssl_st* tls);

}  // namespace quorate
