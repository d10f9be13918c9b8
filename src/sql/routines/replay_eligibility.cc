#include "sql/routines/replay_eligibility.h"

#include <algorithm>

#include "sql/catalog/routine.h"
#include "sql/functions/function.h"
#include "sql/types/text.h"
#include "transaction/transaction.h"

namespace quorate::sql {

void require_origin(const StatementContext& context, std::string_view action) {
  if (context.transaction->is_replay()) {
    decline_replay(action);
  }
  if (!context.transaction->get_statement_effects().contains(Effect::origin_dependency)) {
    context.transaction->record_effect(Effect::origin_dependency);
  }
}

void decline_replay(std::string_view action) {
  SqlError error(SqlState::serialization_failure, fmt::format("{} cannot be replayed", action));
  error.bypasses_handlers = true;
  throw SqlError(std::move(error));
}

bool can_replay_routines(const StatementContext& context) {
  // A deferred trigger, a utility statement and maintenance have no handler.
  const VolatileCallHandler* handler = context.evaluation->volatile_call_handler;
  // A replay is never read-only, and release 0.5.0 replays no routine.
  return handler != nullptr && handler->permits_routines && !context.is_read_only &&
         context.transaction->get_cluster_version() >= ClusterVersion::v6;
}

bool has_replayable_settings(const Routine& routine) {
  return std::ranges::all_of(routine.settings, [](const auto& setting) {
    const std::string name = convert_to_lower_case(setting.first);
    return name == "search_path" || name == "timezone";
  });
}

}  // namespace quorate::sql
