#pragma once

#include "pgwire/message_reader.h"
#include "pgwire/protocol_channel.h"
#include "sql/session/compiled/compiled_request.h"

namespace quorate::pgwire {

// Returns the messages from the Bind `first` up to a Sync that `reader` has buffered, if `request`
// accepts them, and otherwise nothing. For each statement, those are a Bind, an optional Describe,
// and an Execute without a row limit, all of the unnamed portal. Consumes nothing.
[[nodiscard]] std::string_view compile_request(const Message& first, const MessageReader& reader,
                                               sql::CompiledRequest& request);

// `messages` is that result. Returns that of CompiledRequest::try_run(). Consumes nothing.
[[nodiscard]] bool try_run_request(std::string_view messages, ProtocolChannel& channel,
                                   sql::CompiledRequest& request);

}  // namespace quorate::pgwire
