#include "pgwire/client_access.h"

#include <algorithm>
#include <charconv>

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/status_macros.h"
#include "transport/openssl.h"

namespace quorate {
namespace {

constexpr std::array<std::uint8_t, 12> ipv4_mapped_prefix = {0, 0, 0, 0, 0,   0,
                                                             0, 0, 0, 0, 255, 255};

bool is_ipv4(const ClientNetwork& network) {
  return std::equal(ipv4_mapped_prefix.begin(), ipv4_mapped_prefix.end(), network.address.begin());
}

auto clear_host_bits(std::array<std::uint8_t, 16> address, unsigned prefix_length) {
  for (std::uint8_t& byte : address) {
    const unsigned bit_count = std::min(prefix_length, 8U);
    byte &= static_cast<std::uint8_t>(0xFF00U >> bit_count);
    prefix_length -= bit_count;
  }
  return address;
}

// Keys and signatures have at least 112 bits of security, as in OpenSSL's own handshakes.
constexpr int min_security_level = 2;

void free_certificates(STACK_OF(X509) * certificates) {
  sk_X509_pop_free(certificates, X509_free);
}

using CertificateStack = OpenSslPointer<STACK_OF(X509), free_certificates>;

// Stops before a malformed one.
CertificateStack decode_certificates(std::span<const std::string_view> encodings) {
  CertificateStack certificates(sk_X509_new_null());
  for (const std::string_view encoding : encodings) {
    const auto* bytes = reinterpret_cast<const unsigned char*>(encoding.data());
    const CertificatePointer certificate(
        d2i_X509(nullptr, &bytes, static_cast<long>(encoding.size())));
    if (!certificate ||
        X509_add_cert(certificates.get(), certificate.get(), X509_ADD_FLAG_UP_REF) != 1) {
      break;
    }
  }
  return certificates;
}

}  // namespace

struct ClientCertificate {
  // Starts with the client's own, and is not empty without an error.
  CertificateStack chain;
  int error = X509_V_ERR_UNSPECIFIED;
};

std::optional<ClientNetwork> ClientNetwork::parse_text(const std::string& text) {
  ClientNetwork network;
  const std::string host = text.substr(0, text.find('/'));
  unsigned max_length = 128;
  if (inet_pton(AF_INET, host.c_str(), &network.address[ipv4_mapped_prefix.size()]) == 1) {
    std::ranges::copy(ipv4_mapped_prefix, network.address.begin());
    max_length = 32;
  } else if (inet_pton(AF_INET6, host.c_str(), network.address.data()) != 1) {
    return std::nullopt;
  }
  if (host.size() < text.size()) {
    unsigned length = 0;
    const char* text_end = text.data() + text.size();
    const auto [end, error] = std::from_chars(&text[host.size() + 1], text_end, length);
    if (error != std::errc() || end != text_end || length > max_length) {
      return std::nullopt;
    }
    network.prefix_length -= max_length - length;
  }
  return network.contains_host(network) ? std::optional(network) : std::nullopt;
}

bool ClientNetwork::contains_host(const ClientNetwork& host) const {
  return is_ipv4(*this) == is_ipv4(host) && clear_host_bits(host.address, prefix_length) == address;
}

// The lists are outside the store, which would verify a list's signature for every login.
struct ClientAccess::Authorities {
  absl::Status read_revocation_lists(const std::filesystem::path& path) {
    const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(path.c_str(), "r"));
    while (X509_CRL* list =
               file ? PEM_read_bio_X509_CRL(file.get(), nullptr, nullptr, nullptr) : nullptr) {
      revocation_lists.emplace_back(list);
      if (!has_signed_list(*list)) {
        return absl::FailedPreconditionError(
            fmt::format("revocation list {} is not signed by a client authority", path.string()));
      }
    }
    // That reason marks the end of the file.
    if (revocation_lists.empty() || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
      return absl::FailedPreconditionError(
          fmt::format("cannot read revocation list {}: {}", path.string(), take_openssl_error()));
    }
    ERR_clear_error();
    return absl::OkStatus();
  }

  [[nodiscard]] bool has_signed_list(X509_CRL& list) const {
    const auto* objects = X509_STORE_get0_objects(store.get());
    bool is_signed = false;
    for (int index = 0; index < sk_X509_OBJECT_num(objects) && !is_signed; ++index) {
      const X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
      is_signed = authority != nullptr && X509_CRL_verify(&list, X509_get0_pubkey(authority)) == 1;
    }
    ERR_clear_error();
    return is_signed;
  }

  OpenSslPointer<X509_STORE, X509_STORE_free> store{X509_STORE_new()};
  std::vector<OpenSslPointer<X509_CRL, X509_CRL_free>> revocation_lists;
};

