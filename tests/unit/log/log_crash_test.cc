// Runs random operations with injected I/O errors, process crashes and power losses, and compares
// every recovery with a model of what the interface promises.

#include <algorithm>

#include <gtest/gtest.h>

#include "log_test_support.h"
#include "simulated_file_system.h"

namespace quorate::simulation {
namespace {

// The batches since the last reset, evicted ones included.
struct History {
  LogPosition base_position;
  std::vector<Batch> batches;
  std::size_t durable_count = 0;

  [[nodiscard]] LogPosition get_position(std::size_t batch_count) const {
    return batch_count == 0 ? base_position : batches[batch_count - 1].get_last_position();
  }
  [[nodiscard]] std::optional<std::size_t> find_count(LogPosition position) const {
    for (std::size_t count = 0; count <= batches.size(); ++count) {
      if (get_position(count) == position) {
        return count;
      }
    }
    return std::nullopt;
  }
};

class CrashScenario {
 public:
  explicit CrashScenario(std::uint64_t seed)
      : random_(seed),
        file_system_(seed + 1),
        options_{.segment_size = random_.draw_between(100, 12000),
                 .preallocation_size = random_.draw_percent(20) ? 0 : random_.draw_below(4000)} {}

  void defer_syncs() { file_system_.defer_syncs(); }

  // Returns the first violated expectation, or an empty string.
  std::string run() {
    for (int round = 0; round < 12 && violation_.empty(); ++round) {
      if (random_.draw_percent(15)) {
        file_system_.set_capacity(file_system_.get_used_bytes() + random_.draw_below(3000));
      } else {
        file_system_.fail_after(random_.draw_below(random_.draw_percent(30) ? 25 : 150));
      }
      if (auto log = Log::open(file_system_, options_); log.ok()) {
        check_recovery(**log);
        for (int step = 0; step < 60 && violation_.empty() && run_operation(**log); ++step) {
          check_contents(**log, history_.batches.size());
        }
      }
      file_system_.clear_failure();
      file_system_.set_capacity(std::uint64_t{1} << 30U);
      if (random_.draw_percent(70)) {
        file_system_.lose_power();
      }
    }
    return violation_;
  }

 private:
  void expect(bool condition, std::string_view description) {
    if (!condition && violation_.empty()) {
      violation_ = description;
    }
  }

  void check_recovery(const Log& log) {
    const LogRecovery& recovery = log.get_recovery();
    expect(recovery.metadata == metadata_ || recovery.metadata == pending_metadata_, "metadata");
    if (const auto unchanged = std::exchange(unchanged_history_, std::nullopt)) {
      if (log.get_state().last_position == unchanged->get_position(unchanged->batches.size())) {
        history_ = *unchanged;
      } else {
        expect(recovery.metadata == pending_metadata_, "entries changed before the metadata");
      }
    }
    metadata_ = pending_metadata_ = recovery.metadata;
    expect(recovery.condition == (metadata_.empty() ? LogCondition::empty : LogCondition::intact),
           "condition: " + recovery.description);
    const LogState state = log.get_state();
    if (pending_reset_ == state.last_position) {
      history_ = {*pending_reset_};
    }
    pending_reset_.reset();
    const std::optional<std::size_t> count = history_.find_count(state.last_position);
    expect(count && *count >= history_.durable_count, "synced batches are lost");
    if (violation_.empty()) {
      history_.batches.resize(*count);
      history_.durable_count = *count;
      check_contents(log, *count);
    }
  }

  void check_contents(const Log& log, std::size_t batch_count) {
    const LogState state = log.get_state();
    const std::optional<std::size_t> evicted_count = history_.find_count(state.base_position);
    const auto batches = read_all_batches(log, random_.draw_below(3000));
    expect(state.last_position == history_.get_position(batch_count), "last_position");
    expect(evicted_count && batches.ok() && *evicted_count + batches->size() == batch_count,
           "retained range: " + batches.status().ToString());
    if (!violation_.empty()) {
      return;
    }
    std::vector<LogPosition> epoch_starts;
    for (std::size_t index = 0; index < batch_count; ++index) {
      const Batch& batch = history_.batches[index];
      const BatchHeader& header = batch.get_header();
      if (index < *evicted_count) {
        continue;
      }
      expect(
          (*batches)[index - *evicted_count].get_bytes().get_view() == batch.get_bytes().get_view(),
          "batch contents");
      if (epoch_starts.empty() || epoch_starts.back().epoch != header.epoch) {
        epoch_starts.push_back({header.epoch, header.first_sequence_number});
      }
    }
    expect(state.epoch_starts == epoch_starts, "epoch_starts");
  }

