#include "sql/system/partition_tables.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "sql/definitions/definition_text.h"
#include "sql/definitions/sql_printer.h"
#include "sql/functions/builtins.h"
#include "sql/system/expression_nodes.h"
#include "sql/system/function_arguments.h"
#include "sql/table/partition_hash.h"
#include "sql/table/partitions.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

Value decode_bound_value(const BoundValue& bound) {
  std::string_view bytes = bound.stored_value;
  return read_stored_value(bytes);
}

std::string format_bound_values(std::span<const BoundValue> values, const PartitionScheme& scheme,
                                const EvaluationContext& context) {
  std::vector<std::string> texts;
  for (const BoundValue& bound : values) {
    if (bound.kind != BoundValue::Kind::finite) {
      texts.emplace_back(bound.kind == BoundValue::Kind::null      ? "NULL"
                         : bound.kind == BoundValue::Kind::minimum ? "MINVALUE"
                                                                   : "MAXVALUE");
      continue;
    }
    const Type type = scheme.keys[texts.size() % scheme.keys.size()].type;
    const std::string text = format_value(decode_bound_value(bound), type, context);
    const bool is_plain_number = (type.is(types::int4) || (type.is(types::numeric) &&
                                                           text.find('.') != std::string::npos)) &&
                                 text[0] != '-';
    texts.push_back(type.is(types::boolean) ? (text == "t" ? "true" : "false")
                    : is_plain_number       ? text
                                            : "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'");
  }
  return fmt::format("({})", fmt::join(texts, ", "));
}

std::string join_conditions(const std::vector<std::string>& conditions,
                            std::string_view separator) {
  return conditions.size() == 1 ? conditions[0]
                                : fmt::format("({})", fmt::join(conditions, separator));
}

// The condition under which `parent` routes a row to `partition`, as conjuncts.
std::vector<std::string> list_bound_conditions(const Relation& parent, const Relation& partition,
                                               StatementContext& context) {
  const PartitionScheme& scheme = *parent.partitioning;
  std::vector<std::string> conditions;
  if (partition.oid == scheme.default_partition_oid) {
    for (const auto& other : std::span(scheme.partitions).first(scheme.partitions.size() - 1)) {
      conditions.push_back(join_conditions(
          list_bound_conditions(parent, context.catalog->get_relation(other.oid), context),
          " AND "));
    }
    return conditions.empty()
               ? conditions
               : std::vector{fmt::format("(NOT {})", join_conditions(conditions, " OR "))};
  }
  std::vector<std::string> names;
  for (const IndexKey& key : scheme.keys) {
    conditions.push_back(fmt::format(
        "({} IS NOT NULL)",
        names.emplace_back(format_index_key(parent, key, context, /*is_pretty=*/false))));
  }
  const auto compare_key = [&](std::size_t key_index, std::string_view name,
                               const BoundValue& bound) {
    const ResolvedPtr constant =
        make_resolved_constant(decode_bound_value(bound), scheme.keys[key_index].type);
    return fmt::format("({} {} {})", names[key_index], name,
                       print_expression(*constant, parent, context, SqlStyle::parenthesized));
  };
  if (scheme.strategy == PartitionStrategy::hash) {
    const auto entry =
        std::ranges::find(scheme.partitions, partition.oid, &PartitionScheme::Partition::oid);
    return {fmt::format("satisfies_hash_partition('{}'::oid, {}, {}, {})", parent.oid,
                        entry->modulus, entry->remainder, fmt::join(names, ", "))};
  }
  if (scheme.strategy == PartitionStrategy::list) {
    std::vector<std::string> alternatives;
    for (const BoundValue& bound : partition.bound_values) {
      const bool is_null = bound.kind == BoundValue::Kind::null;
      conditions.resize(is_null ? 0 : conditions.size());
      alternatives.push_back(is_null ? fmt::format("({} IS NULL)", names[0])
                                     : compare_key(0, "=", bound));
    }
    conditions.push_back(join_conditions(alternatives, " OR "));
    return conditions;
  }
  for (const bool is_upper : {false, true}) {
    const auto bounds =
        std::span(partition.bound_values).subspan(is_upper ? names.size() : 0, names.size());
    std::vector<std::string> alternatives;
    std::vector<std::string> terms;
    for (std::size_t index = 0;
         index < bounds.size() && bounds[index].kind == BoundValue::Kind::finite; ++index) {
      const BoundValue::Kind next_kind =
          index + 1 < bounds.size() ? bounds[index + 1].kind : BoundValue::Kind::minimum;
      const std::string_view name = is_upper
                                        ? (next_kind == BoundValue::Kind::maximum ? "<=" : "<")
                                        : (next_kind == BoundValue::Kind::minimum ? ">=" : ">");
      terms.push_back(compare_key(index, name, bounds[index]));
      alternatives.push_back(join_conditions(terms, " AND "));
      terms.back() = compare_key(index, "=", bounds[index]);
    }
    if (!alternatives.empty()) {
      conditions.push_back(join_conditions(alternatives, " OR "));
    }
  }
  return conditions;
}

