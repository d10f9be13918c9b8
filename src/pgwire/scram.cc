#include "pgwire/scram.h"

#include <algorithm>
#include <vector>

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include "pgwire/message_reader.h"
#include "sql/catalog/scram_primitives.h"

namespace quorate::pgwire {
namespace {

constexpr std::string_view plain_mechanism = "SCRAM-SHA-256";
constexpr std::string_view binding_mechanism = "SCRAM-SHA-256-PLUS";

std::string decode_base64(const std::string& text) {
  std::string bytes;
  return absl::Base64Unescape(text, &bytes) ? bytes : std::string();
}

[[noreturn]] void throw_malformed(std::string detail) {
  throw FatalError(sql::SqlError(sql::SqlState::protocol_violation, "malformed SCRAM message")
                       .with_detail(std::move(detail)));
}

std::vector<std::string> split_attributes(std::string_view message) {
  return absl::StrSplit(std::string(message), ',');
}

std::string get_attribute(const std::vector<std::string>& attributes, std::size_t index,
                          char name) {
  if (index >= attributes.size() || !attributes[index].starts_with(std::string{name, '='})) {
    throw_malformed(fmt::format("Expected attribute \"{}\".", name));
  }
  return attributes[index].substr(2);
}

}  // namespace

ScramExchange::ScramExchange(std::string_view user_name, const std::optional<std::string>& verifier,
                             std::string_view salt_key, std::optional<std::string> channel_binding)
    : channel_binding_(std::move(channel_binding)) {
  if (!verifier || !parse_verifier(*verifier)) {
    iteration_count_ = "4096";
    encoded_salt_ = absl::Base64Escape(sql::compute_hmac_sha256(salt_key, user_name).substr(0, 16));
    stored_key_.clear();
  }
}

bool ScramExchange::parse_verifier(std::string_view verifier) {
  const std::vector<std::string> parts =
      absl::StrSplit(std::string(verifier), absl::ByAnyChar("$:"));
  if (parts.size() != 5 || parts[0] != plain_mechanism) {
    return false;
  }
  iteration_count_ = parts[1];
  encoded_salt_ = parts[2];
  stored_key_ = decode_base64(parts[3]);
  server_key_ = decode_base64(parts[4]);
  return stored_key_.size() == SHA256_DIGEST_LENGTH;
}

std::string ScramExchange::list_mechanisms() const {
  std::string mechanisms;
  if (channel_binding_) {
    mechanisms.append(binding_mechanism).push_back('\0');
  }
  return mechanisms.append(plain_mechanism).append(2, '\0');
}

std::string ScramExchange::handle_first_message(std::string_view mechanism,
                                                std::string_view message) {
  const bool uses_binding = channel_binding_ && mechanism == binding_mechanism;
  if (!uses_binding && mechanism != plain_mechanism) {
    throw FatalError(sql::SqlState::protocol_violation,
                     "client selected an invalid SASL authentication mechanism");
  }
  const std::vector<std::string> attributes = split_attributes(message);
  if (attributes.size() < 4) {
    throw_malformed("The first message has fewer than 4 attributes.");
  }
  // "y" says that the client supports binding but saw no offer: someone removed ours.
  const std::string& binding_flag = attributes[0];
  if (uses_binding ? binding_flag != "p=tls-server-end-point"
                   : binding_flag != "n" && (binding_flag != "y" || channel_binding_)) {
    throw FatalError(sql::SqlState::invalid_authorization_specification,
                     "SCRAM channel binding negotiation error");
  }
  if (!attributes[1].empty()) {
    throw FatalError(sql::make_unsupported_error("a SCRAM authorization identity"));
  }
  // The role is the one in the startup packet, so this attribute's value is ignored.
  get_attribute(attributes, 2, 'n');
  nonce_ = get_attribute(attributes, 3, 'r');
  if (!std::ranges::all_of(nonce_, [](char byte) { return byte > ' ' && byte <= '~'; })) {
    throw_malformed("The nonce has non-printable characters.");
  }
  nonce_ += absl::Base64Escape(sql::generate_random_bytes(18));

  const std::string header = binding_flag + ",,";
  expected_binding_ = absl::Base64Escape(uses_binding ? header + *channel_binding_ : header);
  std::string reply = fmt::format("r={},s={},i={}", nonce_, encoded_salt_, iteration_count_);
  transcript_ = fmt::format("{},{},", message.substr(header.size()), reply);
  return reply;
}

std::optional<std::string> ScramExchange::handle_final_message(std::string_view message) {
  const std::vector<std::string> attributes = split_attributes(message);
  if (get_attribute(attributes, 0, 'c') != expected_binding_) {
    throw FatalError(sql::SqlState::invalid_authorization_specification,
                     "SCRAM channel binding check failed");
  }
  if (get_attribute(attributes, 1, 'r') != nonce_) {
    throw_malformed("The nonce does not match.");
  }
  const std::string proof = decode_base64(get_attribute(attributes, attributes.size() - 1, 'p'));
  if (proof.size() != SHA256_DIGEST_LENGTH) {
    throw_malformed("The proof is not 32 bytes of Base64.");
  }
  transcript_ += message.substr(0, message.rfind(','));
  if (!is_valid_proof(proof)) {
    has_used_second_verifier_ = parse_verifier(second_verifier_) && is_valid_proof(proof);
    if (!has_used_second_verifier_) {
      return std::nullopt;
    }
  }
  return "v=" + absl::Base64Escape(sql::compute_hmac_sha256(server_key_, transcript_));
}

bool ScramExchange::is_valid_proof(std::string proof) const {
  const std::string signature = sql::compute_hmac_sha256(stored_key_, transcript_);
  for (std::size_t index = 0; index < proof.size(); ++index) {
    proof[index] = static_cast<char>(proof[index] ^ signature[index]);
  }
  const std::string client_key_hash = sql::compute_sha256(proof);
  return !stored_key_.empty() &&
         CRYPTO_memcmp(client_key_hash.data(), stored_key_.data(), SHA256_DIGEST_LENGTH) == 0;
}

}  // namespace quorate::pgwire
