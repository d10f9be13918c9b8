#pragma once

#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "sql/parser/nodes.h"
#include "sql/routines/compiled_routine.h"
#include "sql/routines/routine_runtime.h"
#include "sql/routines/running_query.h"

namespace quorate::sql {

// One call of a routine. The methods are grouped by the file that defines them. A copy that is made
// before run_body(), or after it has reached the end of a transaction, can run that part again.
class Activation {
 public:
  using TransactionEnd = std::optional<instructions::EndTransaction>;

  Activation(RoutineRuntime& runtime, CompiledPointer routine);
  Activation(RoutineRuntime& runtime, const ResolvedFunction& function,
             std::span<const Value> arguments);
  // Takes the rows of `trigger`, which must outlive the activation.
  Activation(RoutineRuntime& runtime, TriggerCall& trigger);

  // Returns nullopt at the end of the body. With `allows_transaction_end`, it also returns at
  // COMMIT and ROLLBACK, which the caller performs before it calls again.
  TransactionEnd run_body(bool allows_transaction_end = false);

  // The statement with which run_body() will go on, if it is SET TRANSACTION.
  [[nodiscard]] const PgQuery__VariableSetStmt* find_transaction_modes() const;
  [[nodiscard]] Value take_result() { return std::move(result_); }
  [[nodiscard]] const std::shared_ptr<ValueLog>& get_result_set() const { return result_set_; }
  // Both may be null.
  [[nodiscard]] const TriggerCall* get_trigger() const { return trigger_; }
  [[nodiscard]] const Activation* get_caller() const { return caller_; }

 private:
  struct ProtectedBlock {
    const instructions::EnterBlock* block;
    std::function<void()> roll_back;
  };
  struct ActiveHandler {
    std::shared_ptr<const SqlError> error;
  };
  struct IntegerLoop {
    std::int64_t next;
    std::int64_t last;
    std::int64_t step;
  };
  struct ArrayLoop {
    Value array;
    Type element_type;
    std::size_t next_index = 0;
  };
  struct QueryLoop {
    std::shared_ptr<RunningQuery> query;
    RecordShape columns;
  };
  struct CursorLoop {
    std::string name;
    RecordShape columns;
  };
  // What remains of one of the last two after the end of a transaction.
  struct StoredLoop {
    std::shared_ptr<ValueLog> records;
    std::size_t next_index = 0;
  };
  struct Scope {
    std::variant<IntegerLoop, ArrayLoop, QueryLoop, CursorLoop, StoredLoop, ProtectedBlock,
                 ActiveHandler>
        state;
    bool has_iterated = false;
    // Of a loop over a query, as of its start.
    std::shared_ptr<const Catalog> catalog;
  };
  // A statement that is ready to run.
  struct BoundStatement {
    [[nodiscard]] RoutineHost::Command make_command() const;

    const SqlFragment& fragment;
    PreparedPointer prepared;
    absl::InlinedVector<Value, 8> parameters;
  };
  // An error whose context already names this activation.
  struct ReraisedError : SqlError {
    explicit ReraisedError(SqlError error) : SqlError(std::move(error)) {}
  };

  // activation.cc
  void run_with_handlers();
  void run_instructions();
  // Call before planning a statement, or an expression that reads rows. See RoutineHost.
  void refresh_snapshot();
  // Rolls back to the innermost block that handles `error`, and moves to that handler.
  [[nodiscard]] bool try_enter_handler(const SqlError& error);
  // undone_labels.cc: throws 55P04 if a value has a type or label that a rollback has removed.
  // Without `first_freed_oid`, the current catalog is the one that the rollback has restored.
  void reject_undone_values(std::optional<Oid> first_freed_oid = {});
  void close_scopes(std::size_t remaining_count);
  [[nodiscard]] std::string describe_position() const;
  void execute(const instructions::Jump& jump);
  void execute(const instructions::JumpUnless& jump);
  void execute(const instructions::EnterBlock& block);
  void execute(const instructions::EndTransaction& ending);

  // run_assignment.cc
  [[nodiscard]] PreparedPointer prepare_fragment(FragmentIndex fragment, bool allows_expression);
  [[nodiscard]] PreparedPointer prepare_expression(FragmentIndex fragment);
  // Zero if the calling statement may have changed a type after it has evaluated an argument.
  [[nodiscard]] std::uint64_t get_argument_catalog_version() const;
  // Returns whether a variable may hold a row from before a schema change.
  [[nodiscard]] bool detect_outdated_variables();
  // Call it before the variable's value is read.
  void conform_if_outdated(VariableIndex variable);
  [[nodiscard]] Value evaluate_prepared(const PreparedPointer& prepared);
  [[nodiscard]] TypedValue evaluate_fragment(FragmentIndex fragment);
  [[nodiscard]] Value evaluate_as(const PreparedPointer& prepared, Type type);
  [[nodiscard]] Value evaluate_as(FragmentIndex fragment, Type type) {
    return evaluate_as(prepare_expression(fragment), type);
  }
  // Throws 22004 for NULL.
  [[nodiscard]] Value evaluate_required(FragmentIndex fragment, Type type,
                                        std::string_view subject);
  [[nodiscard]] bool try_append_element(VariableIndex variable, const PreparedFragment& prepared);
  // `value` has the variable's type.
  void store_variable(VariableIndex variable, Value value);
  void assign_value(const Target& target, const TypedValue& source);
  void assign_part(Value& container, Type type, std::span<const Target::Step> steps,
                   std::span<const Value> subscripts, const TypedValue& source);
  // Missing values are NULL.
  void assign_row(const TargetList& targets, RowView row);
  void set_found(bool is_found) {
    variables_[routine_->program.found_variable] = Value::from_bool(is_found);
  }
  void execute(const instructions::Assign& assignment);
  void execute(const instructions::AssignCaseSubject& assignment);

