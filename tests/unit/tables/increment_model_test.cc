// Three stores apply one seeded log, and flush and merge at different times. One that is behind
// takes an incremental snapshot from another, and is compared with an ordered map.
// QUORATE_FIRST_SEED and QUORATE_SEED_COUNT select other histories.

#include <algorithm>
#include <array>

#include "storage/background_checksum.h"
#include "storage/tables/increment.h"
#include "store_fixture.h"

namespace quorate::tables {
namespace {

using simulation::SimulatedFileSystem;

struct LogEntry {
  StorageState state;
  // Takes effect before `rows`.
  std::optional<DiscardedRange> discarded_range;
  Rows rows;
  // Of the live rows after this entry, with their current deadlines.
  DataChecksum expected_checksum;
};

struct Node {
  std::unique_ptr<SimulatedFileSystem> disk;
  std::unique_ptr<TableStore> store;
  std::vector<MergeStep*> steps;

  [[nodiscard]] SequenceNumber get_sequence_number() const {
    return store->get_state().position.sequence_number;
  }
};

void copy_file(FileSystem& source, const std::string& name, FileSystem& destination) {
  const auto source_file = source.open_file(name, OpenMode::existing).value();
  const auto file = destination.open_file(name, OpenMode::create_if_missing).value();
  throw_if_error(
      file->write_bytes(0, source_file->read(0, source_file->get_size().value()).value()));
  throw_if_error(file->sync());
}

class IncrementModelTest : public StoreFixture {
 protected:
  void run_history(std::uint64_t seed) {
    random = simulation::Random(seed);
    options.max_file_size = std::uint64_t{8} << (9 + seed % 3);
    options.allows_format_v2 = [](const StorageState&) { return true; };
    model = {};
    log_.clear();
    pause_time_ = no_expiry;
    ttls_.fill(Duration(60));
    std::array<Node, 3> nodes;
    for (Node& node : nodes) {
      node.disk = std::make_unique<SimulatedFileSystem>(seed);
      ASSERT_OK(TableStore::create(*node.disk));
      open_node(node);
    }
    for (int round = 0; round < 12 && !HasFailure(); ++round) {
      std::swap(nodes[0], nodes[random.draw_below(3)]);
      Node& joiner = nodes[0];
      for (auto count = random.draw_below(40); count > 0; --count) {
        append_entry();
        run_operations(nodes[1]);
        run_operations(nodes[2]);
      }
      transfer_increment(nodes[1], joiner);
      if (random.draw_percent(50)) {
        transfer_increment(joiner, nodes[2]);
      }
      for (const Node& node : nodes) {
        compare_node(node);
      }
    }
  }

  std::uint64_t kept_file_count = 0;
  std::uint64_t renumbered_file_count = 0;

 private:
  void open_node(Node& node) const {
    node.steps.clear();
    node.store = TableStore::open(*node.disk, options).value();
    node.store->resize_caches(cache_size);
  }
  static void compare_node(const Node& node, const DataChecksum& expected) {
    ASSERT_EQ(compute_stored_checksum(*node.store->take_snapshot({}), 1, {}).value(), expected);
  }
  void compare_node(const Node& node) const {
    const SequenceNumber sequence_number = node.get_sequence_number();
    compare_node(
        node, sequence_number ? log_[sequence_number.value - 1].expected_checksum : DataChecksum{});
  }

