#pragma once

// A report is a transaction that writes only temporary tables, or whose only statement is CREATE
// TABLE AS. No other transaction can have read what it writes, so its source needs no
// certification. See journal/reports.md.

#include "sql/session/session_state.h"

namespace quorate::sql {

// Call directly before the commit. Has no effect unless the transaction is a report.
void uncertify_report_source(SessionState& session);

}  // namespace quorate::sql
