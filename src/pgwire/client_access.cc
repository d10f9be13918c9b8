#include "pgwire/client_access.h"

#include <algorithm>
#include <charconv>

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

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

const X509* get_client_certificate(const SSL* tls) {
  return tls != nullptr ? SSL_get0_peer_certificate(tls) : nullptr;
}

}  // namespace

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

void ClientAccess::request_certificate(SSL& tls) const {
  if (authorities_ && SSL_set1_verify_cert_store(&tls, authorities_->store.get()) == 1) {
    // The role, and so the method, is not known yet. SSL_get_verify_result() keeps any error.
    SSL_set_verify(&tls, SSL_VERIFY_PEER, [](int, X509_STORE_CTX*) { return 1; });
  }
}

std::optional<std::string> ClientAccess::find_certificate_error(const SSL* tls,
                                                                std::string_view role_name) const {
  const X509* certificate = get_client_certificate(tls);
  if (certificate == nullptr) {
    return "the client has presented no certificate";
  }
  if (const long result = SSL_get_verify_result(tls); result != X509_V_OK) {
    return X509_verify_cert_error_string(result);
  }
  if (is_certificate_revoked(tls)) {
    return "the certificate is revoked";
  }
  if (const std::string name = get_subject_attribute(*certificate, NID_commonName);
      name != role_name) {
    return fmt::format("the certificate's common name is {:?}", name);
  }
  return std::nullopt;
}

bool ClientAccess::is_certificate_revoked(const SSL* tls) const {
  const auto* chain = tls != nullptr && authorities_ ? SSL_get0_verified_chain(tls) : nullptr;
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

std::string format_client_subject(const SSL* tls) {
  const X509* certificate = get_client_certificate(tls);
  if (certificate == nullptr) {
    return {};
  }
  const OpenSslPointer<BIO, BIO_free> output(BIO_new(BIO_s_mem()));
  X509_NAME_print_ex(output.get(), X509_get_subject_name(certificate), 0, XN_FLAG_RFC2253);
  std::array<char, 256> text{};
  const int size = BIO_read(output.get(), text.data(), text.size());
  return {text.data(), static_cast<std::size_t>(std::max(size, 0))};
}

}  // namespace quorate
