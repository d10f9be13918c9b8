#pragma once

#include "sql/feed/change_encoder.h"
#include "sql/feed/replication_slots.h"
#include "sql/session/session.h"

namespace quorate::sql {

// Runs START_REPLICATION: sends the commits after `start_lsn` or the slot's confirmed position,
// whichever is later, until the client ends the stream.
void send_changes(Session::State& session, AcquiredSlot& slot, Lsn start_lsn,
                  const OptionList& options);

}  // namespace quorate::sql
