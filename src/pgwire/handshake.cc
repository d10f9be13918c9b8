#include "pgwire/handshake.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "runtime/fiber.h"
#include "sql/catalog/predefined_roles.h"
#include "sql/types/integer.h"
#include "sql/types/text.h"

namespace quorate::pgwire {
namespace {

using sql::SqlState;

constexpr std::uint32_t cancel_request_code = 80'877'102;
constexpr std::uint32_t tls_request_code = 80'877'103;
constexpr std::uint32_t gss_request_code = 80'877'104;

constexpr Duration verdict_poll_interval = std::chrono::milliseconds(10);

constexpr std::int32_t authentication_ok = 0;
constexpr std::int32_t authentication_sasl = 10;
constexpr std::int32_t authentication_sasl_continue = 11;
constexpr std::int32_t authentication_sasl_final = 12;

// Splits at white space that no backslash precedes.
std::vector<std::string> split_arguments(std::string_view text) {
  std::vector<std::string> arguments(1);
  bool is_escaped = false;
  for (const char character : text) {
    if (std::exchange(is_escaped, false)) {
      arguments.back().push_back(character);
    } else if (character == '\\') {
      is_escaped = true;
    } else if (absl::ascii_isspace(static_cast<unsigned char>(character))) {
      arguments.emplace_back();
    } else {
      arguments.back().push_back(character);
    }
  }
  std::erase(arguments, "");
  return arguments;
}

// Accepts "-c name=value", "-cname=value" and "--name=value".
std::vector<std::pair<std::string, std::string>> parse_options(std::string_view text) {
  std::vector<std::pair<std::string, std::string>> settings;
  const std::vector<std::string> arguments = split_arguments(text);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string& argument = arguments[index];
    std::string assignment;
    if (argument == "-c" && index + 1 < arguments.size()) {
      assignment = arguments[++index];
    } else if (argument.starts_with("-c") || argument.starts_with("--")) {
      assignment = argument.substr(2);
    }
    const std::size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      throw FatalError(SqlState::syntax_error,
                       fmt::format("invalid argument \"{}\" in options: expected -c name=value",
                                   assignment.empty() ? argument : assignment));
    }
    std::string name = assignment.substr(0, separator);
    std::ranges::replace(name, '-', '_');
    settings.emplace_back(std::move(name), assignment.substr(separator + 1));
  }
  return settings;
}

}  // namespace

sql::SqlError make_connection_limit_error() {
  return {SqlState::too_many_connections, "sorry, too many clients already"};
}

Handshake::Handshake(sql::Engine& engine, ByteStream& stream, MessageReader& reader,
                     ProtocolChannel& channel, ClientOrigin origin,
                     const ClientAccessSource& get_client_access)
    : engine_(engine),
      stream_(stream),
      reader_(reader),
      channel_(channel),
      origin_(std::move(origin)),
      get_client_access_(get_client_access) {
  request_.client_address = origin_.address;
  request_.client_port = origin_.port;
}

HandshakeResult Handshake::process_input() {
  while (const std::optional<Message> message = reader_.read_message(
             phase_ == Phase::startup ? Framing::startup : Framing::authentication)) {
    FieldReader fields(message->body);
    const HandshakeResult result =
        phase_ == Phase::startup ? handle_startup_packet(fields) : handle_scram_message(*message);
    if (result != HandshakeResult::incomplete) {
      return result;
    }
    channel_.flush_output();
  }
  return HandshakeResult::incomplete;
}

HandshakeResult Handshake::handle_startup_packet(FieldReader& fields) {
  const auto code = fields.read_integer<std::uint32_t>();
  if (code == cancel_request_code) {
    sql::CancellationKey key;
    key.process_id = fields.read_integer<std::int32_t>();
    key.secret = fields.read_integer<std::uint32_t>();
    sql::cancel_statement(engine_, key);
    return HandshakeResult::finished;
  }
  if (code == tls_request_code) {
    answer_encryption_request(was_tls_requested_, stream_.can_start_tls());
  } else if (code == gss_request_code) {
    answer_encryption_request(was_gss_requested_, false);
  } else {
    read_startup_parameters(code, fields);
    return begin_authentication();
  }
  return HandshakeResult::incomplete;
}