// Null unless the argument is a partition or a partitioned table.
const Relation* find_tree_member(const FunctionCall& call) {
  const Relation* table = get_catalog(call).find_relation(get_oid(call, 0));
  if (const Relation* indexed = get_catalog(call).find_table_of_index(get_oid(call, 0))) {
    return indexed->partitioning || indexed->find_index(get_oid(call, 0))->parent_oid != 0
               ? indexed
               : nullptr;
  }
  return table != nullptr && (table->partitioning || table->parent_oid != 0) ? table : nullptr;
}

// The argument, which may be an index, then its parent, and so on.
std::vector<Value> list_ancestor_oids(const FunctionCall& call) {
  std::vector<Value> oids;
  const Relation* table = find_tree_member(call);
  for (Oid oid = get_oid(call, 0); table != nullptr && oid != 0;
       table = get_catalog(call).find_relation(table->parent_oid)) {
    oids.push_back(Value::from_integer(oid));
    oid = oid == table->oid ? table->parent_oid : table->find_index(oid)->parent_oid;
  }
  return oids;
}

std::unique_ptr<RowGenerator> list_tree_members(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  std::vector<Value> cells;
  if (const Relation* root = find_tree_member(call)) {
    for (const Relation* table : list_partition_tree(catalog, *root)) {
      const Index* index = find_partition_index(catalog, *table, get_oid(call, 0));
      if (index == nullptr && root->oid != get_oid(call, 0)) {
        continue;
      }
      const Oid parent_oid = index != nullptr ? index->parent_oid : table->parent_oid;
      cells.insert(cells.end(), {Value::from_integer(index != nullptr ? index->oid : table->oid),
                                 parent_oid != 0 ? Value::from_integer(parent_oid) : Value(),
                                 Value::from_bool(!table->partitioning),
                                 Value::from_integer(std::ssize(list_ancestors(catalog, *table)) -
                                                     std::ssize(list_ancestors(catalog, *root)))});
    }
  }
  return make_list_generator(std::move(cells));
}

Value get_key_definition(const FunctionCall& call) {
  const Relation* table = get_catalog(call).find_relation(get_oid(call, 0));
  if (table == nullptr || !table->partitioning) {
    return {};
  }
  std::vector<std::string> keys;
  for (const IndexKey& key : table->partitioning->keys) {
    keys.push_back(format_index_key(*table, key, get_context(call), /*is_pretty=*/false));
  }
  const PartitionStrategy strategy = table->partitioning->strategy;
  return Value::from_string(fmt::format("{} ({})",
                                        strategy == PartitionStrategy::range  ? "RANGE"
                                        : strategy == PartitionStrategy::list ? "LIST"
                                                                              : "HASH",
                                        fmt::join(keys, ", ")));
}

Value get_constraint_definition(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  std::vector<std::string> conditions;
  for (const Relation* table = catalog.find_relation(get_oid(call, 0));
       table != nullptr && table->parent_oid != 0;) {
    const Relation& parent = catalog.get_relation(table->parent_oid);
    const std::vector<std::string> own_conditions =
        list_bound_conditions(parent, *std::exchange(table, &parent), get_context(call));
    conditions.insert(conditions.begin(), own_conditions.begin(), own_conditions.end());
  }
  return conditions.empty() ? Value() : Value::from_string(join_conditions(conditions, " AND "));
}

