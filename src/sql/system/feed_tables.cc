#include "sql/system/feed_tables.h"

#include "sql/catalog/publication_label.h"
#include "sql/catalog/published_tables.h"
#include "sql/definitions/definition_text.h"
#include "sql/feed/source_connection.h"
#include "sql/feed/subscription_state.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/system/expression_nodes.h"
#include "sql/system/function_arguments.h"
#include "sql/types/log_position.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// An int2vector, or NULL without columns.
Value make_column_numbers(std::span<const ColumnIndex> columns) {
  std::vector<Value> numbers;
  for (const ColumnIndex column : columns) {
    numbers.push_back(Value::from_integer(column + 1));
  }
  return numbers.empty() ? Value() : Value::from_array(std::move(numbers), 0);
}

void scan_publications(SystemScan& scan) {
  for (const Publication& publication : scan.catalog.get_database().publications) {
    if (!publication.slot_name.empty()) {
      continue;
    }
    const auto has_kind = [&](ChangeKind kind) {
      return has_change_kind(publication.change_kinds, kind);
    };
    scan.emit_row({publication.oid, publication.name, publication.access.owner,
                   publication.has_all_tables, has_kind(ChangeKind::insert),
                   has_kind(ChangeKind::update), has_kind(ChangeKind::remove),
                   has_kind(ChangeKind::truncate), publication.publishes_via_root});
  }
}

void scan_publication_labels(SystemScan& scan) {
  for (const Publication& publication : scan.catalog.get_database().publications) {
    if (publication.skips_expiry && publication.slot_name.empty()) {
      scan.set_column("objname", quote_identifier(publication.name));
      scan.set_column("objtype", "publication");
      scan.emit_row(
          {publication.oid, pg_publication_oid, publication_label_provider, skip_expiry_label});
    }
  }
}

void scan_publication_schemas(SystemScan& scan) {
  for (const Publication& publication : scan.catalog.get_database().publications) {
    for (const auto& [schema_oid, oid] : publication.schemas) {
      scan.emit_row({oid, publication.oid, schema_oid});
    }
  }
}

void scan_members(SystemScan& scan, const Relation& table) {
  for (const auto& [publication_oid, member] : table.feed.members) {
    scan.emit_row({member.oid, publication_oid, table.oid,
                   make_node_tree(member.filter, types::boolean),
                   make_column_numbers(member.columns)});
  }
}

void scan_published_table(SystemScan& scan, const Relation& table) {
  for (const TablePublication& entry : list_table_publications(scan.catalog, table)) {
    if (entry.published_table != &table || !entry.publication->slot_name.empty()) {
      continue;
    }
    std::vector<Value> names;
    for (const ColumnIndex column : list_publishable_columns(table)) {
      if (entry.columns.empty() || std::ranges::binary_search(entry.columns, column)) {
        names.push_back(Value::from_string(table.columns[column].name));
      }
    }
    scan.emit_row({entry.publication->name, scan.get_schema_name(table), table.name,
                   Value::from_array(std::move(names)),
                   make_nullable_text(
                       entry.filter != nullptr
                           ? format_expression(table, *entry.filter, types::boolean, scan.context)
                           : "")});
  }
}

void scan_subscriptions(SystemScan& scan) {
  const bool shows_source = is_superuser(scan.catalog, scan.context.role_oid);
  for (const auto& [database_oid, database] : scan.catalog.get_databases()) {
    for (const Subscription& subscription : database->subscriptions) {
      std::vector<Value> names;
      std::ranges::transform(subscription.publication_names, std::back_inserter(names),
                             [](const std::string& name) { return Value::from_string(name); });
      const bool is_skip_pending =
          subscription.skip_lsn >=
          read_subscription_state(*scan.context.transaction, subscription.oid).applied_lsn;
      scan.emit_row(
          {subscription.oid, database_oid,
           make_log_position(is_skip_pending ? subscription.skip_lsn : 0), subscription.name,
           subscription.access.owner, subscription.is_enabled, subscription.is_binary,
           subscription.disables_on_error,
           shows_source ? Value::from_string(remove_passwords(subscription.connection_string))
                        : Value(),
           make_nullable_text(subscription.slot_name), Value::from_array(std::move(names))});
    }
  }
}