  // run_query.cc
  // A dynamic query may have any number of statements, unless `requires_one`.
  void visit_statements(const QuerySource& query, bool requires_one,
                        absl::FunctionRef<void(const BoundStatement&)> visit_statement);
  // Throws 42P11 unless the query is one statement that returns rows.
  void visit_row_source(const QuerySource& query,
                        absl::FunctionRef<void(const BoundStatement&)> visit_statement);
  [[nodiscard]] Value query_value(const PreparedPointer& prepared);
  void run_statement(const BoundStatement& statement, const instructions::Execute& execution);
  void begin_call(const BoundStatement& statement, const instructions::Execute& execution);
  void continue_call(bool allows_transaction_end);
  [[nodiscard]] std::string get_cursor_name(VariableIndex cursor) const;
  // Assigns the last row to `targets`, and returns the number of rows.
  std::uint64_t fetch_rows(const std::string& name, FetchDirection direction, std::int64_t count,
                           const TargetList& targets);
  void execute(const instructions::Execute& execution);
  void execute(const instructions::OpenCursor& opening);
  void execute(const instructions::Fetch& fetch);
  void execute(const instructions::CloseCursor& closing);

  // run_loop.cc
  [[nodiscard]] bool assign_next(Scope& loop, const TargetList& targets);
  void assign_loop_row(const Scope& loop, const TargetList& targets, RowView row);
  // Throws 24000 if a running loop reads the cursor, or any cursor if `name` is nullopt.
  void require_unpinned_cursor(std::optional<std::string_view> name) const;
  // Makes the loops independent of the transaction.
  void store_loop_rows();
  void execute(const instructions::StartIntegerLoop& loop);
  void execute(const instructions::StartArrayLoop& loop);
  void execute(const instructions::StartQueryLoop& loop);
  void execute(const instructions::Iterate& iteration);

  // run_result.cc
  // Nullopt stands for the output parameters.
  [[nodiscard]] Value make_result(std::optional<FragmentIndex> fragment);
  void add_result(Value value);
  void execute(const instructions::Return& instruction);
  void execute(const instructions::ReturnNext& instruction);
  void execute(const instructions::ReturnQuery& instruction);

  // run_raise.cc
  [[nodiscard]] const SqlError& get_handled_error(std::string_view statement_name) const;
  [[nodiscard]] std::optional<std::string> evaluate_text(FragmentIndex fragment);
  [[nodiscard]] std::string describe_call_stack() const;
  void execute(const instructions::Raise& raise);
  void execute(const instructions::Reraise& raise);
  void execute(const instructions::Assert& assertion);
  void execute(const instructions::GetDiagnostic& request);

  RoutineRuntime* runtime_;
  // The outermost caller computes an index entry, a generated column or a CHECK.
  bool is_in_stored_expression_ = false;
  StatementContext* context_;
  CompiledPointer routine_;
  absl::InlinedVector<Value, 16> variables_;
  // As of the last call of detect_outdated_variables().
  std::uint64_t catalog_version_ = get_argument_catalog_version();
  std::vector<VariableIndex> outdated_variables_;
  std::vector<Scope> scopes_;
  // Of the running instruction, and of the next one.
  Address address_ = 0;
  Address next_address_ = 0;
  bool is_volatile_;
  bool has_looped_ = false;
  bool is_running_ = false;
  bool allows_transaction_end_ = false;
  TransactionEnd transaction_end_;
  // That of the transaction that has ended.
  std::uint64_t ended_catalog_version_ = 0;
  std::uint64_t row_count_ = 0;
  Value result_;
  std::shared_ptr<ValueLog> result_set_;
  const TriggerCall* trigger_ = nullptr;
  const Activation* caller_ = nullptr;
  // The procedure of an unfinished CALL, if any, and where its outputs go.
  std::vector<Activation> callee_;
  TargetList callee_targets_;
};

// Returns whether the row of an SQL function's last statement is its result, rather than the row's
// only value. `columns` may be null. Throws 42P13 if they fit neither way.
[[nodiscard]] bool check_final_statement(const CompiledRoutine& routine, const RecordShape& columns,
                                         const EvaluationContext& context);

void append_error_context(SqlError& error, std::string_view line);

}  // namespace quorate::sql
