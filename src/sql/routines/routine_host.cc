#include "sql/routines/routine_host.h"

#include <absl/cleanup/cleanup.h>

#include "sql/catalog/catalog.h"
#include "sql/catalog/routine.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_missing_client() {
  throw_unsupported("writing or using a cursor in a function that an online schema change calls");
}

}  // namespace

void RoutineHost::require_client() const {
  throw_missing_client();
}

void RoutineHost::run_with_settings(const Routine& routine, absl::FunctionRef<void()> run_body) {
  std::vector<std::string> schema_names = {context_.catalog->get_schema(routine.schema_oid).name,
                                           "public"};
  EvaluationContext& evaluation = *context_.evaluation;
  const ScopedAssignment settings(evaluation.settings, ValueSettings(evaluation.get_settings()));
  const ScopedAssignment override_defaults(evaluation.uses_default_settings, false);
  for (const auto& [name, value] : routine.settings) {
    if (name == "TimeZone") {
      evaluation.settings.time_zone = TimeZone::find_by_setting(value).value_or(TimeZone());
      continue;
    }
    if (name != "search_path") {
      throw_unsupported(fmt::format("SET {} of a function in an online schema change", name));
    }
    schema_names.clear();
    if (!value.empty() && value != "\"\"") {
      schema_names = split_identifiers(value, ',');
    }
  }
  const ScopedAssignment search_path(context_.search_path, schema_names);
  const ScopedAssignment role(context_.role_oid, routine.access.owner);
  context_.resolution_epoch = 0;
  const absl::Cleanup end_epoch = [this] { context_.resolution_epoch = 0; };
  run_body();
}

std::uint64_t RoutineHost::run_command(const Command& /*command*/,
                                       const std::vector<Oid>& /*used_oids*/) {
  throw_missing_client();
}

std::string RoutineHost::open_cursor(std::optional<std::string_view> /*name*/,
                                     const Command& /*query*/, bool /*is_scrollable*/) {
  throw_missing_client();
}

std::shared_ptr<const Plan> RoutineHost::fetch_rows(std::string_view /*name*/,
                                                    FetchDirection /*direction*/,
                                                    std::int64_t /*count*/,
                                                    RowVisitor /*visit_row*/) {
  throw_missing_client();
}

void RoutineHost::close_cursor(std::string_view /*name*/) {
  throw_missing_client();
}

}  // namespace quorate::sql
