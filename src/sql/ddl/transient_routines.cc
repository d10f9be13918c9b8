#include "sql/ddl/transient_routines.h"

#include "certification/key_interval_set.h"
#include "common/codec.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/temporary_schema.h"
#include "transaction/catalog_merge.h"

namespace quorate::sql {
namespace {

KeyInterval make_prefix_interval(std::string_view prefix) {
  return {std::string(prefix), get_prefix_end(prefix)};
}

// Whether `write` of a descriptor's key leaves nothing that `old_header`'s catalog lacks, except an
// unchanged temporary schema, which the session creates again when it needs one.
bool is_transient_descriptor(const Mutation& write, const CatalogHeader& old_header,
                             const StatementContext& context) {
  const Oid oid = read_descriptor_oid(write.key);
  if (oid < old_header.next_oid) {
    return oid == catalog_header_oid;
  }
  const std::string name(expand_schema_alias(temporary_schema_alias, context.search_path));
  return write.kind == MutationKind::remove ||
         write.value ==
             encode(StoredDescriptor(make_temporary_schema(oid, name, context.database_oid)));
}

}  // namespace

void omit_transient_routines(Transaction& transaction, const StatementContext& context) {
  const std::string header_key = make_descriptor_key(catalog_header_oid);
  // A merger's OIDs are below the committed header's, and its changes abort no other transaction.
  if (!transaction.has_written_key(header_key) || CatalogMerge(transaction).is_enabled() ||
      SchemaSession::from_context(context).has_put_type_or_role) {
    return;
  }
  Transaction snapshot = transaction.fork_reader(nullptr);
  const CatalogHeader old_header = read_catalog_header(snapshot).value();
  bool are_all_transient = true;
  transaction.visit_catalog_writes([&](const Mutation& write) {
    are_all_transient &= is_transient_descriptor(write, old_header, context);
  });
  if (are_all_transient) {
    transaction.omit_writes(
        KeyIntervalSet({make_prefix_interval(std::string(1, catalog_key_prefix)),
                        make_prefix_interval(name_key_prefix),
                        KeyInterval::from_keys(recent_changes_key, recent_changes_key)}));
    // The look-ups of a schema change are certified only through the header.
    transaction.certify_key(header_key);
  }
}

}  // namespace quorate::sql
