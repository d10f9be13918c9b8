#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sql/analysis/tree_codec.h"
#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// Keeps the meaning of the parts of a stored tree that list the fields of a composite type: ROW(),
// a constant, and the columns of a function in FROM. See docs/formats/definitions.md.
class RowTypeAdapter final : public TreeEditor {
 public:
  // For a tree that is loaded. It only completes what release 0.4.0 left behind an added field.
  explicit RowTypeAdapter(const StatementContext& context) : context_(context) {}
  // For a tree that will be stored again after a change that context.catalog does not have yet:
  // `new_relation`, or else the new labels of an enum. Decoding throws if the tree cannot follow.
  RowTypeAdapter(const StatementContext& context, const Relation* new_relation)
      : context_(context), new_relation_(new_relation), precedes_change_(true) {}

  void edit_expression(ResolvedExpression& node) override;
  void edit_item(FromItem& item) override;
  // Whether the stored tree would be wrong after the change.
  [[nodiscard]] bool is_affected() const { return is_affected_; }

 private:
  struct FunctionItem {
    // By stored position. A dropped column has none.
    std::vector<std::optional<std::uint32_t>> new_positions;
    RecordShape columns;
  };

  [[nodiscard]] bool is_changed_type(Type type) const;
  // Both return null for a type that the statement has dropped.
  [[nodiscard]] RecordShape find_old_shape(Oid type_oid) const;
  [[nodiscard]] RecordShape find_new_shape(Oid type_oid) const;
  [[noreturn]] void throw_unsupported_use(std::string_view use) const;

  void adapt_function_reference(ResolvedExpression& node, const FunctionItem& item) const;
  void adapt_cast(ResolvedExpression& cast);
  void adapt_row_constructor(ResolvedExpression& cast);
  [[nodiscard]] ResolvedPtr convert_field(const ResolvedPtr& field, Type type) const;
  void adapt_constant(ResolvedExpression& constant);

  const StatementContext& context_;
  const Relation* new_relation_ = nullptr;
  bool precedes_change_ = false;
  bool is_affected_ = false;
  std::map<RangeId, FunctionItem> function_items_;
};

}  // namespace quorate::sql
