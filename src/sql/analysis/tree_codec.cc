#include "sql/analysis/tree_codec.h"

#include <absl/container/flat_hash_map.h>

#include "common/codec.h"
#include "sql/analysis/statement_limits.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/version_requirements.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/registry.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/text.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// A release may renumber the system tables and their columns, so trees store their names.
bool is_system_relation(Oid oid) {
  return oid != 0 && oid < first_user_oid;
}

// The fields of a node that follow its kind, for both directions.
void transfer_node_fields(auto& archive, ResolvedExpression& node) {
  archive(node.type);
  archive.transfer_notation(node.notation);
  switch (node.kind) {
    case ResolvedKind::constant:
    case ResolvedKind::collation:
      return archive(node.value);
    case ResolvedKind::column:
      archive(node.range);
      return archive.transfer_column(archive.get_relation_oid(node.range), node);
    case ResolvedKind::table_oid:
      return archive(node.range);
    case ResolvedKind::whole_row:
      archive(node.range);
      archive.transfer_relation(node.relation_oid);
      if (node.relation_oid == 0) {
        archive(node.record_shape);
      }
      return;
    case ResolvedKind::field_selection:
      archive(node.value);
      archive.transfer_relation(node.relation_oid);
      return archive.transfer_column(node.relation_oid, node);
    case ResolvedKind::record_columns:
      return archive(node.index, node.record_shape);
    case ResolvedKind::subquery:
      return archive(node.index, node.query);
    default:
      return archive(node.index, node.call);
  }
}

class RangeRelations {
 public:
  void record_item(const FromItem& item) {
    if (const auto* relation = item.find_source<RelationSource>()) {
      oids_[item.range] = relation->oid;
    }
  }
  [[nodiscard]] Oid get_relation_oid(RangeId range) const {
    const auto entry = oids_.find(range);
    return entry != oids_.end() ? entry->second : 0;
  }

 private:
  absl::flat_hash_map<RangeId, Oid> oids_;
};

// Throws for what the format cannot express, and for a function, a type or a part of a system
// table that a node of the cluster lacks.
class StorableTreeCheck final : public TreeVisitor, private RangeRelations {
 public:
  explicit StorableTreeCheck(const StatementContext& context)
      : catalog_(*context.catalog), version_(context.transaction->get_cluster_version()) {}

  bool visit_expression(const ResolvedExpression& node, std::size_t /*depth*/) override {
    std::ignore = restrict_stored_type(node.type, version_);
    if (node.call != nullptr && node.call->function.overload != nullptr) {
      require_function_version(node.get_overload(), version_);
      check_encoding(node);
    }
    const Oid oid = node.kind == ResolvedKind::column            ? get_relation_oid(node.range)
                    : node.kind == ResolvedKind::field_selection ? node.relation_oid
                                                                 : 0;
    if (is_system_relation(oid)) {
      const Relation& table = catalog_.get_relation(oid);
      require_system_table_version(table, table.columns[node.index].name, version_);
    }
    return true;
  }

  void visit_item(const FromItem& item) override {
    record_item(item);
    const auto* source = item.find_source<RelationSource>();
    if (source != nullptr && source->excludes_partitions) {
      throw_unsupported("ONLY before a partitioned table in a stored query");
    }
    if (source != nullptr && is_system_relation(source->oid)) {
      require_system_table_version(catalog_.get_relation(source->oid), {}, version_);
    }
  }

 private:
  // Before release 0.6, convert_from(), convert_to() and length() accept only UTF-8.
  void check_encoding(const ResolvedExpression& call) const {
    const FunctionDefinition& function = call.get_overload();
    if (function.routine_oid != 0 ||
        (!function.name.starts_with("convert_") && function.name != "length") ||
        call.arguments.size() != 2 || !call.arguments[1]->type.is(types::name) ||
        !call.arguments[1]->is_constant() || call.arguments[1]->value.is_null()) {
      return;
    }
    const std::string name = convert_to_lower_case(call.arguments[1]->value.get_string());
    if (name != "utf8" && name != "utf-8" && name != "unicode") {
      require_cluster_version(version_, ClusterVersion::v6,
                              fmt::format("storing a conversion with encoding \"{}\"", name));
    }
  }

  const Catalog& catalog_;
  ClusterVersion version_;
};

class TreeWriter : public RangeRelations {
 public:
  TreeWriter(std::string& output, const StatementContext& context)
      : encoder_(output),
        catalog_(context.catalog),
        version_(context.transaction->get_cluster_version()) {}
  // Writes the canonical form, in which the ranges from `first_range` on are renumbered.
  TreeWriter(std::string& output, RangeId first_range)
      : encoder_(output), first_range_(first_range) {}

