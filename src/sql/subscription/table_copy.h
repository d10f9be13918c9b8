#pragma once

#include "sql/subscription/worker_session.h"

namespace quorate::sql {

// Copies the tables that the subscription has not copied yet, from one snapshot of the source, and
// records each in setup.subscription.
void copy_tables(WorkerSetup& setup);

}  // namespace quorate::sql
