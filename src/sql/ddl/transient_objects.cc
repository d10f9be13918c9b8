#include "sql/ddl/transient_objects.h"

#include "certification/key_interval_set.h"
#include "common/codec.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/temporary_schema.h"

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
         write.value == encode(StoredDescriptor(make_temporary_schema(oid, name)));
}

}  // namespace

void omit_transient_objects(Transaction& transaction, const StatementContext& context) {
  SchemaSession& session = SchemaSession::from_context(context);
  const std::string header_key = make_descriptor_key(catalog_header_oid);
  if (!transaction.has_written_key(header_key) || session.has_post_commit_tasks()) {
    return;
  }
  Transaction snapshot = transaction.fork_reader(nullptr);
  const CatalogHeader old_header = read_catalog_header(snapshot).value();
  std::vector<KeyInterval> intervals = {
      make_prefix_interval(std::string(1, catalog_key_prefix)),
      make_prefix_interval(name_key_prefix),
      KeyInterval::from_keys(recent_changes_key, recent_changes_key)};
  // Later objects reuse the identifiers in these ranges. That of a sequence is random, and its
  // counter has been committed separately.
  transaction.visit_system_writes([&](const Mutation& write) {
    if (write.kind == MutationKind::discard_range && !write.key.starts_with(sequence_key_prefix)) {
      intervals.push_back({std::string(write.key), std::string(write.value)});
    }
  });
  KeyIntervalSet omitted_keys(std::move(intervals));

  // Any other write may depend on the header, as the end of a load's reservation does.
  bool are_all_transient = true;
  transaction.visit_system_writes([&](const Mutation& write) {
    are_all_transient &= write.key.starts_with(catalog_key_prefix)
                             ? is_transient_descriptor(write, old_header, context)
                             : omitted_keys.contains(write.key) ||
                                   write.key.starts_with(sequence_key_prefix) ||
                                   write.key.starts_with(index_zone_key_prefix);
  });
  if (are_all_transient) {
    transaction.omit_writes(std::move(omitted_keys));
    // The look-ups of a schema change are certified only through the header.
    transaction.certify_key(header_key);
    session.forget_uncommitted_oids();
  }
}

}  // namespace quorate::sql