  void operator()(const auto&... fields) { (write_field(fields), ...); }
  void transfer_notation(const auto&... fields) {
    if (!is_canonical()) {
      (*this)(fields...);
    }
  }
  void transfer_relation(Oid oid) {
    encoder_(oid);
    if (is_system_relation(oid) && !is_canonical()) {
      const Relation& relation = catalog_->get_relation(oid);
      encoder_(catalog_->get_schema(relation.schema_oid).name, relation.name);
    }
  }
  void transfer_column(Oid relation_oid, const ResolvedExpression& node) {
    if (is_system_relation(relation_oid) && !is_canonical()) {
      encoder_(catalog_->get_relation(relation_oid).columns[node.index].name);
    } else {
      encoder_(node.index);
    }
  }

 private:
  [[nodiscard]] bool is_canonical() const { return catalog_ == nullptr; }

  void write_field(const ResolvedExpression& node) {
    check_stack_space();
    EvaluationScope::check_limits(0);
    encoder_(node.kind);
    transfer_node_fields(*this, const_cast<ResolvedExpression&>(node));
    if (!is_canonical() ||
        (node.kind != ResolvedKind::logical_and && node.kind != ResolvedKind::logical_or)) {
      return write_field(node.arguments);
    }
    // The parser reads `(a AND b) AND c` as one node.
    ResolvedList terms = node.arguments;
    while (terms[0]->kind == node.kind) {
      const ResolvedPtr first = terms[0];
      terms.insert(terms.erase(terms.begin()), first->arguments.begin(), first->arguments.end());
    }
    write_field(terms);
  }
  void write_field(RangeId range) {
    if (!is_canonical()) {
      encoder_(range);
    } else if (range < first_range_) {
      encoder_(false, range);
    } else {
      const auto [entry, is_new] = range_numbers_.try_emplace(range, numbered_ranges_.size());
      if (is_new) {
        numbered_ranges_.push_back(range);
      }
      encoder_(true, entry->second);
    }
  }
  // BETWEEN and IN repeat a subquery with the same ranges, which its text then declares again.
  void write_field(const ResolvedQuery& query) {
    const std::size_t outer_count = numbered_ranges_.size();
    const_cast<ResolvedQuery&>(query).serialize(*this);
    for (const RangeId range : std::span(numbered_ranges_).subspan(outer_count)) {
      if (range >= query.first_range) {
        range_numbers_.erase(range);
      }
    }
  }
  void write_field(const Value& value) {
    std::string bytes;
    append_stored_value(bytes, value);
    encoder_(bytes);
  }
  void write_field(const ResolvedFunction& function) {
    if (const Oid oid = function.overload->routine_oid; oid != 0) {
      encoder_(std::string_view(), oid);
    } else {
      encoder_(function.overload->name, function.overload->parameter_types);
    }
    write_field(function.argument_types);
  }
  void write_field(const RelationSource& source) {
    if (is_canonical()) {
      encoder_(source.excludes_partitions);
    }
    const_cast<RelationSource&>(source).serialize(*this);
  }
  void write_field(Type type) { encoder_(restrict_stored_type(type, version_)); }
  void write_field(const RecordField& field) { (*this)(field.name, field.type); }
  template <typename T>
  void write_field(const std::vector<T>& elements) {
    encoder_(elements.size());
    for (const T& element : elements) {
      write_field(element);
    }
  }
  template <typename... Alternatives>
  void write_field(const std::variant<Alternatives...>& variant) {
    encoder_(variant.index());
    std::visit(*this, variant);
  }
  template <typename T>
  void write_field(const T& field) {
    if constexpr (requires { *field; }) {
      encoder_(static_cast<bool>(field));
      if (field) {
        write_field(*field);
      }
    } else if constexpr (requires(T& value) { value.serialize(*this); }) {
      const_cast<T&>(field).serialize(*this);
    } else {
      encoder_(field);
    }
  }

  Encoder encoder_;
  const Catalog* catalog_ = nullptr;
  ClusterVersion version_ = latest_cluster_version;
  RangeId first_range_{};
  absl::flat_hash_map<RangeId, std::size_t> range_numbers_;
  std::vector<RangeId> numbered_ranges_;
};

class TreeReader : public RangeRelations {
 public:
  TreeReader(std::string_view bytes, const StatementContext& context, TreeEditor* editor)
      : decoder_(bytes), context_(context), editor_(editor) {}

  template <typename T>
  std::shared_ptr<const T> read_root() {
    std::shared_ptr<const T> root = read_shared<T>();
    decoder_.require_end();
    return root;
  }