void scan_subscribed_tables(SystemScan& scan) {
  for (const Subscription& subscription : scan.catalog.get_database().subscriptions) {
    for (const auto& [oid, lsn] : subscription.tables) {
      if (const Relation* table = scan.catalog.find_relation(oid)) {
        scan.emit_row({subscription.oid, oid,
                       lsn                                                        ? 'r'
                       : table->feed.copying_subscription_oid == subscription.oid ? 'd'
                                                                                  : 'i',
                       lsn > Lsn{0} ? make_log_position(*lsn) : Value()});
      }
    }
  }
}

void scan_subscription_progress(SystemScan& scan) {
  for (const auto& [database_oid, database] : scan.catalog.get_databases()) {
    for (const Subscription& subscription : database->subscriptions) {
      const SubscriptionState state =
          read_subscription_state(*scan.context.transaction, subscription.oid);
      const bool has_progress = state.source_time != 0;
      for (const char* name : {"received_lsn", "latest_end_lsn"}) {
        scan.set_column(name, has_progress ? make_log_position(state.applied_lsn) : Value());
      }
      for (const char* name : {"last_msg_send_time", "latest_end_time"}) {
        scan.set_column(name, has_progress ? Value::from_integer(state.source_time) : Value());
      }
      scan.set_column("last_msg_receipt_time",
                      has_progress ? Value::from_integer(state.apply_time) : Value());
      scan.set_column("apply_error_count", state.apply_error_count);
      scan.set_column("sync_error_count", state.copy_error_count);
      scan.emit_row({subscription.oid, subscription.name});
    }
  }
}

std::unique_ptr<RowGenerator> list_publication_tables(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  const Oid publication_oid = resolve_publication(catalog, call.get_string(0)).oid;
  auto result = std::make_unique<RowList>();
  for (const auto& [oid, table] : catalog.get_relations()) {
    for (const TablePublication& entry : list_table_publications(catalog, *table)) {
      if (entry.publication->oid == publication_oid && entry.published_table->oid == oid) {
        result->rows.push_back(
            {Value::from_integer(oid), make_column_numbers(entry.columns),
             entry.filter != nullptr ? make_node_tree(*entry.filter, types::boolean) : Value()});
      }
    }
  }
  return result;
}

Value get_identity_index(const FunctionCall& call) {
  const Relation* table = get_catalog(call).find_relation(get_oid(call, 0));
  const Index* index = table != nullptr ? find_identity_index(*table) : nullptr;
  return index != nullptr ? Value::from_integer(index->oid) : Value();
}

Value is_relation_publishable(const FunctionCall& call) {
  const Relation* table = get_catalog(call).find_relation(get_oid(call, 0));
  return table != nullptr ? Value::from_bool(is_publishable(get_catalog(call), *table)) : Value();
}

}  // namespace

std::vector<SystemRowSource> list_feed_sources() {
  return {
      {"pg_publication",
       "oid, pubname, pubowner, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, "
       "pubviaroot",
       scan_publications},
      {"pg_publication_namespace", "oid, pnpubid, pnnspid", scan_publication_schemas},
      {"pg_publication_rel", "oid, prpubid, prrelid, prqual, prattrs", nullptr, scan_members},
      {"pg_publication_tables", "pubname, schemaname, tablename, attnames, rowfilter", nullptr,
       scan_published_table},
      {"pg_seclabel", "objoid, classoid, objsubid=0, provider, label", scan_publication_labels},
      {"pg_seclabels", "objoid, classoid, objsubid=0, provider, label", scan_publication_labels},
      {"pg_subscription",
       "oid, subdbid, subskiplsn, subname, subowner, subenabled, subbinary, substream=f, "
       "subtwophasestate=d, subdisableonerr, subconninfo, subslotname, subsynccommit=on, "
       "subpublications",
       scan_subscriptions},
      {"pg_subscription_rel", "srsubid, srrelid, srsubstate, srsublsn", scan_subscribed_tables},
      {"pg_stat_subscription", "subid, subname", scan_subscription_progress},
      {"pg_stat_subscription_stats", "subid, subname", scan_subscription_progress},
  };
}

void register_publication_functions(FunctionRegistry& registry) {
  constexpr FunctionOptions stable{.volatility = Volatility::stable};
  registry.add_set_returning_function(
      "pg_get_publication_tables", {types::text},
      {{"relid", types::oid}, {"attrs", types::int2vector}, {"qual", types::pg_node_tree}},
      list_publication_tables, stable);
  registry.add_function("pg_get_replica_identity_index", {types::regclass}, types::regclass,
                        get_identity_index, stable);
  registry.add_function("pg_relation_is_publishable", {types::regclass}, types::boolean,
                        is_relation_publishable, stable);
}

}  // namespace quorate::sql
