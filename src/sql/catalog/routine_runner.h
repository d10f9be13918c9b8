#pragma once

#include <memory>

#include <absl/functional/function_ref.h>

#include "sql/catalog/descriptors.h"
#include "sql/functions/function.h"

namespace quorate::sql {

class Catalog;
class ValueLog;
struct AnalyzedStatement;
struct Routine;
struct Settings;

// What maintenance, and each of its workers, inherits from the session of its statement.
struct SessionImage {
  // Null if there is no such session.
  std::shared_ptr<const Settings> settings;
  std::vector<std::string> search_path;

  [[nodiscard]] bool has_client() const { return settings != nullptr; }
};

struct TriggerCall {
  const Relation& table;
  const Trigger& trigger;
  TriggerEvent event;
  // Records of the visible columns, or NULL.
  Value old_row;
  Value new_row;
  // The transition tables, as such records. Null unless the trigger has one.
  std::shared_ptr<ValueLog> old_rows;
  std::shared_ptr<ValueLog> new_rows;
  // Those that an UPDATE assigns. Only for a BEFORE trigger.
  std::span<const ColumnIndex> updated_columns;
};

// Runs users' code within the statements of one StatementContext. sql/routines implements it. Not
// thread-safe, but reentrant.
class RoutineRunner {
 public:
  virtual ~RoutineRunner() = default;

  [[nodiscard]] virtual Value call_function(const FunctionCall& call) = 0;
  [[nodiscard]] virtual std::unique_ptr<RowGenerator> call_set_function(
      const FunctionCall& call) = 0;
  // Returns NULL, or a record with the types of the table's visible columns.
  virtual Value call_trigger(TriggerCall call) = 0;
  // Edits the RETURN or BEGIN ATOMIC body of `routine` so that it keeps the meaning that it has in
  // `old_catalog`, after a change of the routine's name or settings, or of a type.
  virtual void preserve_standard_body(Routine& routine, const Catalog& old_catalog) = 0;
  // Such a body as text that has its meaning under the current search path.
  [[nodiscard]] virtual std::string format_standard_body(const Routine& routine) = 0;
  [[nodiscard]] virtual int count_running_triggers() const = 0;
  // Throws if the body is invalid, and sets body_references. `routine` has its definition.
  virtual void validate_routine(Routine& routine) = 0;
  [[nodiscard]] virtual SessionImage capture_session() const = 0;
  // The function's only query, if that may replace a call. Its parameters are the call's arguments.
  [[nodiscard]] virtual std::optional<AnalyzedStatement> analyze_inlinable_body(
      const Routine& routine) = 0;
  // See TypeCatalog.
  virtual void check_domain_value(const Value& value, Oid domain_oid) = 0;
  // Returns false if `action` throws an error that `is_handled` accepts, and then undoes the writes
  // of its routines. If they write, `action` is first called up to that write, and then again.
  [[nodiscard]] virtual bool try_run_action(
      absl::FunctionRef<void()> action, absl::FunctionRef<bool(const SqlError&)> is_handled) = 0;
};

}  // namespace quorate::sql