  [[nodiscard]] static std::string make_key(std::size_t table, std::uint64_t index) {
    return fmt::format("{}{:04}", static_cast<char>('a' + table), index);
  }
  // Returns a row of the expiry history, as storage completes it.
  [[nodiscard]] ModelRow make_history_row(std::string_view key, std::string_view value) const {
    Mutation mutation{.key = key, .value = value};
    ExpiryTimeRecorder recorder(pause_time_);
    recorder.append_expiry_time(mutation, model.state.timestamp);
    return {std::string(mutation.value), {model.state.position.sequence_number}};
  }
  [[nodiscard]] WallTime get_expiry_time() const {
    return std::min(model.state.timestamp, pause_time_);
  }
  void remove_expired_rows() {
    std::erase_if(model.rows, [&](const auto& row) {
      return !row.second.version.is_live_at(get_expiry_time());
    });
  }
  // The model converts the deadlines at once, while stores keep the change as a row.
  void change_ttl(std::size_t table, LogEntry& entry) {
    const Duration new_ttl(random.draw_between(5, 400));
    TtlChange change{.old_ttl = std::exchange(ttls_[table], new_ttl), .new_ttl = new_ttl};
    if (random.draw_percent(25)) {
      change.common_deadline = no_expiry;
    }
    const std::string prefix = make_key(table, 0).substr(0, 1);
    const std::string key = make_ttl_change_key(prefix, model.state.position.sequence_number, 0);
    entry.rows[key] = make_history_row(key, encode_ttl_change(change, false));
    for (auto& [row_key, row] : model.rows) {
      if (row_key.starts_with(prefix)) {
        row.version.expiry = change.convert_deadline(row.version.expiry);
      }
    }
  }
  void toggle_pause(LogEntry& entry) {
    const bool is_paused = pause_time_ != no_expiry;
    entry.rows[std::string(expiry_pause_key)] =
        is_paused ? ModelRow{} : make_history_row(expiry_pause_key, "");
    pause_time_ = is_paused ? no_expiry : model.state.timestamp;
  }
  // Writes keys of a narrow or a wide interval, so that extents overlap in part.
  void write_rows(std::size_t table, LogEntry& entry) {
    const std::uint64_t first_index = random.draw_below(key_count);
    const std::uint64_t width = random.draw_percent(70) ? 60 : key_count;
    const std::uint64_t removal_percent = random.draw_percent(20) ? 100 : 10;
    const std::uint64_t expiry_percent = std::array{0, 0, 50, 100}[table];
    for (auto count = random.draw_below(150); count > 0; --count) {
      ModelRow& row =
          entry.rows[make_key(table, (first_index + random.draw_below(width)) % key_count)] = {};
      if (!random.draw_percent(removal_percent)) {
        row.value.assign(random.draw_below(80), static_cast<char>(random.draw_bits()));
        row.version = {model.state.position.sequence_number,
                       random.draw_percent(expiry_percent)
                           ? compute_stored_deadline(model.state.timestamp, ttls_[table])
                           : no_expiry};
      }
    }
  }
  void append_entry() {
    model.state = {{Epoch{1}, {log_.size() + 1}}, model.state.timestamp + Duration(1)};
    remove_expired_rows();
    LogEntry& entry = log_.emplace_back(LogEntry{model.state});
    const std::size_t table = random.draw_below(ttls_.size());
    if (const std::uint64_t choice = random.draw_below(100); choice < 5) {
      const std::uint64_t first_index = random.draw_below(key_count);
      const std::string begin = make_key(table, first_index);
      const std::string end = make_key(table, first_index + 1 + random.draw_below(key_count));
      entry.discarded_range = {begin, end, model.state.position.sequence_number};
      model.rows.erase(model.rows.lower_bound(begin), model.rows.lower_bound(end));
    } else if (choice < 10) {
      change_ttl(2 + table % 2, entry);
    } else if (choice < 12) {
      toggle_pause(entry);
    } else {
      write_rows(table, entry);
    }
    for (const auto& [key, row] : entry.rows) {
      model.rows[key] = row;
    }
    remove_expired_rows();
    for (const auto& [key, row] : model.rows) {
      entry.expected_checksum.add_row({key, row.value, row.version});
    }
  }

