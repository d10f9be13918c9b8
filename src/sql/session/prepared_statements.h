#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "sql/session/compiled_statement.h"

namespace quorate::sql {

inline constexpr std::size_t max_prepared_statement_count = 100'000;

struct PreparedStatement {
  StatementPointer statement;
  // False while its types come from a cached plan that has not been checked against a catalog.
  bool has_fixed_types = true;
  bool is_from_sql = false;
  WallTime preparation_time;
};

// A session's prepared statements, by name. The unnamed one has the empty name. Pointers and
// references are valid until the next change.
class PreparedStatementSet {
 public:
  // Null if absent.
  [[nodiscard]] PreparedStatement* find_statement(std::string_view name) {
    const auto position = statements_.find(name);
    return position == statements_.end() ? nullptr : &position->second;
  }
  // Throws 26000.
  [[nodiscard]] PreparedStatement& resolve_statement(std::string_view name);
  // Throws 42P05 if a named statement exists, or 54000.
  void check_new_name(std::string_view name);
  // Nullopt removes the statement. Returns the previous one.
  std::optional<PreparedStatement> replace_statement(std::string_view name,
                                                     std::optional<PreparedStatement> statement);
  void remove_named_statements();
  [[nodiscard]] const auto& get_statements() const { return statements_; }

 private:
  struct NameHash : std::hash<std::string_view> {
    using is_transparent = void;
  };

  absl::flat_hash_map<std::string, PreparedStatement, NameHash, std::equal_to<>> statements_;
};

}  // namespace quorate::sql
