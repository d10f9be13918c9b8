#include <functional>
#include <vector>

#include <gtest/gtest.h>

#include "key_incrementer.h"
#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"
#include "runtime/worker_thread.h"
#include "support/memory_storage.h"
#include "transaction/commit_channel.h"
#include "transaction/interruptible_wait.h"
#include "transaction/limits.h"
#include "transaction/transaction_manager.h"

namespace quorate {
namespace {

struct CanceledError {};

class CanceledClient final : public TransactionClient {
 public:
  [[nodiscard]] bool is_interrupted() const override { return true; }
  [[noreturn]] void throw_interruption() override { throw CanceledError(); }
};

// Delivers the outcomes only when it is destroyed, long after their waiters have gone.
class StalledChannel final : public CommitChannel {
 public:
  ~StalledChannel() override {
    for (OutcomeCallback& callback : callbacks_) {
      callback({.kind = OutcomeKind::committed, .result = std::string(100, 'r')});
    }
  }

  [[nodiscard]] NodeState get_state() const override { return NodeState::synced; }
  [[nodiscard]] bool can_serve_stale_reads() const override { return false; }
  void submit_write_set(WriteSet, OutcomeCallback callback) override {
    submit_barrier({}, std::move(callback));
  }
  void submit_forwarded_request(std::string, OutcomeCallback callback) override {
    submit_barrier({}, std::move(callback));
  }
  void submit_marker(std::string, OutcomeCallback callback) override {
    submit_barrier({}, std::move(callback));
  }
  void submit_barrier(BarrierScope, OutcomeCallback callback) override {
    callbacks_.push_back(std::move(callback));
  }
  [[nodiscard]] std::optional<OrderedTail> read_applied_commits(SequenceNumber,
                                                                SequenceNumber) const override {
    return std::nullopt;
  }
  void set_forwarded_request_handler(ForwardedRequestHandler) override {}

 private:
  std::vector<OutcomeCallback> callbacks_;
};

// The parameter says whether the waits happen in a fiber.
class InterruptionTest : public testing::TestWithParam<bool> {
 protected:
  InterruptionTest() { EXPECT_TRUE(storage->apply({}, {{Epoch{1}, SequenceNumber{1}}}).ok()); }

  static void run_test_body(const std::function<void()>& body) {
    if (!GetParam()) {
      body();
      return;
    }
    OneShotEvent completion;
    WorkerThread thread("test");
    spawn_fiber(thread, [&] {
      body();
      completion.signal();
    });
    completion.wait();
  }

  CanceledClient client;
  std::unique_ptr<Storage> storage = make_memory_storage();
  TransactionManager manager{std::make_unique<StalledChannel>(), *storage};
};

INSTANTIATE_TEST_SUITE_P(ThreadAndFiber, InterruptionTest, testing::Bool());

TEST_P(InterruptionTest, WaitThatCannotCommitIsCanceled) {
  run_test_body([&] {
    EXPECT_THROW(std::ignore = manager.begin({.is_linearizable = true, .client = &client}),
                 CanceledError);
    EXPECT_THROW(manager.begin({.client = &client}).validate_reads(ReadScope::certified),
                 CanceledError);
    Transaction staged = manager.begin({.client = &client});
    staged.put("a", std::string(max_direct_mutations_size, 'v'));
    EXPECT_THROW(staged.commit(), CanceledError);
  });
}

TEST_P(InterruptionTest, OutcomeThatArrivesWithTheInterruptionIsReturned) {
  struct RacingClient final : TransactionClient {
    [[nodiscard]] bool is_interrupted() const override {
      if (callback) {
        std::exchange(callback, nullptr)({.kind = OutcomeKind::committed});
      }
      return true;
    }
    [[noreturn]] void throw_interruption() override { throw CanceledError(); }

    mutable OutcomeCallback callback;
  };
  run_test_body([] {
    RacingClient racing_client;
    const std::optional<Outcome> outcome = wait_for_outcome(
        &racing_client, Duration::zero(),
        [&](OutcomeCallback callback) { racing_client.callback = std::move(callback); });
    EXPECT_EQ(outcome.value_or(Outcome{}).kind, OutcomeKind::committed);
  });
}

TEST_P(InterruptionTest, SubmittedCommitHasAnUnknownOutcome) {
  run_test_body([&] {
    Transaction plain = manager.begin({.client = &client});
    plain.put("a", "1");
    EXPECT_THROW(plain.commit(), CommitOutcomeUnknownError);
    KeyIncrementer incrementer;
    Transaction replayed = manager.begin({.client = &client, .is_replayable = true});
    incrementer.run_command(replayed, "a");
    EXPECT_THROW(replayed.commit({ReplayPolicy::always, &incrementer}), CommitOutcomeUnknownError);
    EXPECT_EQ(manager.get_statistics().forwarded_count, 1);
  });
}

}  // namespace
}  // namespace quorate
