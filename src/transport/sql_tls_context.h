#pragma once

#include <memory>
#include <optional>
#include <string>

#include <absl/status/statusor.h>
#include <gnutls/gnutls.h>

#include "transport/certificates.h"
#include "transport/openssl.h"

namespace quorate {

// What all TLS sessions of the SQL port share. They use GnuTLS, whose handshakes and records cost
// less than OpenSSL's (journal/client-tls.md). Immutable.
struct SqlTlsContext {
  // `certificate` is the first one of files.certificate.
  static absl::StatusOr<std::shared_ptr<const SqlTlsContext>> load_files(
      const CredentialFiles& files, X509& certificate);

  OpenSslPointer<gnutls_certificate_credentials_st, gnutls_certificate_free_credentials>
      credentials;
  OpenSslPointer<gnutls_priority_st, gnutls_priority_deinit> priorities;
  // The tls-server-end-point value of RFC 5929, unless the certificate's signature has no digest.
  std::optional<std::string> channel_binding;
};

}  // namespace quorate
