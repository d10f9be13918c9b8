// The constraints of domains, which are users' code too.

#include <absl/container/flat_hash_map.h>
#include <boost/smart_ptr/make_local_shared.hpp>

#include "sql/analysis/statement_limits.h"
#include "sql/catalog/domain.h"
#include "sql/routines/resolution_stamp.h"
#include "sql/routines/routine_runtime.h"
#include "sql/table/check_condition.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/user_types.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_cached_domain_count = 256;

struct BoundDomain {
  BoundDomain(Oid oid, StatementContext& context) : stamp(context) {
    const CatalogReadRecorder recorder(context, stamp.reads);
    const Domain* found = context.catalog->find_domain(oid);
    if (found == nullptr) {
      throw_sql_error(SqlState::undefined_object, "type with OID {} does not exist", oid);
    }
    domain = *found;
    for (const Constraint& constraint : domain.constraints) {
      checks.emplace_back(domain.make_value_relation(), constraint, context);
    }
  }

  ResolutionStamp stamp;
  Domain domain;
  // One for each constraint.
  std::vector<CheckCondition> checks;
};

boost::local_shared_ptr<BoundDomain> load_domain(Oid oid, StatementContext& context) {
  static thread_local absl::flat_hash_map<Oid, boost::local_shared_ptr<BoundDomain>> domains;
  if (const auto entry = domains.find(oid);
      entry != domains.end() && entry->second->stamp.try_reuse(context)) {
    return entry->second;
  }
  auto bound = boost::make_local_shared<BoundDomain>(oid, context);
  if (domains.size() == max_cached_domain_count) {
    domains.clear();
  }
  return domains[oid] = std::move(bound);
}

}  // namespace

void RoutineRuntime::check_domain_value(const Value& value, Oid domain_oid) {
  check_stack_space();
  // Checks that cast to other domains can take exponential time for one value.
  context.check_interrupts();
  // The caller may be planning a statement.
  const ScopedAssignment pinned_catalog(context.can_replace_catalog, false);
  const boost::local_shared_ptr<BoundDomain> bound = load_domain(domain_oid, context);
  const Domain& domain = bound->domain;
  const auto throw_violation = [&](SqlError error, const std::string& constraint_name) {
    error.schema_name = context.catalog->get_schema(domain.schema_oid).name;
    error.data_type_name = domain.name;
    error.constraint_name = constraint_name;
    throw SqlError(std::move(error));
  };
  if (domain.is_not_null && value.is_null()) {
    throw_violation({SqlState::not_null_violation,
                     fmt::format("domain {} does not allow null values", domain.name)},
                    "");
  }
  check_domain_constraints(value, domain.base_type, *context.evaluation);
  for (std::size_t index = 0; index < bound->checks.size(); ++index) {
    if (!bound->checks[index].accepts_row({&value, 1}, context)) {
      const std::string& name = domain.constraints[index].name;
      throw_violation(
          {SqlState::check_violation,
           fmt::format("value for domain {} violates check constraint \"{}\"", domain.name, name)},
          name);
    }
  }
}

}  // namespace quorate::sql
