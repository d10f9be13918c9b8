#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "sql/context/node_memory.h"
#include "sql/session/prepared/compiled_statement.h"

namespace quorate::sql {

inline constexpr std::size_t max_prepared_statement_count = 100'000;

struct PreparedStatement {
  StatementPointer statement;
  // False until the client has seen or used its types.
  bool has_fixed_types = true;
  // Set for an unnamed write whose types come from a snapshot that may lag.
  bool has_unconfirmed_types = false;
  // Set for a named query whose types may lack a change that was acknowledged before its
  // preparation.
  bool may_have_outdated_types = false;
  // It has been described or bound.
  bool is_used = false;
  // It selects only columns of tables, and has been described, and either has never been bound or
  // has may_have_outdated_types.
  bool is_table_description = false;
  // The whole PREPARE statement. Null for a Parse message.
  std::shared_ptr<const std::string> command_text;
  WallTime preparation_time;
  // Its part of the size of its PreparedStatementSet.
  std::size_t memory_size = 0;
};

// A session's prepared statements, by name. The unnamed one has the empty name. Pointers and
// references are valid until the next change. A statement keeps its plan only if the node has
// memory for that; otherwise the plan looks outdated at its next use.
class PreparedStatementSet {
 public:
  explicit PreparedStatementSet(NodeMemory& memory) : memory_(memory) {}
  PreparedStatementSet(const PreparedStatementSet&) = delete;
  PreparedStatementSet& operator=(const PreparedStatementSet&) = delete;
  ~PreparedStatementSet() { set_memory_size(0); }

  // Null if absent.
  [[nodiscard]] const PreparedStatement* find_statement(std::string_view name) const {
    const auto position = statements_.find(name);
    return position == statements_.end() ? nullptr : &position->second;
  }
  // The caller may plan it anew, until it resolves another. Throws 26000.
  [[nodiscard]] PreparedStatement& resolve_statement(std::string_view name);
  // Throws 42P05 if a named statement exists, 54000 or 53200.
  void check_new_statement(std::string_view name, std::string_view text) const;
  // Nullopt removes the statement. Returns the previous one.
  std::optional<PreparedStatement> replace_statement(std::string_view name,
                                                     std::optional<PreparedStatement> statement);
  void remove_named_statements();
  // Accounts for the statement that was last resolved or added. Call it after each request.
  void charge_last_statement();
  [[nodiscard]] const auto& get_statements() const { return statements_; }

 private:
  struct NameHash : std::hash<std::string_view> {
    using is_transparent = void;
  };

  void set_memory_size(std::size_t size);

  NodeMemory& memory_;
  std::size_t memory_size_ = 0;
  std::pair<const std::string, PreparedStatement>* last_entry_ = nullptr;
  absl::flat_hash_map<std::string, PreparedStatement, NameHash, std::equal_to<>> statements_;
};

}  // namespace quorate::sql
