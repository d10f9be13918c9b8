#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/expression/stored_expression.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// Constraint checks see the statement's own writes, and hold at every isolation level.
inline constexpr ReadMode constraint_read_mode{ReadIntent::certified, Visibility::latest};

enum class EntryKind : std::uint8_t {
  absent,      // The row does not satisfy the index's predicate.
  unique,      // The clustered key is the entry's value, so duplicates collide.
  non_unique,  // The clustered key ends the entry's key.
};

[[nodiscard]] inline std::string_view get_entry_value(EntryKind kind,
                                                      std::string_view clustered_key) {
  return kind == EntryKind::unique ? clustered_key : std::string_view();
}

// Of the row that an entry of the secondary `index` refers to.
[[nodiscard]] std::string_view get_clustered_key(const Index& index, std::string_view entry_key,
                                                 std::string_view entry_value);

// Computes the entries of one secondary index. Immutable and thread-safe.
class IndexEntryEncoder {
 public:
  // `table` and `index` must outlive the encoder.
  IndexEntryEncoder(const Relation& table, const Index& index, StatementContext& context);

  // Assigns the entry's key to `key`, unless the entry is absent. Not for a GIN index.
  EntryKind encode_key(std::string& key, std::span<const Value> row, std::string_view clustered_key,
                       EvaluationContext& context) const;
  // The same for a stored row, which may violate a constraint that a domain has gained since.
  EntryKind encode_existing_key(std::string& key, std::span<const Value> row,
                                std::string_view clustered_key, EvaluationContext& context) const;
  // For each entry of the row, assigns its key to `key` and calls `visitor` with its EntryKind.
  void visit_entries(std::string& key, std::span<const Value> row, std::string_view clustered_key,
                     EvaluationContext& context, const auto& visitor) const {
    if (has_tokens()) [[unlikely]] {
      for (const std::string& token_key : list_token_keys(row, clustered_key, context)) {
        key = token_key;
        visitor(EntryKind::non_unique);
      }
    } else if (const EntryKind kind = encode_key(key, row, clustered_key, context);
               kind != EntryKind::absent) {
      visitor(kind);
    }
  }
  [[nodiscard]] bool has_tokens() const { return has_tokens_; }
  // For a GIN index: the keys of the row's entries, ascending and distinct.
  [[nodiscard]] std::vector<std::string> list_token_keys(std::span<const Value> row,
                                                         std::string_view clustered_key,
                                                         EvaluationContext& context) const;
  // The same for a stored row; see encode_existing_key().
  void visit_existing_entries(std::string& key, std::span<const Value> row,
                              std::string_view clustered_key, EvaluationContext& context,
                              const auto& visitor) const {
    if (has_tokens()) [[unlikely]] {
      for (const std::string& token_key : list_existing_token_keys(row, clustered_key, context)) {
        key = token_key;
        visitor(EntryKind::non_unique);
      }
    } else if (const EntryKind kind = encode_existing_key(key, row, clustered_key, context);
               kind != EntryKind::absent) {
      visitor(kind);
    }
  }
  [[nodiscard]] std::vector<std::string> list_existing_token_keys(std::span<const Value> row,
                                                                  std::string_view clustered_key,
                                                                  EvaluationContext& context) const;
  [[nodiscard]] std::vector<TimeZone> list_constant_zones() const;
  // Whether an expression may use ICU or Snowball.
  [[nodiscard]] bool calls_text_libraries() const;
  // False if both rows certainly have the same entry, given the same clustered key.
  [[nodiscard]] bool is_affected(std::span<const Value> old_row,
                                 std::span<const Value> new_row) const;
  // "(a, b)=(1, 2)", for messages. Also accepts the clustered index.
  [[nodiscard]] std::string describe_key(std::span<const Value> row,
                                         EvaluationContext& context) const;

  [[nodiscard]] const Index& get_index() const { return *index_; }
  // Whether a key or the predicate reads a setting, for which release 0.1 took the writer's value.
  [[nodiscard]] bool depends_on_settings() const { return depends_on_settings_; }
  [[nodiscard]] bool calls_routine() const { return calls_routine_; }
  // Whether writers must check its entries against the rows; see inherited_index.h.
  [[nodiscard]] bool may_have_wrong_entries() const {
    return depends_on_settings_ || is_unverified_;
  }
  // The columns that the keys and the predicate read, ascending.
  [[nodiscard]] const std::vector<ColumnIndex>& get_columns() const { return columns_; }

  [[nodiscard]] Value evaluate_key(std::size_t key_index, std::span<const Value> row,
                                   EvaluationContext& context) const;

  // A bit for each key that is encoded as NULL instead of being computed.
  std::uint64_t omitted_key_mask = 0;

 private:
  // Returns whether the row satisfies the predicate. The caller must reset pin_zone_rules.
  bool begin_entries(std::span<const Value> row, EvaluationContext& context) const;
  void visit_expression_parts(absl::FunctionRef<void(const Expression&)> visitor) const;

  const Relation* table_;
  const Index* index_;
  bool has_expressions_;
  bool is_unverified_;
  bool has_foreign_text_rules_;
  bool has_tokens_ = !index_->token_method.empty();
  CollationId character_rules_;
  bool depends_on_settings_ = false;
  bool calls_routine_ = false;
  // Per key; unbound for a column.
  std::vector<StandaloneExpression> key_expressions_;
  std::optional<StandaloneExpression> predicate_;
  std::vector<ColumnIndex> columns_;
};

}  // namespace quorate::sql