  void flush_entries(Node& node, SequenceNumber last_sequence_number) {
    Rows rows;
    DiscardedRanges ranges;
    for (auto index = node.get_sequence_number().value; index < last_sequence_number.value;
         ++index) {
      if (const std::optional<DiscardedRange>& range = log_[index].discarded_range) {
        ranges.add_ranges({*range});
      }
      for (const auto& [key, row] : log_[index].rows) {
        rows[key] = row;
      }
    }
    MapIterator iterator(rows);
    const StorageState& state = log_[last_sequence_number.value - 1].state;
    const absl::Status status =
        node.store->ingest(std::array<RowIterator*, 1>{&iterator}, ranges, state);
    ASSERT_TRUE(status.ok() || absl::IsUnavailable(status)) << status;
    // Lets merges drop the expired rows.
    std::ignore =
        node.store->take_snapshot({ExpiryHistory::load(*node.store->take_snapshot({})).value(),
                                   node.store->get_state().get_expiry_clock()});
  }
  void run_operations(Node& node) {
    if (node.get_sequence_number().value < log_.size() && random.draw_percent(60)) {
      flush_entries(node, {log_.size()});
    }
    if (random.draw_percent(15)) {
      const std::size_t table = random.draw_below(ttls_.size());
      const std::uint64_t index = random.draw_below(key_count);
      Region region{make_key(table, index),
                    make_key(table, index + 1 + random.draw_below(key_count))};
      (random.draw_percent(50) ? region.oldest_run : region.newest_run) =
          1 + random.draw_below(log_.size());
      static_cast<SnapshotSource&>(*node.store).report_garbage(*node.store->get_layout(), region);
      node.store->estimate_expired_shares();
    }
    for (auto count = random.draw_below(4); count > 0; --count) {
      if (MergeStep* step = node.steps.size() < 3 ? node.store->begin_merge_step() : nullptr) {
        node.steps.push_back(step);
      }
      if (!node.steps.empty() && random.draw_percent(80)) {
        MergeStep* step = random.draw_element(node.steps);
        std::erase(node.steps, step);
        ASSERT_OK(node.store->complete_merge_step(*step));
      }
    }
  }

  void transfer_increment(const Node& donor, Node& joiner) {
    const SequenceNumber base = joiner.get_sequence_number();
    const SequenceNumber position = donor.get_sequence_number();
    if (base >= position) {
      return;
    }
    const auto increment = decode<Increment>(
        encode(make_increment(*donor.store->get_layout(), donor.store->get_state(), base)));
    // The joiner may flush further entries during the transfer.
    if (random.draw_percent(25)) {
      flush_entries(joiner, base + 1 + random.draw_below(position - base));
    }
    auto combined = std::make_unique<SimulatedFileSystem>(random.draw_bits());
    const auto link_own_file = [&](const TableFile& file) {
      copy_file(*joiner.disk, format_table_name(file.get_descriptor().number), *combined);
      ++kept_file_count;
    };
    write_combined_store(*joiner.store->get_layout(), increment,
                         {*donor.disk, *combined, link_own_file,
                          [&](const std::string& name) { copy_file(*donor.disk, name, *combined); },
                          [&](std::uint64_t) { ++renumbered_file_count; }});
    combined->lose_power();
    joiner.store.reset();
    joiner.disk = std::move(combined);
    open_node(joiner);
    ASSERT_EQ(joiner.store->get_state(), donor.store->get_state());
    ASSERT_OK(joiner.store->verify_files([](std::uint64_t, std::uint64_t) { return true; }));
    compare_node(joiner);
    // The manifest's later edits must apply to the combined one.
    joiner.store.reset();
    open_node(joiner);
    run_operations(joiner);
    joiner.store.reset();
    open_node(joiner);
  }

  static constexpr std::uint64_t key_count = 600;

  std::vector<LogEntry> log_;
  WallTime pause_time_;
  // By table. Only the last two have rows that expire.
  std::array<Duration, 4> ttls_{};
};

TEST_F(IncrementModelTest, ACombinedStoreHasTheDonorsRows) {
  const std::uint64_t seed_count = run_seeds(40, [this](std::uint64_t seed) { run_history(seed); });
  EXPECT_GT(kept_file_count, 20 * seed_count);
  EXPECT_GT(renumbered_file_count, seed_count);
}

}  // namespace
}  // namespace quorate::tables