  void operator()(auto&... fields) { (read_field(fields), ...); }
  void transfer_notation(auto&... fields) { (*this)(fields...); }
  void transfer_relation(Oid& oid) {
    decoder_(oid);
    if (is_system_relation(oid)) {
      QualifiedName name;
      decoder_(name.schema, name.name);
      oid = context_.catalog->resolve_relation(name, {}).oid;
    }
  }
  void transfer_column(Oid relation_oid, ResolvedExpression& node) {
    if (!is_system_relation(relation_oid)) {
      return decoder_(node.index);
    }
    std::string_view name;
    decoder_(name);
    const Relation& relation = context_.catalog->get_relation(relation_oid);
    const auto column = std::ranges::find_if(relation.columns, [&](const Column& candidate) {
      return candidate.name == name && candidate.type.is(node.type);
    });
    if (column == relation.columns.end()) {
      throw_sql_error(SqlState::undefined_column, "column {}.{} of type {} does not exist",
                      relation.name, name, format_type(node.type));
    }
    node.index = static_cast<std::uint32_t>(column - relation.columns.begin());
  }

 private:
  template <typename T>
  std::shared_ptr<const T> read_shared() {
    check_stack_space();
    T value{};
    read_field(value);
    if constexpr (std::is_same_v<T, ResolvedExpression>) {
      return make_resolved(std::move(value));
    } else {
      return std::make_shared<const T>(std::move(value));
    }
  }

  void read_field(ResolvedExpression& node) {
    decoder_(node.kind);
    transfer_node_fields(*this, node);
    read_field(node.arguments);
    if (editor_ != nullptr) {
      editor_->edit_expression(node);
    }
  }
  void read_field(FromItem& item) {
    item.serialize(*this);
    if (editor_ != nullptr) {
      editor_->edit_item(item);
    }
  }
  void read_field(Value& value) {
    std::string_view bytes;
    decoder_(bytes);
    value = read_stored_value(bytes);
  }
  void read_field(ResolvedFunction& function) {
    std::string_view name;
    std::vector<Type> parameter_types;
    std::vector<Type> argument_types;
    decoder_(name);
    if (name.empty()) {
      Oid oid = 0;
      decoder_(oid, argument_types);
      function = instantiate_routine(context_.catalog->resolve_routine(oid), argument_types);
      return;
    }
    decoder_(parameter_types, argument_types);
    function = instantiate_function(context_.functions->resolve_signature(name, parameter_types),
                                    argument_types);
  }
  void read_field(RecordField& field) { decoder_(field.name, field.type); }
  template <typename T>
  void read_field(std::shared_ptr<const T>& pointer) {
    if (decoder_.read_varint() != 0) {
      pointer = read_shared<T>();
    }
  }
  template <typename T>
  void read_field(std::optional<T>& optional) {
    if (decoder_.read_varint() != 0) {
      read_field(optional.emplace());
    }
  }
  template <typename T>
  void read_field(std::vector<T>& elements) {
    for (std::uint64_t count = decoder_.read_varint(); count > 0; --count) {
      read_field(elements.emplace_back());
    }
  }
  template <typename... Alternatives>
  void read_field(std::variant<Alternatives...>& variant) {
    static const std::variant<Alternatives...> empty_alternatives[] = {Alternatives{}...};
    const std::uint64_t index = decoder_.read_varint();
    if (index >= sizeof...(Alternatives)) {
      throw DecodeError(fmt::format("unknown kind {} of FROM item", index));
    }
    variant = empty_alternatives[index];
    std::visit(*this, variant);
  }
  template <typename T>
  void read_field(T& field) {
    if constexpr (requires { field.serialize(*this); }) {
      field.serialize(*this);
    } else {
      decoder_(field);
    }
  }

  Decoder decoder_;
  const StatementContext& context_;
  TreeEditor* editor_;
};

}  // namespace

void append_encoded_tree(std::string& output, const ResolvedExpression& root,
                         const StatementContext& context) {
  StorableTreeCheck check(context);
  walk_tree(root, check);
  TreeWriter(output, context)(root);
}

void append_encoded_tree(std::string& output, const ResolvedQuery& root,
                         const StatementContext& context) {
  require_storable_statement(root, context);
  TreeWriter(output, context)(root);
}

void require_storable_statement(const ResolvedQuery& root, const StatementContext& context) {
  StorableTreeCheck check(context);
  walk_tree(root, check);
  walk_actions(root, check);
}

ResolvedPtr decode_expression_tree(std::string_view bytes, const StatementContext& context,
                                   TreeEditor* editor) {
  return TreeReader(bytes, context, editor).read_root<ResolvedExpression>();
}

QueryPtr decode_query_tree(std::string_view bytes, const StatementContext& context,
                           TreeEditor* editor) {
  return TreeReader(bytes, context, editor).read_root<ResolvedQuery>();
}

std::string encode_canonical_tree(const ResolvedExpression& root) {
  std::string output;
  TreeWriter(output, RangeId{UINT32_MAX})(root);
  return output;
}

std::string encode_canonical_tree(const ResolvedQuery& root) {
  std::string output;
  TreeWriter(output, root.first_range)(root);
  return output;
}

}  // namespace quorate::sql