void scan_parents(SystemScan& scan, const Relation& table) {
  if (table.parent_oid != 0) {
    scan.emit_row({table.oid, table.parent_oid});
  }
  for (const Index& index : table.indexes) {
    if (index.parent_oid != 0) {
      scan.emit_row({index.oid, index.parent_oid});
    }
  }
}

void scan_partitioned_table(SystemScan& scan, const Relation& table) {
  if (!table.partitioning) {
    return;
  }
  const PartitionScheme& scheme = *table.partitioning;
  const auto describe_keys = [&](auto get_number) {
    std::vector<Value> numbers;
    numbers.reserve(scheme.keys.size());
    for (const IndexKey& key : scheme.keys) {
      numbers.push_back(Value::from_integer(get_number(key)));
    }
    return Value::from_array(std::move(numbers), 0);
  };
  scan.emit_row({table.oid, static_cast<char>(scheme.strategy), scheme.keys.size(),
                 scheme.default_partition_oid, describe_keys([](const IndexKey& key) {
                   return key.column ? *key.column + 1 : 0;
                 }),
                 describe_keys([](const IndexKey& key) { return find_operator_class(key.type); }),
                 describe_keys([](const IndexKey& key) { return get_type_collation(key.type); }),
                 make_node_tree(scheme.keys)});
}

}  // namespace

std::string format_partition_bound(const Relation& partition, StatementContext& context) {
  const PartitionScheme& scheme = *context.catalog->get_relation(partition.parent_oid).partitioning;
  const std::span values(partition.bound_values);
  if (partition.oid == scheme.default_partition_oid) {
    return "DEFAULT";
  }
  if (scheme.strategy == PartitionStrategy::hash) {
    const auto entry =
        std::ranges::find(scheme.partitions, partition.oid, &PartitionScheme::Partition::oid);
    return fmt::format("FOR VALUES WITH (modulus {}, remainder {})", entry->modulus,
                       entry->remainder);
  }
  if (scheme.strategy == PartitionStrategy::list) {
    return "FOR VALUES IN " + format_bound_values(values, scheme, *context.evaluation);
  }
  return fmt::format(
      "FOR VALUES FROM {} TO {}",
      format_bound_values(values.first(scheme.keys.size()), scheme, *context.evaluation),
      format_bound_values(values.last(scheme.keys.size()), scheme, *context.evaluation));
}

std::vector<SystemRowSource> list_partition_sources() {
  return {
      {"pg_inherits", "inhrelid, inhparent, inhseqno=1, inhdetachpending=f", nullptr, scan_parents},
      {"pg_partitioned_table",
       "partrelid, partstrat, partnatts, partdefid, partattrs, partclass, partcollation, partexprs",
       nullptr, scan_partitioned_table}};
}

void register_partition_functions(FunctionRegistry& registry) {
  using types::regclass;
  registry.add_function("pg_get_partkeydef", {types::oid, types::boolean}, types::text,
                        get_key_definition,
                        {.volatility = Volatility::stable, .optional_parameter_count = 1});
  registry.add_set_returning_function(
      "pg_partition_ancestors", {regclass}, {{"relid", regclass}},
      [](const FunctionCall& call) -> std::unique_ptr<RowGenerator> {
        return make_list_generator(list_ancestor_oids(call));
      },
      stable_options);
  registry.add_definitions_since(ClusterVersion::v6, [](FunctionRegistry& additions) {
    additions.add_function("pg_get_partition_constraintdef", {types::oid}, types::text,
                           get_constraint_definition, stable_options);
    additions.add_function(
        "pg_partition_root", {regclass}, regclass,
        [](const FunctionCall& call) {
          const std::vector<Value> oids = list_ancestor_oids(call);
          return oids.empty() ? Value() : oids.back();
        },
        stable_options);
    additions.add_set_returning_function("pg_partition_tree", {regclass},
                                         {{"relid", regclass},
                                          {"parentrelid", regclass},
                                          {"isleaf", types::boolean},
                                          {"level", types::int4}},
                                         list_tree_members, stable_options);
  });
}

}  // namespace quorate::sql
