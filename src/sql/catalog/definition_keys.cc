#include "sql/catalog/definition_keys.h"

#include <algorithm>
#include <array>

#include "common/codec.h"

namespace quorate::sql {

std::string make_separate_definition_key(Oid relation_oid) {
  // The keys of names are shorter.
  std::string key(name_key_prefix);
  Encoder(key).write_fixed(relation_oid);
  return key;
}

bool has_separate_definition_key(const Relation& relation,
                                 absl::FunctionRef<const Relation*(Oid)> find_relation) {
  return relation.partitioning ||
         std::ranges::any_of(relation.referencing_table_oids, [&](Oid oid) {
           const Relation* child = find_relation(oid);
           return child != nullptr && child->partitioning;
         });
}

bool has_separate_definition_key(const Catalog& catalog, Oid relation_oid) {
  const Catalog uncertified = Catalog(catalog, nullptr).select_database(0);
  const Relation* relation = uncertified.find_relation(relation_oid);
  return relation != nullptr && has_separate_definition_key(*relation, [&](Oid oid) {
           return uncertified.find_relation(oid);
         });
}

std::string make_definition_key(const Catalog& catalog, Oid relation_oid) {
  return has_separate_definition_key(catalog, relation_oid)
             ? make_separate_definition_key(relation_oid)
             : make_descriptor_key(relation_oid);
}

void report_partition_list_read(const Catalog& catalog, Oid relation_oid) {
  catalog.repeat_reads(std::array{make_descriptor_key(relation_oid)});
}

}  // namespace quorate::sql
