#include "sql/ddl/slot_publications.h"

#include "sql/catalog/published_tables.h"
#include "sql/catalog/standalone_context.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/feed/replication_slots.h"
#include "sql/table/table_lock.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {
namespace {

// `edit` changes the publications of a copy of the database's descriptor.
void commit_database_edit(SchemaService& service, Oid database_oid, Transaction& transaction,
                          absl::FunctionRef<void(Database&, CatalogEditor&)> edit) {
  StandaloneContext standalone(service, [&] { throw_if_interrupted(transaction.get_client()); });
  standalone.context.transaction = &transaction;
  standalone.session.select_database(database_oid);
  standalone.session.refresh_catalog();
  {
    const StatementFrame frame(transaction, nullptr);
    CatalogEditor editor(standalone.context);
    Database database = editor.get_catalog().get_database();
    edit(database, editor);
    editor.put_descriptor(std::move(database));
    editor.finish();
  }
  transaction.commit();
  standalone.session.finish_commit();
}

void add_publication(Database& database, CatalogEditor& editor, const std::string& slot_name) {
  std::erase_if(database.publications,
                [&](const Publication& other) { return other.slot_name == slot_name; });
  if (database.publications.size() >= max_publication_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a database cannot have more than {} publications and slots of test_decoding",
                    max_publication_count);
  }
  database.publications.push_back({.oid = editor.allocate_oid(),
                                   .has_all_tables = true,
                                   .skips_expiry = true,
                                   .slot_name = slot_name});
  // A transaction that has written a table without log records then cannot commit.
  const Catalog& catalog = editor.get_old_catalog();
  std::vector<Oid> table_oids;
  for (const auto& [oid, table] : catalog.get_relations()) {
    if (is_publishable(catalog, *table)) {
      editor.edit_relation(oid, [](Relation& edited) { ++edited.feed.publication_change_count; });
      table_oids.push_back(oid);
    }
  }
  wait_for_table_writers(*editor.get_context().transaction, catalog, table_oids,
                         WriterExclusionMode::queued);
}

// A slot that is being created has only its lock, and a temporary one ends with it.
bool is_publication_used(SchemaService& service, Transaction& transaction, Oid database_oid,
                         const std::string& slot_name) {
  const std::optional<ReplicationSlot> slot = read_slot(transaction, slot_name);
  return slot && !slot->is_temporary
             ? slot->database_oid == database_oid && slot->plugin == test_decoding_plugin
             : list_slot_users(service.get_transaction_manager(), transaction.get_client())
                   .contains(slot_name);
}

}  // namespace

void create_slot_publication(SchemaService& service, Oid database_oid, const std::string& slot_name,
                             TransactionClient& client) {
  while (true) {
    try {
      Transaction transaction =
          service.get_transaction_manager().begin({.starts_with_write = true, .client = &client});
      // It replaces any earlier one, so that a concurrent drop of that conflicts.
      return commit_database_edit(service, database_oid, transaction,
                                  [&](Database& database, CatalogEditor& editor) {
                                    add_publication(database, editor, slot_name);
                                  });
    } catch (const ConflictError&) {
      throw_if_interrupted(&client);
    }
  }
}

void drop_unused_slot_publications(SchemaService& service, TransactionClient* client) {
  for (bool has_dropped = true; std::exchange(has_dropped, false);) {
    Transaction transaction = service.get_transaction_manager().begin({.client = client});
    const std::shared_ptr<const Catalog> catalog = service.get_catalog(transaction);
    for (const auto& [database_oid, database] : catalog->get_databases()) {
      for (const Publication& publication : database->publications) {
        if (!has_dropped && !publication.slot_name.empty() &&
            !is_publication_used(service, transaction, database_oid, publication.slot_name)) {
          commit_database_edit(service, database_oid, transaction,
                               [&](Database& edited, CatalogEditor&) {
                                 std::erase_if(edited.publications, [&](const Publication& other) {
                                   return other.oid == publication.oid;
                                 });
                               });
          has_dropped = true;
        }
      }
    }
  }
}

}  // namespace quorate::sql