absl::StatusOr<std::shared_ptr<const ClientAccess>> ClientAccess::load_files(
    std::vector<ClientRule> rules, const std::filesystem::path& authority_path,
    const std::filesystem::path& revocation_list_path) {
  auto access = std::make_shared<ClientAccess>();
  if (std::ranges::any_of(rules, [](const auto& rule) { return rule.method.needs_certificate; })) {
    auto authorities = std::make_shared<Authorities>();
    if (X509_STORE_load_file(authorities->store.get(), authority_path.c_str()) != 1) {
      return absl::FailedPreconditionError(fmt::format(
          "cannot read client authority {}: {}", authority_path.string(), take_openssl_error()));
    }
    QUORATE_RETURN_IF_ERROR(authorities->read_revocation_lists(revocation_list_path));
    access->authorities_ = std::move(authorities);
  }
  access->rules_ = std::move(rules);
  return access;
}

LoginMethod ClientAccess::choose_method(const std::string& client_address,
                                        RoleMatcher matches_role) const {
  if (rules_.empty()) {
    return {.needs_password = true};
  }
  // Without the zone of a link-local address.
  const auto host = ClientNetwork::parse_text(client_address.substr(0, client_address.find('%')));
  const auto contains_client = [&](const ClientNetwork& network) {
    return host && network.contains_host(*host);
  };
  for (const ClientRule& rule : rules_) {
    if ((rule.networks.empty() || std::ranges::any_of(rule.networks, contains_client)) &&
        (rule.roles.empty() || matches_role(rule.roles))) {
      return rule.method;
    }
  }
  return {};
}

std::shared_ptr<const ClientCertificate> ClientAccess::verify_certificates(
    std::span<const std::string_view> certificates) const {
  if (certificates.empty() || !authorities_) {
    return nullptr;
  }
  auto result = std::make_shared<ClientCertificate>();
  const CertificateStack presented = decode_certificates(certificates);
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> verification(X509_STORE_CTX_new());
  if (sk_X509_num(presented.get()) > 0 && verification &&
      X509_STORE_CTX_init(verification.get(), authorities_->store.get(),
                          sk_X509_value(presented.get(), 0), presented.get()) == 1 &&
      X509_STORE_CTX_set_default(verification.get(), "ssl_client") == 1) {
    X509_VERIFY_PARAM_set_auth_level(X509_STORE_CTX_get0_param(verification.get()),
                                     min_security_level);
    const bool is_valid = X509_verify_cert(verification.get()) == 1;
    result->chain.reset(X509_STORE_CTX_get1_chain(verification.get()));
    if (const int error = X509_STORE_CTX_get_error(verification.get());
        error != X509_V_OK || (is_valid && result->chain)) {
      result->error = error;
    }
  }
  ERR_clear_error();
  return result;
}

std::optional<std::string> ClientAccess::find_certificate_error(
    const ClientCertificate* certificate, std::string_view role_name) const {
  if (certificate == nullptr) {
    return "the client has presented no certificate";
  }
  if (certificate->error != X509_V_OK) {
    return X509_verify_cert_error_string(certificate->error);
  }
  if (is_certificate_revoked(certificate)) {
    return "the certificate is revoked";
  }
  if (const std::string name =
          get_subject_attribute(*sk_X509_value(certificate->chain.get(), 0), NID_commonName);
      name != role_name) {
    return fmt::format("the certificate's common name is {:?}", name);
  }
  return std::nullopt;
}

bool ClientAccess::is_certificate_revoked(const ClientCertificate* certificate) const {
  const auto* chain = certificate != nullptr && authorities_ ? certificate->chain.get() : nullptr;
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    for (const auto& list : authorities_->revocation_lists) {
      if (X509_REVOKED* entry = nullptr;
          X509_CRL_get0_by_cert(list.get(), &entry, sk_X509_value(chain, index)) == 1) {
        return true;
      }
    }
  }
  return false;
}

std::string format_client_subject(const ClientCertificate* certificate) {
  if (certificate == nullptr || sk_X509_num(certificate->chain.get()) <= 0) {
    return {};
  }
  const OpenSslPointer<BIO, BIO_free> output(BIO_new(BIO_s_mem()));
  X509_NAME_print_ex(output.get(),
                     X509_get_subject_name(sk_X509_value(certificate->chain.get(), 0)), 0,
                     XN_FLAG_RFC2253);
  std::array<char, 256> text{};
  const int size = BIO_read(output.get(), text.data(), text.size());
  return {text.data(), static_cast<std::size_t>(std::max(size, 0))};
}

}  // namespace quorate
