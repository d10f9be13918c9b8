#pragma once

// The removal of temporary objects and their rows.

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "sql/catalog/schema_service.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {

// The names of the temporary schemas of a node's sessions. Thread-safe.
class TemporarySchemaRegistry {
 public:
  // The names start with this number. No other node may get it while a session of this one lives.
  void set_owner_id_source(std::function<std::uint64_t()> get_owner_id);
  // The name is in use while the result lives. It does not create the schema.
  [[nodiscard]] std::shared_ptr<const std::string> reserve_name();
  // Drops this node's schemas whose names are not in use, those from before a restart included.
  // One that fails delays no other. Only one thread calls it. `check_interrupts` may throw.
  void drop_abandoned_schemas(SchemaService& service,
                              const std::function<void()>& check_interrupts);

 private:
  struct Retry {
    MonotonicTime time;
    Duration delay = std::chrono::seconds(1);
  };

  [[nodiscard]] std::vector<Oid> list_abandoned_schemas(const Catalog& catalog);

  std::mutex mutex_;
  std::function<std::uint64_t()> get_owner_id_;
  std::map<std::string, std::weak_ptr<const std::string>> names_;
  // By OID, the abandoned schemas whose removal has failed.
  std::map<Oid, Retry> retries_;
};

// Whether the schema change `statement` names only temporary relations, or none that exists. No
// other session uses those, so a READ COMMITTED block keeps its level.
[[nodiscard]] bool targets_temporary_relations(const StatementContext& context,
                                               const Node& statement);

[[nodiscard]] bool has_commit_actions(const StatementContext& context);
// Performs ON COMMIT for the session's tables, as the last statement of its transaction.
void run_commit_actions(StatementContext& context);

// Drops the session's schema in a transaction of its own. If that fails, the schema is left to
// drop_abandoned_schemas(). Throws only for an interruption.
void try_drop_temporary_schema(StatementContext& context);

// DISCARD TEMP.
void drop_temporary_objects(StatementContext& context);

}  // namespace quorate::sql
