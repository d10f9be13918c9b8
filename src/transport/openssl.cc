#include "transport/openssl.h"

#include <system_error>

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>

namespace quorate {
namespace {

template <typename Pointer>
absl::StatusOr<Pointer> read_pem_file(const std::filesystem::path& path,
                                      std::string_view description, auto read_object) {
  const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
  // An empty passphrase keeps OpenSSL from prompting on the terminal.
  std::string passphrase;
  Pointer object(file ? read_object(file.get(), nullptr, nullptr, passphrase.data()) : nullptr);
  if (!object) {
    return absl::FailedPreconditionError(
        fmt::format("cannot read {} {}: {}", description, path.string(), take_openssl_error()));
  }
  return object;
}

}  // namespace

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) {
    return std::generic_category().message(ERR_GET_REASON(code));
  }
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

absl::StatusOr<CertificatePointer> read_certificate(const std::filesystem::path& path) {
  return read_pem_file<CertificatePointer>(path, "certificate", PEM_read_bio_X509);
}

absl::StatusOr<KeyPointer> read_private_key(const std::filesystem::path& path) {
  return read_pem_file<KeyPointer>(path, "private key", PEM_read_bio_PrivateKey);
}

std::string get_subject_attribute(const X509& certificate, int nid) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, nid, -1);
  if (index < 0) {
    return {};
  }
  unsigned char* text = nullptr;
  const int byte_count =
      ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  if (byte_count < 0) {
    return {};
  }
  std::string value(reinterpret_cast<char*>(text), byte_count);
  OPENSSL_free(text);
  return value;
}

absl::StatusOr<Identity> get_certificate_identity(const X509& certificate) {
  const std::string role_name = get_subject_attribute(certificate, NID_organizationalUnitName);
  for (const CertificateRole role :
       {CertificateRole::node, CertificateRole::admin, CertificateRole::replica}) {
    if (role_name == get_role_name(role)) {
      return Identity{.cluster_name = get_subject_attribute(certificate, NID_organizationName),
                      .role = role,
                      .name = get_subject_attribute(certificate, NID_commonName)};
    }
  }
  return absl::PermissionDeniedError(
      fmt::format(R"(the certificate's subject has OU="{}", expected "node", "replica" or "admin")",
                  absl::CEscape(role_name)));
}

const char* get_role_name(CertificateRole role) {
  return role == CertificateRole::node      ? "node"
         : role == CertificateRole::replica ? "replica"
                                            : "admin";
}

}  // namespace quorate
