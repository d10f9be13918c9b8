#include "sql/executor/long_write.h"

#include <algorithm>
#include <chrono>

#include "sql/catalog/temporary_schema.h"
#include "sql/executor/plan_instance.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// A statement is long from either of these on. The first is in rows read sequentially.
constexpr std::uint64_t min_long_work = 4096;
constexpr Duration min_long_duration = std::chrono::milliseconds(100);

// A block's speculative run validates its source, so a long one would run twice. The final run does
// not, and locks the keys of such an INSERT with one request too.
bool prefers_final_run(const PlanBody& body, const StatementContext& context) {
  if (!context.is_in_block || !context.transaction->is_speculating()) {
    return false;
  }
  const auto* modify = body.root->find_details<ModifyNode>();
  return modify != nullptr && modify->command == CommandKind::insert && !modify->conflict_action &&
         !modify->table->partitioning && modify->table->triggers.empty() && !body.calls_routine &&
         std::ranges::none_of(body.common_tables, &CommonTable::is_writing);
}

}  // namespace

WriteTargets find_write_targets(const PlanBody& body) {
  WriteTargets targets;
  for (const RequiredPrivilege& required : body.required_privileges) {
    if (required.privilege != Privilege::select) {
      (is_temporary_schema(*body.catalog, required.relation->schema_oid)
           ? targets.has_temporary_table
           : targets.has_permanent_table) = true;
    }
  }
  return targets;
}

void request_current_source(StatementContext& context) {
  if (!context.is_snapshot_current) {
    context.transaction->request_retry(RetryReason::long_statement);
  }
  context.write_targets.has_current_source |= context.is_snapshot_current;
}

LongWriteScope::LongWriteScope(PlanInstance& instance)
    : instance_(instance), initial_work_(instance.storage_work) {
  StatementContext& context = instance.get_context();
  Transaction& transaction = *context.transaction;
  WriteTargets& targets = context.write_targets;
  targets.has_temporary_table |= instance.write_targets.has_temporary_table;
  targets.has_permanent_table |= instance.write_targets.has_permanent_table;
  if (context.routine_depth != 0 || transaction.is_replay() || transaction.is_direct()) {
    return;
  }
  const bool is_read_committed = SourceReadScope::is_permitted(transaction) && !context.is_in_block;
  if (!is_read_committed && (targets.has_permanent_table || !targets.has_temporary_table) &&
      !prefers_final_run(instance.get_body(), context)) [[likely]] {
    return;
  }
  if (is_read_committed && !transaction.is_read_committed()) {
    start_time_ = SystemClock().get_monotonic_time();
  }
  if (context.is_snapshot_current) {
    targets.has_current_source = true;
    if (start_time_) {
      source_reads_.emplace(transaction);
      instance.has_source_scope = true;
    }
  } else if (const PlanBody& body = instance.get_body(); !body.has_nextval_call) {
    instance.long_write_work = initial_work_ + min_long_work;
  } else if (instance.has_source_scan() &&
             body.root->estimate.get_total_cost() >= static_cast<double>(min_long_work)) {
    // A later retry would leave a gap in the sequence.
    request_current_source(context);
  }
}

LongWriteScope::~LongWriteScope() {
  instance_.long_write_work = UINT64_MAX;
  instance_.has_source_scope = false;
}

void LongWriteScope::finish_scans() {
  StatementContext& context = instance_.get_context();
  Transaction& transaction = *context.transaction;
  if (context.is_in_block && !context.write_targets.has_permanent_table &&
      context.write_targets.has_temporary_table && context.routine_depth == 0 &&
      !transaction.is_read_committed()) [[unlikely]] {
    // So far the block is a report, whose answers may lag like those of a query.
    context.needs_read_validation = false;
  }
  if (!start_time_) [[likely]] {
    return;
  }
  const bool is_long = instance_.storage_work - initial_work_ >= min_long_work ||
                       SystemClock().get_monotonic_time() - *start_time_ >= min_long_duration;
  if (is_long && instance_.has_source_scan() &&
      !transaction.get_statement_effects().contains(Effect::lock_grant)) {
    if (source_reads_) {
      source_reads_->uncertify_reads();
    } else {
      transaction.get_locks().get_implicit_locks().expect_uncertified_rerun();
    }
  }
  source_reads_.reset();
}

}  // namespace quorate::sql
