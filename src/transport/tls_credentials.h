#pragma once

#include <memory>
#include <mutex>
#include <string>

#include <absl/status/statusor.h>

#include "common/time.h"
#include "transport/certificates.h"

struct ssl_ctx_st;  // OpenSSL's SSL_CTX

namespace quorate {

// Only `node` admits its holder to the voters' links.
enum class CertificateRole : std::uint8_t { node, admin, replica };

// What a certificate says about its holder.
struct Identity {
  std::string cluster_name;
  CertificateRole role = CertificateRole::node;
  std::string name;

  friend bool operator==(const Identity&, const Identity&) = default;
};

std::string format_identity(const Identity& identity);

// A certificate, its private key and the trusted authorities. Thread-safe.
class TlsCredentials {
 public:
  // The error names the file that is missing, malformed, expired or mismatched.
  static absl::StatusOr<std::shared_ptr<TlsCredentials>> load(CredentialFiles files);

  // Reads the files again; later connections use them. On failure, including a change of
  // identity, the previous certificates stay in use.
  absl::Status reload();

  [[nodiscard]] const Identity& get_identity() const { return identity_; }
  // When the certificate or its authority expires, whichever is earlier.
  [[nodiscard]] WallTime get_expiry_time() const;
  // For both ends of the peer port: TLS 1.3, and the other end must present a certificate.
  [[nodiscard]] std::shared_ptr<ssl_ctx_st> get_peer_context() const;
  // For the SQL port: TLS 1.2 or later, no client certificate. Call it for each connection.
  [[nodiscard]] std::shared_ptr<ssl_ctx_st> get_sql_context() const;

 private:
  struct Contents {
    Identity identity;
    WallTime expiry_time;
    std::shared_ptr<ssl_ctx_st> peer_context;
    std::shared_ptr<ssl_ctx_st> sql_context;
  };

  TlsCredentials(CredentialFiles files, Contents contents);
  static absl::StatusOr<Contents> read_contents(const CredentialFiles& files);

  const CredentialFiles files_;
  const Identity identity_;
  mutable std::mutex mutex_;
  Contents contents_;  // Guarded by mutex_.
};

}  // namespace quorate
