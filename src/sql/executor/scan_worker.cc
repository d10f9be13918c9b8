#include "sql/executor/scan_worker.h"

#include "runtime/background_tasks.h"
#include "sql/executor/aggregate_input.h"
#include "sql/executor/unavailable_catalog.h"
#include "sql/types/evaluation_scope.h"

namespace quorate::sql {
namespace {

const UnavailableCatalog unavailable_catalog;

}  // namespace

void copy_all_rows(const PlanNode& node, PlanInstance& instance, Operator& input, RangeRows& rows) {
  while (input.next()) {
    input.complete_row();
    rows.append_slots(node.output_slots, instance.frame);
  }
}

ScanWorker::ScanWorker(const WorkerSetup& setup, const BackgroundTasks& tasks)
    : client_(tasks),
      setup_(setup),
      transaction_(setup.reader.fork_reader(&client_)),
      evaluation_(setup.evaluation),
      context_(setup.context),
      control_{.node = setup.driving_scan},
      instance_(*setup.body, setup.parameters.size(), setup.shared_results),
      root_(&instance_.create_controlled_operator(*setup.root, control_)) {
  if (setup.early_slots) {
    root_->defer_slots(*setup.early_slots);
  }
  evaluation_.catalog = &unavailable_catalog;
  evaluation_.check_interrupts = [&tasks] { tasks.check_cancellation(); };
  evaluation_.check_memory = [this](std::size_t upcoming_size) {
    if (upcoming_size > context_.memory_limit / 4) {
      throw WorkerRefusalError();
    }
  };
  context_.transaction = &transaction_;
  context_.evaluation = &evaluation_;
  instance_.start(setup.parameters, context_);
  std::ranges::copy(setup.slots, instance_.frame.slots);
  if (setup.aggregation) {
    batches_.emplace(*setup.root, *root_, *setup.aggregation, instance_);
  }
  for (std::uint32_t index = 0; index < setup.cached_values.size(); ++index) {
    instance_.get_cached_value(index) = setup.cached_values[index];
  }
}

void ScanWorker::scan_range(KeyRange keys, RangeResult& result) {
  const EvaluationScope scope(evaluation_);
  const std::uint64_t initial_work = instance_.storage_work;
  control_.keys = keys;
  std::optional<RangeRows> rows(std::in_place, result.values, instance_.memory);
  if (batches_) {
    batches_->open(keys);
    aggregate_range(*setup_.aggregation.value().aggregate, instance_, *batches_, *rows);
  } else {
    root_->open();
    setup_.reduce_rows(instance_, *root_, *rows);
  }
  result.row_count = rows->get_row_count();
  const std::size_t used_size = instance_.memory.get_used_byte_count();
  rows.reset();
  result.reads = transaction_.take_reads();
  result.memory_size =
      used_size - instance_.memory.get_used_byte_count() + result.reads.encoded_reads.size();
  result.storage_work = instance_.storage_work - initial_work;
  for (auto& [node, statistics] : instance_.statistics) {
    result.statistics[node] = std::exchange(statistics, {});
  }
}

}  // namespace quorate::sql
