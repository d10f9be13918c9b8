#include "pgwire/compiled_messages.h"

#include "pgwire/bind_message.h"

namespace quorate::pgwire {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view describe_message = "D\0\0\0\6P\0"sv;
constexpr std::string_view execute_message = "E\0\0\0\11\0\0\0\0\0"sv;
constexpr std::string_view sync_message = "S\0\0\0\4"sv;

// Far below max_restart_log_size, so the request can always be restarted.
constexpr std::size_t max_request_size = std::size_t{64} << 10U;

bool consume_prefix(std::string_view& bytes, std::string_view prefix) {
  const bool has_prefix = bytes.starts_with(prefix);
  bytes.remove_prefix(has_prefix ? prefix.size() : 0);
  return has_prefix;
}

// A name that read_name() would reject or truncate is that of no prepared statement.
bool add_statement(const Message& bind, sql::CompiledRequest& request) {
  std::string_view body = bind.body;
  return bind.type == 'B' && consume_prefix(body, "\0"sv) &&
         request.add_prepared_statement(body.substr(0, body.find('\0')));
}

}  // namespace

std::string_view compile_request(const Message& first, const MessageReader& reader,
                                 sql::CompiledRequest& request) {
  if (first.body.size() > max_request_size) {
    return {};
  }
  std::string_view bytes = reader.get_buffered_bytes().substr(0, max_request_size);
  for (std::optional<Message> bind = first; bind && add_statement(*bind, request);
       bind = take_message(bytes)) {
    consume_prefix(bytes, describe_message);
    if (!consume_prefix(bytes, execute_message)) {
      break;
    }
    if (bytes.starts_with(sync_message)) {
      return request.is_worthwhile()
                 ? std::string_view(first.body.data() - message_header_size, bytes.data())
                 : std::string_view();
    }
  }
  return {};
}

bool try_run_request(std::string_view messages, ProtocolChannel& channel,
                     sql::CompiledRequest& request) {
  return request.try_run([&] {
    while (const std::optional<Message> bind = take_message(messages)) {
      channel.get_reader().skip_preview(*bind);
      request.bind_portal(BindMessage(bind->body).get_request());
      channel.send_bind_complete();
      if (consume_prefix(messages, describe_message)) {
        request.describe_portal();
      }
      request.execute_portal();
      messages.remove_prefix(execute_message.size());
    }
  });
}

}  // namespace quorate::pgwire
