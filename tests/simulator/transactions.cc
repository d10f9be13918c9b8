#include "transactions.h"

#include "model.h"
#include "transaction/replay/pending_replay.h"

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
  WallTime expiry = snapshot.get_value(key, &value).value().expiry;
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
  // Null before the first execution.
  std::unique_ptr<PendingReplay> replay;
  int remaining_attempt_count = 5;
};

void schedule_run(RequestRun run);

// A request that depends on no snapshot would commit again if it were accepted twice.
SharedBytes remove_unused_snapshot(const SharedBytes& payload, const OrderedTail& tail) {
  auto request = ReplayRequest::from_bytes(payload.get_view());
  const auto plan = decode<ReplayPlan>(request.commands);
  if (plan.commands.size() == plan.transaction.commands.size() &&
      request.conditional_groups.empty()) {
    request.retained.read_set = begin_read_set({tail.last_sequence_number});
  }
  return SharedBytes(encode(request).append(request.lock_claim));
}

void execute_request(RequestRun run) {
  if (run.remaining_attempt_count-- == 0) {
    run.service->decline_submission(run.request.id);
    return;
  }
  const auto snapshot = run.storage.get_snapshot();
  const auto tail = run.service->read_ordered_after(snapshot->get_sequence_number());
  if (!tail) {
    schedule_run(std::move(run));
    return;
  }
  if (!run.replay) {
    run.replay = std::make_unique<PendingReplay>(
        ForwardedRequest{run.request.id, remove_unused_snapshot(run.request.payload, *tail)});
  }
  const auto plan = decode<ReplayPlan>(run.replay->get_request().commands);
  Workspace workspace(snapshot);
  for (std::uint32_t index = 0; index < plan.commands.size(); ++index) {
    if (!std::ranges::binary_search(run.replay->get_retained_indexes(), index)) {
      execute_command(plan.transaction, plan.commands[index], workspace, &*tail);
    }
  }
  Executor& executor = run.executor;
  executor.post([run = std::move(run),
                 write_set = workspace.make_write_set(tail->last_sequence_number)]() mutable {
    if (!run.replay->try_finish_replay(*run.service, write_set, write_set.mutations)) {
      schedule_run(std::move(run));
    }
  });
}

void schedule_run(RequestRun run) {
  Executor& executor = run.executor;
  executor.post([run = std::move(run)]() mutable { execute_request(std::move(run)); });
}

}  // namespace

void execute_command(const TransactionPlan& plan, CommandId command, Workspace& workspace,
                     const OrderedTail* tail) {
  const WallTime timestamp =
      std::max(workspace.snapshot->get_timestamp(), tail != nullptr ? tail->timestamp : WallTime{});
  RowValue value{.transaction_id = plan.transaction_id,
                 .padding = std::string(plan.padding_size, 'p')};
  const auto read_key = [&](std::size_t key_index) {
    const std::string key = format_key(key_index);
    workspace.reads.add_read({.key = key});
    if (const BufferedWrite* write =
            workspace.writes.find_write(key, workspace.writes.get_position())) {
      auto own_value = decode<RowValue>(write->mutation.value);
      value.observed_writers.merge(own_value.observed_writers);
      value.has_missed_own_write |= own_value.has_missed_own_write;
      return;
    }
    const ObservedRow row = read_row(key, *workspace.snapshot, tail, timestamp);
    value.observed_writers[key_index] = row.writer;
    workspace.reads.add_expiry(row.expiry);
    for (const CommandPlan& earlier : std::span(plan.commands).first(command - 1)) {
      value.has_missed_own_write |= std::ranges::count(earlier.written_keys, key_index) > 0;
    }
  };
  const CommandPlan& keys = plan.commands.at(command - 1);
  std::ranges::for_each(keys.read_keys, read_key);
  if (keys.conditional_key && value.observed_writers.begin()->second % 2 == 1) {
    read_key(*keys.conditional_key);
  }
  for (const std::size_t key_index : keys.written_keys) {
    const std::string key = format_key(key_index);
    workspace.writes.add_mutation(
        {MutationKind::put, key, encode(value),
         plan.lifetime == Duration::zero() ? no_expiry : timestamp + plan.lifetime});
    workspace.trace.record_access(CommandTrace::AccessKind::write, {.key = key});
  }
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
