#include "transport/tls_credentials.h"

#include <algorithm>
#include <ctime>

#include <fmt/format.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "transport/openssl.h"

namespace quorate {
namespace {

absl::StatusOr<std::shared_ptr<SSL_CTX>> create_context(const CredentialFiles& files,
                                                        EVP_PKEY& private_key,
                                                        int minimum_version) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), minimum_version) != 1 ||
      SSL_CTX_use_certificate_chain_file(context.get(), files.certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey(context.get(), &private_key) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return absl::FailedPreconditionError(
        fmt::format("cannot use certificate {} with private key {}: {}", files.certificate.string(),
                    files.private_key.string(), take_openssl_error()));
  }
  // Without resumption, every connection is checked against the current certificates.
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  // Idle connections hold no record buffers.
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  return context;
}

// The application protocol ends with the cluster version, and the latest common one is selected.
// Release 0.1 neither offers nor selects one.
void negotiate_cluster_version(SSL_CTX& context) {
  static constexpr unsigned char protocols[] =
      "\x09quorate/6\x09quorate/5\x09quorate/4\x09quorate/3\x09quorate/2";
  SSL_CTX_set_alpn_protos(&context, protocols, sizeof(protocols) - 1);
  const auto select_protocol = [](SSL*, const unsigned char** selected,
                                  unsigned char* selected_size, const unsigned char* offered,
                                  unsigned offered_size, void*) {
    return SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size, protocols,
                                 sizeof(protocols) - 1, offered,
                                 offered_size) == OPENSSL_NPN_NEGOTIATED
               ? SSL_TLSEXT_ERR_OK
               : SSL_TLSEXT_ERR_NOACK;
  };
  SSL_CTX_set_alpn_select_cb(&context, select_protocol, nullptr);
}

// Makes `context` require a certificate from an authority.
absl::Status trust_authorities(SSL_CTX& context, const CredentialFiles& files) {
  if (SSL_CTX_load_verify_file(&context, files.authority_certificate.c_str()) != 1) {
    return absl::FailedPreconditionError(fmt::format("cannot read certificate {}: {}",
                                                     files.authority_certificate.string(),
                                                     take_openssl_error()));
  }
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  return absl::OkStatus();
}

// Verifies `certificate` as the other end of a handshake would, for an X509_PURPOSE_* `purpose`.
// Returns the earliest expiry in its chain.
absl::StatusOr<WallTime> verify_chain(SSL_CTX& context, const CredentialFiles& files,
                                      X509& certificate, int purpose) {
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verification(X509_STORE_CTX_new());
  STACK_OF(X509)* intermediates = nullptr;
  // NOLINTNEXTLINE(bugprone-multi-level-implicit-pointer-conversion): inside an OpenSSL macro.
  if (!verification || SSL_CTX_get0_chain_certs(&context, &intermediates) != 1 ||
      X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(&context), &certificate,
                          intermediates) != 1 ||
      X509_STORE_CTX_set_purpose(verification.get(), purpose) != 1) {
    return absl::InternalError(take_openssl_error());
  }
  if (X509_verify_cert(verification.get()) != 1) {
    return absl::FailedPreconditionError(
        fmt::format("certificate {} is not valid under authority {} for key usage {}: {}",
                    files.certificate.string(), files.authority_certificate.string(),
                    purpose == X509_PURPOSE_SSL_SERVER ? "serverAuth" : "clientAuth",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verification.get()))));
  }
  WallTime expiry_time = WallTime::max();
  const auto* chain = X509_STORE_CTX_get0_chain(verification.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    std::tm expiry{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, index)), &expiry);
    expiry_time = std::min(expiry_time, WallTime(std::chrono::seconds(::timegm(&expiry))));
  }
  return expiry_time;
}

}  // namespace

std::string format_identity(const Identity& identity) {
  return fmt::format(R"({} "{}" of cluster "{}")", get_role_name(identity.role), identity.name,
                     identity.cluster_name);
}

absl::StatusOr<std::shared_ptr<TlsCredentials>> TlsCredentials::load(CredentialFiles files) {
  auto contents = read_contents(files);
  if (!contents.ok()) {
    return contents.status();
  }
  return std::shared_ptr<TlsCredentials>(
      new TlsCredentials(std::move(files), *std::move(contents)));
}

TlsCredentials::TlsCredentials(CredentialFiles files, Contents contents)
    : files_(std::move(files)), identity_(contents.identity), contents_(std::move(contents)) {}

absl::StatusOr<TlsCredentials::Contents> TlsCredentials::read_contents(
    const CredentialFiles& files) {
  const auto certificate = read_certificate(files.certificate);
  if (!certificate.ok()) {
    return certificate.status();
  }
  const auto private_key = read_private_key(files.private_key);
  if (!private_key.ok()) {
    return private_key.status();
  }
  const auto identity = get_certificate_identity(**certificate);
  if (!identity.ok()) {
    return absl::FailedPreconditionError(fmt::format("{}: {}", files.certificate.string(),
                                                     std::string(identity.status().message())));
  }
  const auto peer_context = create_context(files, **private_key, TLS1_3_VERSION);
  const auto sql_context = create_context(files, **private_key, TLS1_2_VERSION);
  if (!peer_context.ok() || !sql_context.ok()) {
    return peer_context.ok() ? sql_context.status() : peer_context.status();
  }
  // Some systems prefer P-384, whose handshake takes several times longer.
  if (SSL_CTX_set1_groups_list(sql_context->get(), "X25519:P-256") != 1) {
    return absl::FailedPreconditionError(
        fmt::format("cannot use the TLS groups X25519 and P-256: {}", take_openssl_error()));
  }
  if (auto status = trust_authorities(**peer_context, files); !status.ok()) {
    return status;
  }
  negotiate_cluster_version(**peer_context);
  auto expiry_time = verify_chain(**peer_context, files, **certificate, X509_PURPOSE_SSL_CLIENT);
  if (expiry_time.ok() && identity->role != CertificateRole::admin) {
    expiry_time = verify_chain(**peer_context, files, **certificate, X509_PURPOSE_SSL_SERVER);
  }
  if (!expiry_time.ok()) {
    return expiry_time.status();
  }
  return Contents{.identity = *identity,
                  .expiry_time = *expiry_time,
                  .peer_context = *peer_context,
                  .sql_context = *sql_context};
}

absl::Status TlsCredentials::reload() {
  auto contents = read_contents(files_);
  if (!contents.ok()) {
    return contents.status();
  }
  if (contents->identity != identity_) {
    return absl::FailedPreconditionError(
        fmt::format("certificate {} identifies {}, expected {}", files_.certificate.string(),
                    format_identity(contents->identity), format_identity(identity_)));
  }
  const std::lock_guard lock(mutex_);
  contents_ = *std::move(contents);
  return absl::OkStatus();
}

WallTime TlsCredentials::get_expiry_time() const {
  const std::lock_guard lock(mutex_);
  return contents_.expiry_time;
}

std::shared_ptr<SSL_CTX> TlsCredentials::get_peer_context() const {
  const std::lock_guard lock(mutex_);
  return contents_.peer_context;
}

std::shared_ptr<SSL_CTX> TlsCredentials::get_sql_context() const {
  const std::lock_guard lock(mutex_);
  return contents_.sql_context;
}

}  // namespace quorate
