#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "sql/planner/binding/scope.h"
#include "sql/planner/plan_body.h"
#include "sql/planner/standalone_expression.h"

namespace quorate::sql {

// The most columns that one statement may read and compute, counting every table's columns.
inline constexpr std::size_t max_slot_count = 100'000;
inline constexpr std::size_t max_result_column_count = 1664;
inline constexpr std::size_t max_grouping_set_count = 4096;

// Where in a statement the binders are, and what the statement needs: slots, privileges and
// dependencies, which it records in a PlanBody.
class BindingContext {
 public:
  // Makes a new innermost scope until the end of the enclosing block.
  class NestedScope {
   public:
    NestedScope(BindingContext& context, Scope* parent) : current_(context.scope_, scope_.get()) {
      scope_->parent = parent;
    }

   private:
    std::unique_ptr<Scope> scope_ = std::make_unique<Scope>();
    ScopedAssignment<Scope*> current_;
  };
  // Until the end of the enclosing block, names resolve as they do in the view's definition.
  class OpenView {
   public:
    OpenView(BindingContext& context, const Relation& view);
    OpenView(const OpenView&) = delete;
    OpenView& operator=(const OpenView&) = delete;
    ~OpenView() { context_.open_views_.pop_back(); }

    [[nodiscard]] const PgQuery__SelectStmt& get_query() const {
      return *statement_.node->select_stmt;
    }

   private:
    BindingContext& context_;
    ParsedStatement statement_;
    ScopedAssignment<std::string_view> source_text_;
    ScopedAssignment<Oid> owner_oid_;
    NestedScope isolated_scope_;
  };
  // Until the end of the enclosing block, the text comes from the catalog, and no name is visible.
  class OpenStoredExpression {
   public:
    explicit OpenStoredExpression(BindingContext& context)
        : source_text_(context.source_text_, {}),
          is_stored_(context.is_in_stored_expression_, true),
          isolated_scope_(context, nullptr) {}

   private:
    ScopedAssignment<std::string_view> source_text_;
    ScopedAssignment<bool> is_stored_;
    NestedScope isolated_scope_;
  };

  BindingContext(StatementContext& context, std::string_view source_text, PlanBody& body)
      : context_(context), catalog_(*context.catalog), body_(body), source_text_(source_text) {}

  [[nodiscard]] StatementContext& get_statement_context() const { return context_; }
  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  [[nodiscard]] PlanBody& get_body() const { return body_; }
  // Empty inside a view or a stored expression.
  [[nodiscard]] std::string_view get_source_text() const { return source_text_; }

  // The innermost scope. Null before the first one.
  [[nodiscard]] Scope* find_scope() const { return scope_; }
  [[nodiscard]] Scope& get_scope() const { return *scope_; }
  // The innermost view whose query is being bound, or null.
  [[nodiscard]] const Relation* find_open_view() const {
    return open_views_.empty() ? nullptr : open_views_.back();
  }
  // Zero outside a view.
  [[nodiscard]] Oid get_view_owner_oid() const { return view_owner_oid_; }
  [[nodiscard]] bool is_in_stored_expression() const { return is_in_stored_expression_; }
  // The subquery lasts as long as the result.
  [[nodiscard]] ScopedAssignment<std::size_t> enter_subquery() {
    return {subquery_depth_, subquery_depth_ + 1};
  }
  [[nodiscard]] std::size_t get_subquery_depth() const { return subquery_depth_; }
  // A standalone expression is evaluated without a plan.
  void mark_standalone() { is_standalone_ = true; }
  [[nodiscard]] bool is_standalone() const { return is_standalone_; }
  // Counts a part of the statement that modifies or locks rows.
  void record_write() { ++write_count_; }
  [[nodiscard]] std::size_t get_write_count() const { return write_count_; }

  Slot allocate_slot(std::string name = {});
  ExpressionPtr assign_to_new_slot(const ExpressionPtr& expression,
                                   std::vector<Assignment>& assignments, std::string name = {});
  // `role_oid` defaults to the owner of the open view. Zero is the current role.
  void require_relation_privilege(const Relation& relation, Privilege privilege,
                                  std::optional<Oid> role_oid = std::nullopt);
  RelationDependency* record_dependency(Oid relation_oid);
  const ExpressionPtr& use_column(const ScopeColumn& column);
  [[nodiscard]] std::string describe_type(Type type) const;
  [[nodiscard]] const TypeCatalog* get_type_catalog() const { return context_.evaluation->catalog; }
  void set_error_position(SqlError& error, int location) const;

 private:
  StatementContext& context_;
  const Catalog& catalog_;
  PlanBody& body_;
  std::string_view source_text_;
  Scope* scope_ = nullptr;
  std::vector<const Relation*> open_views_;
  Oid view_owner_oid_ = 0;
  std::size_t subquery_depth_ = 0;
  std::size_t write_count_ = 0;
  bool is_in_stored_expression_ = false;
  bool is_standalone_ = false;
};

// The last part of a function's or an operator's name. Throws unless the schema is a system schema.
[[nodiscard]] std::string_view get_unqualified_name(NodeList name, const Catalog& catalog);
// Renames the leading columns.
void apply_column_aliases(std::vector<ScopeColumn>& columns, NodeList aliases,
                          std::string_view object_description);
[[nodiscard]] std::vector<Type> get_types(const ExpressionList& expressions);

}  // namespace quorate::sql
