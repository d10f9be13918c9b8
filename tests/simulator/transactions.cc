#include "transactions.h"

#include "model.h"

namespace quorate::simulation {
namespace {

struct ObservedRow {
  // Zero for an absent row.
  std::uint64_t writer = 0;
  WallTime expiry = no_expiry;
};

ObservedRow read_row(const std::string& key, const Snapshot& snapshot, const OrderedTail* tail,
                     WallTime timestamp) {
  std::string value;
  WallTime expiry = snapshot.get(key, &value).value().expiry;
  if (tail != nullptr) {
    for (const OrderedCommit& commit : tail->commits) {
      for (const Mutation& mutation : MutationReader(commit.mutations.get_view())) {
        if (mutation.key == key) {
          value = mutation.value;
          expiry = mutation.expiry;
        }
      }
    }
  }
  return value.empty() || expiry <= timestamp
             ? ObservedRow{}
             : ObservedRow{decode<RowValue>(value).transaction_id, expiry};
}

struct RequestRun {
  const Storage& storage;
  Executor& executor;
  std::shared_ptr<OrderingService> service;
  ForwardedRequest request;
  int remaining_attempt_count = 3;
};

void schedule_run(RequestRun run);

void execute_request(RequestRun run) {
  if (run.remaining_attempt_count-- == 0) {
    run.service->decline(run.request.id);
    return;
  }
  const auto snapshot = run.storage.get_snapshot();
  const auto tail = run.service->read_ordered_after(snapshot->get_sequence_number());
  if (!tail) {
    schedule_run(std::move(run));
    return;
  }
  ExecutedTransaction executed =
      execute_transaction(decode<TransactionPlan>(run.request.payload), *snapshot, &*tail);
  Executor& executor = run.executor;
  executor.post([run = std::move(run), executed = std::move(executed)]() mutable {
    const auto verdict =
        run.service->try_order(run.request.id, executed.write_set, executed.value, {});
    if (verdict && verdict->kind != VerdictKind::commit) {
      schedule_run(std::move(run));
    }
  });
}

void schedule_run(RequestRun run) {
  Executor& executor = run.executor;
  executor.post([run = std::move(run)]() mutable { execute_request(std::move(run)); });
}

}  // namespace

ExecutedTransaction execute_transaction(const TransactionPlan& plan, const Snapshot& snapshot,
                                        const OrderedTail* tail) {
  ExecutedTransaction executed;
  WriteSet& write_set = executed.write_set;
  const WallTime timestamp =
      std::max(snapshot.get_timestamp(), tail != nullptr ? tail->timestamp : WallTime{});
  RowValue value{plan.transaction_id, {}, std::string(plan.padding_size, 'p')};
  std::string reads;
  for (const std::size_t key_index : plan.read_keys) {
    const std::string key = format_key(key_index);
    const ObservedRow row = read_row(key, snapshot, tail, timestamp);
    value.observed_writers[key_index] = row.writer;
    executed.earliest_expiry = std::min(executed.earliest_expiry, row.expiry);
    append_read(reads, {ReadKind::key, key});
  }
  write_set.read_set =
      begin_read_set({tail != nullptr ? tail->last_sequence_number : snapshot.get_sequence_number(),
                      executed.earliest_expiry}) +
      reads;
  executed.value = encode(value);
  for (const std::size_t key_index : plan.written_keys) {
    append_mutation(write_set.mutations,
                    {MutationKind::put, format_key(key_index), executed.value,
                     plan.lifetime == Duration::zero() ? no_expiry : timestamp + plan.lifetime});
  }
  return executed;
}

ForwardedRequestHandler make_forwarded_request_handler(const Storage& storage, Executor& executor) {
  return [&storage, &executor](const std::shared_ptr<OrderingService>& service,
                               std::vector<ForwardedRequest> requests) {
    for (ForwardedRequest& request : requests) {
      schedule_run({storage, executor, service, std::move(request)});
    }
  };
}

}  // namespace quorate::simulation
