#include "transport/sql_tls_context.h"

#include <array>

#include <fmt/format.h>

namespace quorate {
namespace {

// Some clients prefer P-384, whose handshake takes several times longer.
constexpr const char* priority_text =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2:-GROUP-ALL:+GROUP-X25519:+GROUP-SECP256R1";

std::optional<std::string> compute_channel_binding(X509& certificate) {
  int digest_id = NID_undef;
  if (X509_get_signature_info(&certificate, &digest_id, nullptr, nullptr, nullptr) != 1) {
    return std::nullopt;
  }
  const EVP_MD* digest =
      digest_id == NID_md5 || digest_id == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(digest_id);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned int hash_size = 0;
  if (digest == nullptr || X509_digest(&certificate, digest, hash.data(), &hash_size) != 1) {
    return std::nullopt;
  }
  return std::string(hash.begin(), hash.begin() + hash_size);
}

}  // namespace

absl::StatusOr<std::shared_ptr<const SqlTlsContext>> SqlTlsContext::load_files(
    const CredentialFiles& files, X509& certificate) {
  gnutls_certificate_credentials_t credentials = nullptr;
  gnutls_priority_t priorities = nullptr;
  int result = gnutls_certificate_allocate_credentials(&credentials);
  if (result >= 0) {
    result = gnutls_priority_init(&priorities, priority_text, nullptr);
  }
  SqlTlsContext context{decltype(SqlTlsContext::credentials)(credentials),
                        decltype(SqlTlsContext::priorities)(priorities),
                        compute_channel_binding(certificate)};
  if (result >= 0) {
    result = gnutls_certificate_set_x509_key_file(credentials, files.certificate.c_str(),
                                                  files.private_key.c_str(), GNUTLS_X509_FMT_PEM);
  }
  if (result < 0) {
    return absl::FailedPreconditionError(fmt::format(
        "cannot use certificate {} with private key {} for SQL clients: {}",
        files.certificate.string(), files.private_key.string(), gnutls_strerror(result)));
  }
  return std::make_shared<const SqlTlsContext>(std::move(context));
}

}  // namespace quorate