  // Returns false after an I/O error.
  bool run_operation(Log& log) {
    const std::uint64_t choice = random_.draw_below(100);
    if (choice < 78) {
      return write_change(log);
    }
    if (choice < 90) {
      const LogPosition base_position = log.get_base_position();
      const SequenceNumber first_required =
          history_.get_position(random_.draw_below(history_.durable_count + 1)).sequence_number + 1;
      const bool is_evicted = log.evict(random_.draw_below(10000), first_required).ok();
      expect(log.get_base_position() == base_position ||
                 log.get_base_position().sequence_number < first_required,
             "required entries are evicted");
      return is_evicted;
    }
    if (choice < 98) {
      draw_pending_metadata();
      const bool is_written = log.write_metadata(pending_metadata_).ok();
      metadata_ = is_written ? pending_metadata_ : metadata_;
      return is_written;
    }
    pending_reset_ = {Epoch{++epoch_}, SequenceNumber{random_.draw_below(200)}};
    if (!log.reset(*pending_reset_).ok()) {
      return false;
    }
    history_ = {*std::exchange(pending_reset_, std::nullopt)};
    return true;
  }

  void draw_pending_metadata() {
    pending_metadata_ = fmt::format("{:{}}", random_.draw_bits(), random_.draw_between(1, 1500));
  }

  void draw_batches() {
    for (std::uint64_t count = random_.draw_between(1, 4); count > 0; --count) {
      const bool is_view = random_.draw_percent(10);
      epoch_ += is_view ? random_.draw_below(2) : 0;
      // Equal sizes and entry counts let a stale batch line up behind a new one.
      const bool is_uniform = options_.segment_size % 2 == 0;
      history_.batches.push_back(make_batch(
          epoch_, history_.get_position(history_.batches.size()).sequence_number.value + 1,
          is_uniform ? 1 : random_.draw_between(1, 3),
          fmt::format("{:{}}", random_.draw_bits(),
                      is_uniform ? 470 : random_.draw_between(1, 900)),
          is_view ? BatchKind::view : BatchKind::data));
    }
  }

  // Any combination of metadata, a truncation and batches.
  bool write_change(Log& log) {
    LogChange change;
    unchanged_history_ = history_;
    if (!metadata_.empty() && random_.draw_percent(25)) {
      draw_pending_metadata();
      change.metadata = pending_metadata_;
    }
    if (random_.draw_percent(15)) {
      const std::size_t size = history_.batches.size();
      const std::size_t max_count = size - *history_.find_count(log.get_base_position());
      history_.durable_count =
          size -
          std::min(max_count, random_.draw_between(0, random_.draw_percent(50) ? 3 : max_count));
      history_.batches.resize(history_.durable_count);
      change.truncation_sequence_number =
          history_.get_position(history_.durable_count).sequence_number;
    }
    if (random_.draw_percent(80)) {
      // As in the protocol, other entries at the truncated positions have another epoch.
      epoch_ += change.truncation_sequence_number ? 1 : 0;
      draw_batches();
    }
    change.batches = std::span(history_.batches).subspan(history_.durable_count);
    if (!log.write(change).ok()) {
      return false;
    }
    metadata_ = pending_metadata_;
    history_.durable_count = history_.batches.size();
    unchanged_history_.reset();
    return true;
  }

  Random random_;
  SimulatedFileSystem file_system_;
  LogOptions options_;
  History history_;
  // As it was before a write that failed.
  std::optional<History> unchanged_history_;
  std::uint64_t epoch_ = 1;
  std::string metadata_;
  std::string pending_metadata_;
  std::optional<LogPosition> pending_reset_;
  std::string violation_;
};

TEST(LogCrashTest, RecoversEverythingSynced) {
  for (std::uint64_t seed = 0; seed < 3000; ++seed) {
    const std::string context = fmt::format("seed={}", seed);
    set_assertion_context(context);
    ASSERT_EQ(CrashScenario(seed).run(), "") << context;
  }
  set_assertion_context("");
}

TEST(LogCrashTest, ModelDetectsDeferredSyncs) {
  CrashScenario scenario(1);
  scenario.defer_syncs();
  EXPECT_NE(scenario.run(), "");
}

}  // namespace
}  // namespace quorate::simulation
