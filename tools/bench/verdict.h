#pragma once

#include <string>

#include "bench/backend.h"
#include "bench/transaction.h"

namespace quorate::bench {

enum class NextAction : std::uint8_t {
  send_next_step,
  complete_with_write,     // the transaction's write is committed, by this or an earlier attempt
  complete_without_write,  // a read, or a resend that changed nothing
  retry,
  fail,
};

struct Verdict {
  NextAction action;
  // Not empty if the reply contradicts what the client was told before.
  std::string violation;
};

// Decides what `reply` means for `transaction`, and updates the transaction for its next round
// trip or attempt. `may_have_expired` says that an event with its timestamp may have been removed.
Verdict interpret_reply(Transaction& transaction, const Reply& reply, bool may_have_expired);

}  // namespace quorate::bench
