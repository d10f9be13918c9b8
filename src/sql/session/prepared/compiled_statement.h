#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/parser.h"
#include "sql/planner/plan.h"

namespace quorate::sql {

struct LiteralTemplate;

enum class StatementKind : std::uint8_t {
  empty,
  query,    // has a plan
  utility,  // runs through execute_utility_statement()
  transaction_control,
  set,
  show,
  prepare,
  execute,
  deallocate,
  declare_cursor,  // has the plan of its query
  fetch,
  close_cursor,
  discard,
  // LISTEN, UNLISTEN or NOTIFY.
  notification,
  call,  // has the plan of its arguments
  do_block,
};

// The bytes of a pool that one object holds, however many sessions keep it. Thread-safe.
class SharedCharge {
 public:
  SharedCharge() = default;
  // The copy of an object is not charged.
  SharedCharge(const SharedCharge& /*other*/) {}
  SharedCharge& operator=(const SharedCharge&) = delete;
  ~SharedCharge();

  // Returns false if the object is not yet charged and `pool` has no room for it.
  [[nodiscard]] bool try_charge(QueryMemoryPool& pool, std::size_t byte_count);

 private:
  std::atomic<QueryMemoryPool*> pool_ = nullptr;
  std::size_t byte_count_ = 0;
};

// An enum that the planning transaction had created.
struct UncommittedEnum {
  Oid oid = 0;
  // From SchemaSession::uncommitted_enum_ids.
  std::uint64_t id = 0;
  std::string qualified_name;
};

// One statement and, once planned, its plan. Immutable and thread-safe.
struct CompiledStatement {
  std::string text;
  // As the client declared them.
  std::vector<Type> type_hints;
  StatementKind kind = StatementKind::empty;
  bool is_writing = false;
  // It is not, but a routine that it calls may write.
  bool calls_writing_routine = false;
  // CREATE TABLE AS or SELECT INTO with a parameter. The plan of its query only gives the types.
  bool is_parameterized_utility = false;
  // See is_compilable_plan().
  bool is_compilable = false;
  // Its text contains a role statement and the word PASSWORD.
  bool has_nested_password = false;
  // Empty for a planned query: the tree is far larger than the text.
  ParsedStatement parsed;

  std::shared_ptr<const Plan> plan;
  // What `plan` is valid for.
  std::uint64_t catalog_version = 0;
  std::string search_path_key;
  std::vector<UncommittedEnum> uncommitted_parameter_enums;
  // Set for a prepared statement with literals such as 'now': the time and zone of its preparation.
  // Such a statement is neither cached nor replayed.
  std::shared_ptr<const EvaluationContext> literal_context;
  // Set in a cache entry whose text is a query's shape rather than SQL.
  std::shared_ptr<const LiteralTemplate> literal_template;
  std::size_t memory_size = 0;
  // A hash of the normalized text.
  std::uint64_t query_id = 0;
  mutable SharedCharge charge;

  [[nodiscard]] bool needs_plan() const {
    return kind == StatementKind::query || kind == StatementKind::declare_cursor ||
           kind == StatementKind::call || is_parameterized_utility;
  }
  [[nodiscard]] std::span<const Type> get_parameter_types() const {
    return plan ? plan->parameter_types : type_hints;
  }
  // As the client knows them: a domain that it has declared stays, although the plan has its base.
  [[nodiscard]] std::vector<Type> list_client_parameter_types() const;
  // True for the statements that a failed transaction block accepts.
  [[nodiscard]] bool can_run_after_failure() const;
  // Without passwords.
  [[nodiscard]] std::string_view get_redacted_text() const;
  // The same, shortened for logs and views.
  [[nodiscard]] std::string_view get_display_text() const;
};

using StatementPointer = std::shared_ptr<const CompiledStatement>;

// For a memory_size that was not measured.
[[nodiscard]] inline std::size_t estimate_compiled_size(std::string_view text) {
  return 2048 + 64 * text.size();
}

[[nodiscard]] StatementKind get_statement_kind(const PgQuery__Node& node);

// Returns an unplanned statement. `text` parses to `parsed`, whose node is null if there is none.
[[nodiscard]] StatementPointer classify_statement(ParsedStatement parsed, std::string_view text,
                                                  std::span<const Type> type_hints);

}  // namespace quorate::sql