void Handshake::answer_encryption_request(bool& was_requested, bool is_accepted) {
  if (std::exchange(was_requested, true) || stream_.is_encrypted()) {
    throw FatalError(SqlState::protocol_violation, "received a repeated encryption request");
  }
  // Bytes read before the TLS handshake must not pass as encrypted ones.
  if (is_accepted && reader_.has_buffered_bytes()) {
    throw FatalError(SqlState::protocol_violation, "received unencrypted data after SSL request");
  }
  stream_.write_all(is_accepted ? "S" : "N");
  if (is_accepted) {
    stream_.start_tls();
    if (ssl_st* tls = stream_.find_tls()) {
      get_client_access_()->request_certificate(*tls);
    }
    request_.is_encrypted = true;
  }
}

void Handshake::read_startup_parameters(std::uint32_t version, FieldReader& fields) {
  const std::uint32_t minor_version = version & 0xFFFFU;
  if (version >> 16U != 3) {
    throw FatalError(SqlState::feature_not_supported,
                     fmt::format("unsupported frontend protocol {}.{}: server supports 3.0 to 3.0",
                                 version >> 16U, minor_version));
  }
  std::vector<std::string_view> protocol_options;
  for (std::string_view name = fields.read_string(); !name.empty(); name = fields.read_string()) {
    const std::string_view value = fields.read_string();
    sql::validate_utf8(name);
    sql::validate_utf8(value);
    if (name == "user") {
      request_.user_name = sql::truncate_name(value);
    } else if (name == "database") {
      request_.database_name = sql::truncate_name(value);
    } else if (name == "options") {
      // Parameters of their own override those in `options`.
      const auto settings = parse_options(value);
      request_.settings.insert(request_.settings.begin(), settings.begin(), settings.end());
    } else if (name == "replication") {
      request_.is_replication = value == "database";
      if (!request_.is_replication && sql::parse_boolean(value)) {
        sql::throw_unsupported("physical replication");
      }
    } else if (name.starts_with("_pq_.")) {
      protocol_options.push_back(name);
    } else {
      request_.settings.emplace_back(name, value);
    }
  }
  fields.require_end();
  if (minor_version != 0 || !protocol_options.empty()) {
    channel_.send_protocol_negotiation(protocol_options);
  }
  if (request_.database_name.empty()) {
    request_.database_name = request_.user_name;
  }
}

void Handshake::require_certificate(const ClientAccess& access) {
  request_.certificate_subject = format_client_subject(stream_.find_tls());
  if (auto error = access.find_certificate_error(stream_.find_tls(), request_.user_name)) {
    failure_detail_ = *std::move(error);
    throw FatalError(
        SqlState::invalid_authorization_specification,
        fmt::format("certificate authentication failed for user \"{}\"", request_.user_name));
  }
}

void Handshake::require_shedder_admission() {
  if (origin_.shedder == nullptr || request_.is_replication) {
    return;
  }
  std::string_view application_name;
  for (const auto& [name, value] : request_.settings) {
    if (name == "application_name") {
      application_name = value;
    }
  }
  const ClientKey key =
      make_client_key(origin_.is_loopback ? get_loopback_name() : origin_.address,
                      request_.user_name, request_.database_name, application_name);
  const auto decide_login = [&] {
    return origin_.shedder->decide_login(key, SystemClock().get_monotonic_time());
  };
  LoginVerdict verdict = decide_login();
  for (; verdict == LoginVerdict::undecided; verdict = decide_login()) {
    sleep_for(verdict_poll_interval);
  }
  if (verdict == LoginVerdict::refuse) {
    throw FatalError(sql::SqlError(SqlState::cannot_connect_now, "the node is slow")
                         .with_hint("Use another node. If there is none, connect again."));
  }
  if (verdict == LoginVerdict::admit) {
    client_key_ = key;
  }
}

