#include "sql/session/monitoring/password_view.h"

#include <array>

#include "sql/catalog/privileges.h"
#include "sql/session/monitoring/view_values.h"
#include "sql/system/virtual_table.h"

namespace quorate::sql {
namespace {

void list_second_passwords(StatementContext& context, RowSink emit_row) {
  // pg_read_all_data may read the view, but no verifier.
  const bool shows_verifiers = is_superuser(*context.catalog, context.role_oid);
  for (const auto& [oid, role] : context.catalog->get_roles()) {
    if (role->can_login && !role->second_scram_verifier.empty()) {
      emit_row(std::array{make_text(role->name),
                          shows_verifiers ? make_text(role->second_scram_verifier) : Value()});
    }
  }
}

}  // namespace

Relation make_second_passwords_view() {
  Relation view = make_virtual_table(quorate_schema_oid, "second_passwords",
                                     {{"usename", types::name}, {"passwd", types::text}},
                                     list_second_passwords);
  view.access.grants.clear();
  return view;
}

}  // namespace quorate::sql
