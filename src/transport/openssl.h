#pragma once

// Ownership and error helpers for OpenSSL objects.

#include <filesystem>
#include <memory>
#include <string>

#include <absl/status/statusor.h>
#include <openssl/evp.h>
#include <openssl/x509.h>

#include "transport/tls_credentials.h"

namespace quorate {

template <auto free_function>
struct OpenSslDeleter {
  void operator()(auto* object) const { free_function(object); }
};
template <typename T, auto free_function>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<free_function>>;

using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// Describes the oldest error in this thread's OpenSSL error queue, and clears the queue.
std::string take_openssl_error();

absl::StatusOr<CertificatePointer> read_certificate(const std::filesystem::path& path);
absl::StatusOr<KeyPointer> read_private_key(const std::filesystem::path& path);

// The first subject attribute with identifier `nid`, or an empty string.
std::string get_subject_attribute(const X509& certificate, int nid);
// Does not verify the certificate.
absl::StatusOr<Identity> get_certificate_identity(const X509& certificate);

const char* get_role_name(CertificateRole role);

}  // namespace quorate
