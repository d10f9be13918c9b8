#include "transactions.h"

#include "model.h"
#include "transaction/commit/replay_request.h"
#include "transaction/replay/parked_replays.h"

namespace quorate::simulation {
namespace {

struct ObservedRow {
  // Zero for an absent row.
  std::uint64_t writer = 0;
  WallTime expiry = no_expiry;
};

ObservedRow read_row(const std::string& key, const Snapshot& snapshot, const OrderedTail* tail,
                     WallTime expiry_clock) {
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
  return value.empty() || expiry <= expiry_clock
             ? ObservedRow{}
             : ObservedRow{decode<RowValue>(value).transaction_id, expiry};
}

struct RequestRun {
  const Storage& storage;
  Executor& executor;
  ParkedReplays& parked_replays;
  std::shared_ptr<OrderingService> service;
  ForwardedRequest request;
  int remaining_attempt_count = 3;
  ParkedReplays::SharedTurn turn;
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
  auto request = ReplayRequest::from_bytes(run.request.payload.get_view());
  const auto plan = decode<ReplayPlan>(request.commands);
  // A request that depends on no snapshot would commit again if it were accepted twice.
  if (plan.commands.size() == plan.transaction.commands.size()) {
    request.retained.read_set = begin_read_set({tail->last_sequence_number});
  }
  Workspace workspace(snapshot);
  for (const CommandId command : plan.commands) {
    execute_command(plan.transaction, command, workspace, &*tail);
  }
  Executor& executor = run.executor;
  executor.post([run = std::move(run), request,
                 write_set = workspace.make_write_set(tail->last_sequence_number)]() mutable {
    const std::shared_ptr<OrderingService> service = run.service;
    const auto try_park = [&](std::string_view key, LockMode mode) {
      if (run.remaining_attempt_count == 0) {
        return false;
      }
      run.turn = nullptr;
      ParkedReplays& parked_replays = run.parked_replays;
      parked_replays.park_replay(service, key, mode, max_parking_duration,
                                 [run = std::move(run)](ParkedReplays::SharedTurn turn) mutable {
                                   run.turn = std::move(turn);
                                   schedule_run(std::move(run));
                                 });
      return true;
    };
    if (!try_finish_replay(*service, run.request.id, request, write_set, write_set.mutations,
                           try_park)) {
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
  const WallTime expiry_clock = std::max(workspace.snapshot->get_expiry_clock(),
                                         tail != nullptr ? tail->expiry_clock : WallTime{});
  RowValue value{.transaction_id = plan.transaction_id,
                 .padding = std::string(plan.padding_size, 'p')};
  const auto read_key = [&](std::size_t key_index) {
    const std::string key = format_key(key_index);
    workspace.reads.add({.key = key});
    if (const BufferedWrite* write = workspace.writes.find(key, workspace.writes.get_position())) {
      auto own_value = decode<RowValue>(write->mutation.value);
      value.observed_writers.merge(own_value.observed_writers);
      value.has_missed_own_write |= own_value.has_missed_own_write;
      return;
    }
    const ObservedRow row = read_row(key, *workspace.snapshot, tail, expiry_clock);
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
    workspace.writes.add(
        {MutationKind::put, key, encode(value),
         plan.lifetime == Duration::zero() ? no_expiry : expiry_clock + plan.lifetime});
    workspace.trace.record_access(CommandTrace::AccessKind::write, {.key = key});
  }
}

ForwardedRequestHandler make_forwarded_request_handler(const Storage& storage, Executor& executor) {
  return
      [&storage, &executor, parked_replays = std::make_unique<ParkedReplays>(executor)](
          const std::shared_ptr<OrderingService>& service, std::vector<ForwardedRequest> requests) {
        for (ForwardedRequest& request : requests) {
          schedule_run({storage, executor, *parked_replays, service, std::move(request)});
        }
      };
}

}  // namespace quorate::simulation
