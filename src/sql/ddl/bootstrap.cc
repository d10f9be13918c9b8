#include "sql/ddl/bootstrap.h"

#include "common/random.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/scram_verifier.h"
#include "sql/catalog/upgrade_keys.h"

namespace quorate::sql {

bool bootstrap_catalog(Transaction& transaction, std::string_view admin_password) {
  if (read_catalog_header(transaction)) {
    return false;
  }
  write_catalog_header(transaction,
                       CatalogHeader{.version = generate_random_id(), .has_version_5_rules = true});
  transaction.put(repair_position_key, encode_end_of_repair());
  transaction.put(upgrade_prepared_key, {});
  write_descriptor(transaction, make_public_schema(public_schema_oid, default_database_oid));
  write_descriptor(transaction, Role{.oid = administrator_role_oid,
                                     .name = std::string(administrator_role_name),
                                     .is_superuser = true,
                                     .can_login = true,
                                     .can_create_roles = true,
                                     .scram_verifier = make_scram_verifier(admin_password)});
  return true;
}

bool reset_administrator_login(Transaction& transaction, std::string_view admin_password) {
  std::optional<CatalogHeader> header = read_catalog_header(transaction);
  if (!header) {
    return false;
  }
  Catalog catalog;
  load_descriptors(transaction, catalog, list_differing_oids(transaction, catalog));
  Role role = *catalog.find_role(administrator_role_oid);
  role.can_login = true;
  role.scram_verifier = make_scram_verifier(admin_password);
  role.password_expiry.reset();
  header->version = generate_random_id();
  write_catalog_header(transaction, *header);
  write_descriptor(transaction, role);
  return true;
}

}  // namespace quorate::sql