HandshakeResult Handshake::begin_authentication() {
  if (request_.user_name.empty()) {
    throw FatalError(SqlState::invalid_authorization_specification,
                     "no PostgreSQL user name specified in startup packet");
  }
  if (origin_.is_node_stalled) {
    throw FatalError(sql::SqlError(SqlState::cannot_connect_now, "a thread of the node has stalled")
                         .with_hint("Use another node."));
  }
  if (origin_.is_node_drained) {
    throw FatalError(sql::SqlError(SqlState::cannot_connect_now, "the node is drained")
                         .with_hint("Use another node."));
  }
  if (origin_.exceeds_connection_limit) {
    throw FatalError(make_connection_limit_error());
  }
  if (!origin_.is_same_host && !stream_.is_encrypted()) {
    throw FatalError(sql::SqlError(SqlState::invalid_authorization_specification,
                                   fmt::format("connections from {} require TLS", origin_.address))
                         .with_hint("Connect with sslmode=require or sslmode=verify-full."));
  }
  require_shedder_admission();
  const std::shared_ptr<const sql::Catalog> catalog = sql::look_up_credentials(engine_, request_);
  const std::shared_ptr<const ClientAccess> access = get_client_access_();
  const LoginMethod method = access->choose_method(origin_.address, [&](const auto& patterns) {
    return sql::matches_role_patterns(*catalog, request_.user_name, patterns);
  });
  if (method.is_rejection()) {
    throw FatalError(SqlState::invalid_authorization_specification,
                     fmt::format("client_rules reject user \"{}\" from {}", request_.user_name,
                                 origin_.address));
  }
  if (method.needs_certificate) {
    require_certificate(*access);
  }
  sql::Credentials& credentials = request_.credentials.value();
  if (!method.needs_password) {
    credentials.kind = sql::CredentialKind::certificate;
    channel_.send_authentication_request(authentication_ok);
    return HandshakeResult::authenticated;
  }
  scram_.emplace(request_.user_name, credentials.verifier, request_.salt_key,
                 stream_.get_channel_binding());
  scram_->add_second_verifier(credentials.second_verifier);
  channel_.send_authentication_request(authentication_sasl, scram_->list_mechanisms());
  phase_ = Phase::first_scram_message;
  return HandshakeResult::incomplete;
}

HandshakeResult Handshake::handle_scram_message(const Message& message) {
  if (message.type == 'X') {
    return HandshakeResult::finished;
  }
  if (message.type != 'p') {
    throw FatalError(SqlState::protocol_violation,
                     fmt::format("expected SASL response, got message type {}",
                                 static_cast<unsigned>(static_cast<unsigned char>(message.type))));
  }
  if (phase_ == Phase::first_scram_message) {
    FieldReader fields(message.body);
    const std::string_view mechanism = fields.read_string();
    const std::string_view response = fields.read_bytes(fields.read_integer<std::uint32_t>());
    fields.require_end();
    channel_.send_authentication_request(authentication_sasl_continue,
                                         scram_->handle_first_message(mechanism, response));
    phase_ = Phase::final_scram_message;
    return HandshakeResult::incomplete;
  }
  const std::optional<std::string> reply = scram_->handle_final_message(message.body);
  if (scram_->has_used_second_verifier()) {
    request_.credentials.value().kind = sql::CredentialKind::second_password;
  }
  if (!reply || !sql::confirm_credentials(engine_, request_)) {
    throw FatalError(
        SqlState::invalid_password,
        fmt::format("password authentication failed for user \"{}\"", request_.user_name));
  }
  channel_.send_authentication_request(authentication_sasl_final, *reply);
  channel_.send_authentication_request(authentication_ok);
  return HandshakeResult::authenticated;
}

}  // namespace quorate::pgwire
