#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace quorate::pgwire {

// The server's side of one SCRAM-SHA-256 exchange (RFC 5802 and 7677). Malformed messages throw
// FatalError.
class ScramExchange {
 public:
  // `verifier` is in PostgreSQL's format. Without a valid one the exchange looks the same to the
  // client, so that it cannot probe for role names, and then fails; its salt then derives from
  // `salt_key`. `channel_binding` is the tls-server-end-point value, if SCRAM-SHA-256-PLUS is
  // offered.
  ScramExchange(std::string_view user_name, const std::optional<std::string>& verifier,
                std::string_view salt_key, std::optional<std::string> channel_binding);

  // Also accepts the password of `verifier`, which has the same salt and iteration count.
  void add_second_verifier(std::string verifier) { second_verifier_ = std::move(verifier); }
  [[nodiscard]] bool has_used_second_verifier() const { return has_used_second_verifier_; }

  // The body of AuthenticationSASL.
  [[nodiscard]] std::string list_mechanisms() const;
  // Returns server-first-message.
  [[nodiscard]] std::string handle_first_message(std::string_view mechanism,
                                                 std::string_view message);
  // Returns server-final-message, or nullopt if the proof is wrong.
  [[nodiscard]] std::optional<std::string> handle_final_message(std::string_view message);

 private:
  bool parse_verifier(std::string_view verifier);
  [[nodiscard]] bool is_valid_proof(std::string proof) const;

  std::string iteration_count_;
  std::string encoded_salt_;
  // Empty without a verifier.
  std::string stored_key_;
  std::string server_key_;
  std::optional<std::string> channel_binding_;
  // What client-final-message must contain before its proof.
  std::string expected_binding_;
  std::string nonce_;
  std::string transcript_;
  std::string second_verifier_;
  bool has_used_second_verifier_ = false;
};

}  // namespace quorate::pgwire
