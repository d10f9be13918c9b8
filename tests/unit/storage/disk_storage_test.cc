#include "storage/disk_storage.h"

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <map>
#include <random>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/uio.h>
#include <unistd.h>

#include "common/file_descriptor.h"
#include "storage/nonblocking_scope.h"
#include "storage/staging_directory.h"
#include "storage/tables/table_engine.h"
#include "support/memory_storage.h"
#include "support/wait_until.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t prefix_size = 3;

#define ASSERT_OK(expression) ASSERT_EQ((expression), absl::OkStatus())

std::vector<std::string> read_rows(const Snapshot& snapshot, KeyRange range,
                                   ScanDirection direction) {
  std::vector<std::string> rows;
  const auto iterator = snapshot.scan(range, direction);
  while (const StoredRow* row = iterator->read_next()) {
    rows.push_back(encode(row->key, row->value, row->version.sequence_number, row->version.expiry));
  }
  EXPECT_EQ(iterator->get_status(), absl::OkStatus());
  return rows;
}

// The in-memory storage is the model. The tiny budget makes tables fill, flush and spill often.
class WarningObserver {
 public:
  WarningObserver() {
    sink_->set_level(spdlog::level::warn);
    spdlog::default_logger()->sinks().push_back(sink_);
  }
  ~WarningObserver() { spdlog::default_logger()->sinks().pop_back(); }

  [[nodiscard]] std::string wait_for_warning() const {
    const bool has_warning = wait_until([&] { return !sink_->last_formatted().empty(); });
    return has_warning ? sink_->last_formatted()[0] : "no warning was logged";
  }

 private:
  std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt> sink_ =
      std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1);
};

class DiskStorageTest : public testing::Test {
 protected:
  DiskStorageTest() { storage = open_storage("node"); }
  ~DiskStorageTest() override {
    storage.reset();
    fs::remove_all(root);
  }

  [[nodiscard]] DiskStorageOptions make_options(const char* name) const {
    return {.directory = root / name,
            .memory_budget = std::size_t{2} << 20U,
            .reclamation_interval = std::chrono::milliseconds(20),
            .key_prefix_rule = {"test", [](std::string_view key) -> std::size_t {
                                  return key.size() < prefix_size ? 0 : prefix_size;
                                }}};
  }
  [[nodiscard]] std::unique_ptr<Storage> open_storage(const char* name) const {
    return open_disk_storage(make_options(name)).value();
  }

  // Covers keys that are shorter and longer than a tree slot, and prefixes of one another.
  std::string make_key() {
    std::string key(std::array{0U, 1U, 12U, 20U}[random() % 4], 'p');
    for (auto count = 1 + random() % 5; count > 0; --count) {
      key.push_back(std::array{'\0', 'a', 'p', '\xFE'}[random() % 4]);
    }
    return key;
  }
  std::string make_random_mutations() {
    std::map<std::string, std::string> values;
    for (auto count = random() % 6; count > 0; --count) {
      values[make_key()] = std::string(random() % 200, static_cast<char>(random()));
    }
    std::string mutations;
    for (const auto& [key, value] : values) {
      const auto choice = random() % 4;
      append_mutation(mutations,
                      {choice == 0 ? MutationKind::remove : MutationKind::put, key,
                       choice == 0 ? std::string_view() : value,
                       choice == 1 ? state.timestamp + Duration(random() % 300) : no_expiry});
    }
    if (const std::string begin = make_key(); random() % 200 == 0) {
      append_mutation(mutations, {MutationKind::discard_range, begin, begin + "\xFF"});
    }
    return mutations;
  }
  void apply(const std::vector<std::string>& transactions) {
    std::vector<CommittedMutations> commits;
    for (const std::string& mutations : transactions) {
      state.position = {Epoch{1}, state.position.sequence_number + 1};
      commits.push_back({state.position.sequence_number, mutations});
    }
    state.timestamp += Duration(1);
    state.metadata = fmt::format("metadata {}", state.position);
    ASSERT_OK(storage->apply(commits, state));
    ASSERT_OK(model->apply(commits, state));
  }
  // Applies the fragments of one commit between other commits, and then that commit.
  void apply_random_staged_commit() {
    std::map<std::string, std::string> mutations_by_key;
    StagedMutationsBuilder builder(
        random(), no_expiry,
        {.block_size = 400, .min_block_size_per_key_byte = 2, .max_fragment_size = 300});
    for (auto count = random() % 400; count > 0; --count) {
      const std::string mutations = make_random_mutations();
      for (const Mutation& mutation : MutationReader(mutations)) {
        if (mutation.kind == MutationKind::discard_range) {
          builder.add_mutation(mutation);
        } else {
          append_mutation(mutations_by_key[std::string(mutation.key)] = {}, mutation);
        }
      }
    }
    std::string mutations;
    for (const auto& [key, mutation] : mutations_by_key) {
      builder.add_mutation(*MutationReader(mutation).begin());
      mutations += mutation;
    }
    builder.finish_block();
    while (builder.get_pending_size() > 0) {
      apply({builder.take_fragments(2000), make_random_mutations()});
    }
    mutations += builder.get_staged_mutations().encode_all_discards();
    state.position.sequence_number = state.position.sequence_number + 1;
    ASSERT_OK(storage->apply_staged_mutations(builder.get_staged_mutations(), state));
    ASSERT_OK(model->apply({{{state.position.sequence_number, mutations}}}, state));
  }
  void apply_random_batches(int batch_count) {
    for (; batch_count > 0; --batch_count) {
      std::vector<std::string> transactions(random() % 20);
      std::ranges::generate(transactions, [this] { return make_random_mutations(); });
      apply(transactions);
    }
  }
  static void expect_equal_rows(const Snapshot& actual, const Snapshot& expected,
                                std::string_view key) {
    std::string actual_value;
    std::string expected_value;
    const RowVersion version = expected.get(key, &expected_value).value();
    ASSERT_EQ(actual.get(key, &actual_value).value(), version);
    ASSERT_TRUE(!version.is_present() || actual_value == expected_value);
  }
  void expect_equal_snapshots(const Snapshot& actual, const Snapshot& expected) {
    ASSERT_EQ(actual.get_sequence_number(), expected.get_sequence_number());
    ASSERT_EQ(compute_checksum(actual).value(), compute_checksum(expected).value());
    for (int count = 0; count < 10; ++count) {
      const std::string key = make_key();
      expect_equal_rows(actual, expected, key);
      const std::string end = make_key();
      const auto direction = count % 2 == 0 ? ScanDirection::forward : ScanDirection::reverse;
      ASSERT_EQ(read_rows(actual, {key, end}, direction),
                read_rows(expected, {key, end}, direction));
      const std::string extension = key + "b";
      ASSERT_EQ(read_rows(actual, {key, extension}, direction),
                read_rows(expected, {key, extension}, direction));
    }
  }
  static void stage_until(const Checkpoint& checkpoint, Storage& joiner, std::uint64_t end) {
    std::uint64_t offset = joiner.begin_staging(checkpoint.get_manifest()).value();
    while (offset < end) {
      const std::string chunk = checkpoint.read_chunk(offset, 5000).value();
      ASSERT_OK(joiner.stage_chunk(offset, chunk));
      offset += chunk.size();
    }
  }
  // The mount of 64 MiB is private to one thread and those that it starts.
  void run_with_small_disk(const auto& test) {
    std::jthread([&] {
      fs::create_directory(root / "small");
      if (unshare(CLONE_NEWNS) != 0 || mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) != 0 ||
          mount("none", (root / "small").c_str(), "tmpfs", 0, "size=64m") != 0) {
        const char* ci_value = std::getenv("CI");  // NOLINT(concurrency-mt-unsafe)
        ASSERT_STRNE(ci_value, "true") << "CI must run this test, which needs root";
        GTEST_SKIP() << "mounting a file system needs root";
      }
      test(root / "small");
      storage.reset();
    }).join();
  }
  void wait_until_disk_usage_is_below(std::uint64_t byte_count) {
    ASSERT_OK(storage->flush());
    ASSERT_TRUE(wait_until([&] { return storage->get_statistics().disk_byte_count < byte_count; }));
  }
  void drop_page_cache() const {
    for (const fs::directory_entry& entry : fs::directory_iterator(root / "node/database-1")) {
      if (const int descriptor = open(entry.path().c_str(), O_RDONLY); descriptor >= 0) {
        posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
        close(descriptor);
      }
    }
  }
  void load_rows(WallTime expiry) {
    for (int index = 0; index < 20'000; ++index) {
      std::string mutations;
      append_mutation(mutations,
                      {MutationKind::put, fmt::format("a{:06}", index),
                       fmt::format("{:x}{:x}{:x}", random(), random(), random()), expiry});
      apply({mutations});
    }
    ASSERT_OK(storage->flush());
    ASSERT_GT(storage->get_statistics().disk_byte_count, 500'000U);
  }

  const fs::path root = fs::path(testing::TempDir()) / fmt::format("storage-test-{}", getpid());
  std::mt19937_64 random{1};
  StorageState state;
  std::unique_ptr<Storage> storage;
  std::unique_ptr<MemoryStorage> model = make_memory_storage();
};

TEST_F(DiskStorageTest, OldAndNewSnapshotsMatchTheModel) {
  std::vector<std::pair<std::shared_ptr<const Snapshot>, std::shared_ptr<const Snapshot>>> retained;
  for (int round = 0; round < 100; ++round) {
    apply_random_batches(15);
    if (round % 10 == 0) {
      storage->request_flush();
    }
    retained.emplace_back(storage->get_snapshot(), model->get_snapshot());
    ASSERT_EQ(retained.back().first->get_catalog_version(),
              retained.back().second->get_catalog_version());
    for (const std::size_t index : {retained.size() - 1, random() % retained.size()}) {
      ASSERT_NO_FATAL_FAILURE(
          expect_equal_snapshots(*retained[index].first, *retained[index].second));
    }
  }
  ASSERT_OK(storage->flush());
  EXPECT_LT(storage->get_statistics().memory_byte_count, make_options("").memory_budget);
}

TEST_F(DiskStorageTest, StagedCommitsMatchTheModelBeforeAndAfterTheirFlush) {
  for (int round = 0; round < 30; ++round) {
    apply_random_batches(3);
    apply_random_staged_commit();
    const auto snapshot = storage->get_snapshot();
    const auto expected = model->get_snapshot();
    if (expected->get_catalog_version() == state.position.sequence_number) {
      EXPECT_EQ(snapshot->get_catalog_version(), state.position.sequence_number);
    }
    apply_random_batches(3);
    expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
    if (round % 3 == 0) {
      ASSERT_OK(storage->flush());
    }
    expect_equal_snapshots(*snapshot, *expected);
    for (int count = 0; count < 100; ++count) {
      expect_equal_rows(*snapshot, *expected, make_key());
      expect_equal_rows(*storage->get_snapshot(), *model->get_snapshot(), make_key());
    }
  }
  ASSERT_OK(storage->flush());
  storage.reset();
  storage = open_storage("node");
  expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
}

TEST_F(DiskStorageTest, NonblockingScansResumeAfterLongSkips) {
  const auto write_rows = [&](int begin, int end, MutationKind kind, WallTime expiry) {
    std::string mutations;
    for (int index = begin; index < end; ++index) {
      append_mutation(mutations, {kind, fmt::format("a{:06}", index), {}, expiry});
    }
    apply({mutations});
  };
  for (const ScanDirection direction : {ScanDirection::forward, ScanDirection::reverse}) {
    // A restart forgets the empty ranges, and the budget keeps merges from dropping the rows.
    ASSERT_OK(storage->flush());
    storage.reset();
    storage = open_disk_storage({root / "node", std::size_t{64} << 20U}).value();
    load_rows(no_expiry);
    write_rows(100, 3000, MutationKind::remove, no_expiry);
    write_rows(5000, 8000, MutationKind::put, state.timestamp);
    write_rows(17'000, 19'900, MutationKind::remove, no_expiry);
    const auto snapshot = storage->get_snapshot();
    const auto rows = snapshot->scan({}, direction);
    const auto expected_rows = model->get_snapshot()->scan({}, direction);
    int unavailable_count = 0;
    while (const StoredRow* expected = expected_rows->read_next()) {
      std::optional<NonblockingScope> scope(std::in_place);
      const StoredRow* row = rows->read_next();
      scope.reset();
      if (row == nullptr) {
        ASSERT_TRUE(absl::IsUnavailable(rows->get_status()));
        ++unavailable_count;
        row = rows->read_next();
      }
      ASSERT_NE(row, nullptr);
      ASSERT_EQ(row->key, expected->key);
    }
    EXPECT_EQ(rows->read_next(), nullptr);
    EXPECT_GE(unavailable_count, 3);
  }
}

TEST_F(DiskStorageTest, NonblockingReadsUseTheFileReaderAndCheckItsResults) {
  load_rows(no_expiry);
  DiskStorageOptions options = make_options("node");
  options.page_cache_size = 0;
  // The rows do not fit the row cache, so nothing loads them in the background.
  options.memory_budget = std::size_t{512} << 10U;
  static std::optional<std::int64_t> forced_result;
  static int read_count = 0;
  const FileReader read_files = [](std::span<FileRead> reads) {
    for (FileRead& read : reads) {
      ++read_count;
      read.result = forced_result ? *forced_result
                                  : pread(read.descriptor, read.buffer.data(), read.buffer.size(),
                                          static_cast<off_t>(read.offset));
    }
  };
  // A complete read, a short one, a transient error and a bad sector.
  for (const auto result :
       std::initializer_list<std::optional<std::int64_t>>{{}, 100, -EAGAIN, -EIO}) {
    storage.reset();
    storage = open_disk_storage(options).value();
    const auto snapshot = storage->get_snapshot();
    forced_result = result;
    read_count = 0;
    const NonblockingScope scope(read_files);
    if (result == -EIO) {
      EXPECT_TRUE(absl::IsDataLoss(snapshot->get("a015000", nullptr).status()));
      continue;
    }
    expect_equal_rows(*snapshot, *model->get_snapshot(), "a015000");
    EXPECT_GT(std::exchange(read_count, 0), 0);
    for (const ScanDirection direction : {ScanDirection::forward, ScanDirection::reverse}) {
      EXPECT_EQ(read_rows(*snapshot, {"a0", "a1"}, direction),
                read_rows(*model->get_snapshot(), {"a0", "a1"}, direction));
      EXPECT_GT(std::exchange(read_count, 0), 0);
    }
  }
}

TEST_F(DiskStorageTest, BlockingScanReadsAheadInBothDirections) {
  constexpr int row_count = 16'000;
  for (int index = 0; index < row_count; ++index) {
    std::string mutations;
    append_mutation(mutations,
                    {MutationKind::put, fmt::format("a{:06}", index), std::string(900, 'v')});
    apply({mutations});
  }
  ASSERT_OK(storage->flush());
  const auto count_thread_waits = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
  };
  for (const ScanDirection direction : {ScanDirection::forward, ScanDirection::reverse}) {
    drop_page_cache();
    const auto initial_wait_count = count_thread_waits();
    EXPECT_EQ(read_rows(*storage->get_snapshot(), {}, direction).size(), row_count);
    // Without read-ahead, the thread waits for each block of four rows.
    EXPECT_LT(count_thread_waits() - initial_wait_count, row_count / 12);
  }
}

// Each flush changes one prefix, so the filters of the other files lack it.
TEST_F(DiskStorageTest, PrefixScansSeeRowsRemovalsAndDiscardedRangesOfEveryFile) {
  for (const Mutation& mutation :
       std::initializer_list<Mutation>{{MutationKind::put, "aaa", "1"},
                                       {MutationKind::put, "bbb1", "2"},
                                       {MutationKind::put, "ccc1", "3"},
                                       {MutationKind::put, "aaa2", "4"},
                                       {MutationKind::remove, "bbb1"},
                                       {MutationKind::discard_range, "c", "d"}}) {
    std::string mutations;
    append_mutation(mutations, mutation);
    apply({mutations});
    ASSERT_OK(storage->flush());
    storage.reset();
    storage = open_storage("node");
    for (const KeyRange range : {KeyRange{"aaa", "aaa\xFF"},
                                 {"aaa1", "aaa3"},
                                 {"aaa3", "bbb2"},
                                 {"bbb", "bbb\xFF"},
                                 {"ccc", "ccc\xFF"}}) {
      for (const ScanDirection direction : {ScanDirection::forward, ScanDirection::reverse}) {
        ASSERT_EQ(read_rows(*storage->get_snapshot(), range, direction),
                  read_rows(*model->get_snapshot(), range, direction));
      }
    }
  }
}

TEST_F(DiskStorageTest, RestartRecoversTheFlushedState) {
  apply_random_batches(300);
  ASSERT_OK(storage->flush());
  const StorageState flushed_state = state;
  const auto expected = model->get_snapshot();
  EXPECT_EQ(storage->get_flushed_position(), state.position);
  apply_random_batches(3);
  storage.reset();
  storage = open_storage("node");
  EXPECT_EQ(storage->get_applied_state(), flushed_state);
  expect_equal_snapshots(*storage->get_snapshot(), *expected);
}

// Point reads go through the row cache, which evicts with the small budget and not with the large.
TEST_F(DiskStorageTest, PointReadsMatchTheModelAcrossFlushesAndRestarts) {
  for (const std::size_t memory_budget : {1U << 20U, 64U << 20U, 1U << 20U, 64U << 20U}) {
    ASSERT_OK(storage->flush());
    storage.reset();
    storage = open_disk_storage({root / "node", memory_budget}).value();
    for (int round = 0; round < 30; ++round) {
      const std::pair old_snapshots(storage->get_snapshot(), model->get_snapshot());
      apply_random_batches(10);
      storage->request_flush();
      for (const auto& [actual, expected] :
           {old_snapshots, std::pair(storage->get_snapshot(), model->get_snapshot())}) {
        for (int count = 0; count < 3000; ++count) {
          ASSERT_NO_FATAL_FAILURE(expect_equal_rows(*actual, *expected, make_key()));
        }
      }
    }
  }
}

TEST_F(DiskStorageTest, CachesShrinkWhileTheProcessLacksMemoryAndReadsStayCorrect) {
  std::atomic<std::int64_t> free_byte_count = std::int64_t{1} << 30U;
  storage.reset();
  storage = open_disk_storage({.directory = root / "node",
                               .memory_budget = std::size_t{8} << 20U,
                               .measure_free_memory = [&] { return free_byte_count.load(); }})
                .value();
  load_rows(no_expiry);
  const auto expect_equal_loaded_rows = [&] {
    for (int index = 0; index < 20'010; ++index) {
      expect_equal_rows(*storage->get_snapshot(), *model->get_snapshot(),
                        fmt::format("a{:06}", index));
    }
  };
  expect_equal_loaded_rows();
  // The caches' share is 3.8 MiB, so they keep under 1 MiB.
  ASSERT_EQ(compute_checksum(*storage->get_snapshot()).value().row_count, 20'000U);
  constexpr std::uint64_t threshold = 1'500'000;
  EXPECT_GT(storage->get_statistics().memory_byte_count, threshold);
  free_byte_count = -free_byte_count;
  EXPECT_TRUE(wait_until([&] { return storage->get_statistics().memory_byte_count <= threshold; }));
  expect_equal_loaded_rows();
  storage.reset();
}

TEST_F(DiskStorageTest, RecentTablesShrinkWhileTheFiltersLackMemory) {
  std::atomic<std::int64_t> free_byte_count = 0;
  std::atomic<int> poll_count = 0;
  DiskStorageOptions options = make_options("shrinking");
  options.max_flush_interval = std::chrono::hours(1);
  options.measure_free_memory = [&] { return ++poll_count, free_byte_count.load(); };
  storage = open_disk_storage(options).value();
  // Their filters exceed a quarter of the caches' share.
  std::string mutations;
  for (int index = 0; index < 300'000; ++index) {
    append_mutation(mutations, {MutationKind::put, fmt::format("a{:06}", index)});
  }
  apply({mutations});
  const auto wait_for_polls = [&] {
    const int expected_count = poll_count + 4;
    EXPECT_TRUE(wait_until([&] { return poll_count >= expected_count; }));
  };
  const auto fill_half_of_a_new_table = [&](std::int64_t byte_count) {
    ASSERT_OK(storage->flush());
    free_byte_count = byte_count;
    wait_for_polls();
    apply({{}});
    ASSERT_OK(storage->flush());
    mutations.clear();
    append_mutation(mutations, {MutationKind::put, "b",
                                std::string(MemoryPlan(options).recent_table_size / 2, 'v')});
    apply({mutations});
  };
  fill_half_of_a_new_table(-(std::int64_t{1} << 30U));
  EXPECT_TRUE(wait_until([&] { return storage->get_flushed_position() == state.position; }));
  fill_half_of_a_new_table(std::int64_t{1} << 30U);
  wait_for_polls();
  EXPECT_NE(storage->get_flushed_position(), state.position);
  storage.reset();
}

TEST_F(DiskStorageTest, AppliesACommitLargerThanATable) {
  std::string mutations;
  for (int index = 0; index < 100'000; ++index) {
    append_mutation(mutations,
                    {MutationKind::put, fmt::format("a{:06}", index), std::string(99, 'v')});
  }
  std::string discard;
  append_mutation(discard, {MutationKind::discard_range, "a", "b"});
  apply_random_batches(3);
  apply({discard, mutations});
  apply_random_batches(3);
  ASSERT_OK(storage->flush());
  expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
}

TEST_F(DiskStorageTest, IndexesOfLongKeysWithACommonPrefixFitTheBudget) {
  for (int index = 0; index < 2000; ++index) {
    std::string mutations;
    append_mutation(mutations, {MutationKind::put, fmt::format("{:z>8100}", 10'000 + index)});
    apply({mutations});
  }
  ASSERT_OK(storage->flush());
  expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
  EXPECT_LT(storage->get_statistics().memory_byte_count, make_options("").memory_budget);
}

TEST_F(DiskStorageTest, CheckpointTransferResumesAfterARestartAndKeepsOldSnapshots) {
  apply_random_batches(300);
  const auto checkpoint = storage->create_checkpoint().value();
  const auto expected = model->get_snapshot();
  EXPECT_EQ(checkpoint->get_manifest().state, state);
  apply_random_batches(300);

  const std::uint64_t total_size = checkpoint->get_manifest().get_total_size();
  stage_until(*checkpoint, *open_storage("joiner"), total_size);
  // As after a power loss before the last file's sync.
  const CheckpointFile& last_file = checkpoint->get_manifest().files.back();
  std::fstream(root / "joiner/staging" / last_file.name).write("damage", 6);
  auto joiner = open_storage("joiner");
  EXPECT_EQ(joiner->begin_staging(checkpoint->get_manifest()).value(), total_size - last_file.size);
  EXPECT_FALSE(joiner->stage_chunk(0, "x").ok());
  stage_until(*checkpoint, *joiner, total_size);
  ASSERT_OK(joiner->install_staged_checkpoint());
  joiner.reset();
  joiner = open_storage("joiner");
  EXPECT_EQ(joiner->get_applied_state(), checkpoint->get_manifest().state);

  auto installed = joiner->get_snapshot();
  ASSERT_OK(joiner->discard_all());
  expect_equal_snapshots(*installed, *expected);
  EXPECT_EQ(compute_checksum(*joiner->get_snapshot()).value(), DataChecksum{});
  installed.reset();
  joiner.reset();
  EXPECT_EQ(open_storage("joiner")->get_applied_state(), StorageState{});
}

// The joiner has the donor's first rows in other files, and misses later commits.
class IncrementalCheckpointTest : public DiskStorageTest {
 protected:
  void create_checkpoint(std::string_view joiner_key = "shared") {
    std::string mutations;
    for (int index = 0; index < 5000; ++index) {
      append_mutation(mutations, {MutationKind::put, fmt::format("z{:06}", index),
                                  fmt::format("{:x}{:x}{:x}", random(), random(), random())});
    }
    std::string joiner_mutations;
    append_mutation(joiner_mutations,
                    {MutationKind::put, fmt::format("z000000{}", joiner_key), ""});
    std::string donor_mutations;
    append_mutation(donor_mutations, {MutationKind::put, "z000000shared", ""});
    apply({mutations, donor_mutations});
    ASSERT_OK(joiner->apply({{{{1}, mutations}, {{2}, joiner_mutations}}}, state));
    ASSERT_OK(joiner->flush());
    ASSERT_OK(storage->flush());
    apply_random_batches(10);
    checkpoint = storage->create_incremental_checkpoint({2}).value();
    ASSERT_EQ(checkpoint->get_manifest().get_base_sequence_number(), SequenceNumber{2});
    ASSERT_TRUE(wait_until([&] { return checkpoint->get_checksum().value().has_value(); }));
  }
  absl::Status stage_and_combine() {
    stage_until(*checkpoint, *joiner, checkpoint->get_manifest().get_total_size());
    absl::StatusOr<bool> result;
    EXPECT_TRUE(wait_until([&] {
      result = joiner->combine_staged_checkpoint(checkpoint->get_checksum().value());
      return result.value_or(true);
    }));
    return result.status();
  }
  void restart_joiner() {
    joiner.reset();
    joiner = open_storage("joiner");
  }

  std::unique_ptr<Storage> joiner = open_storage("joiner");
  std::shared_ptr<Checkpoint> checkpoint;
};

TEST_F(IncrementalCheckpointTest, InstallationAfterRestartsOfBothNodesMatchesTheModel) {
  create_checkpoint();
  EXPECT_LT(checkpoint->get_manifest().get_total_size(),
            storage->get_statistics().disk_byte_count / 2);
  EXPECT_EQ(checkpoint->get_checksum().value(), compute_checksum(*model->get_snapshot()).value());
  ASSERT_OK(stage_and_combine());
  ASSERT_OK(checkpoint->store_lease(NodeId{1}));
  std::exchange(checkpoint, nullptr)->keep_for_restart();
  storage.reset();
  storage = open_storage("node");
  checkpoint = storage->take_leased_checkpoints().at(0).checkpoint;
  restart_joiner();
  EXPECT_EQ(joiner->get_applied_state().position.sequence_number, SequenceNumber{2});
  EXPECT_EQ(joiner->begin_staging(checkpoint->get_manifest()).value(),
            checkpoint->get_manifest().get_total_size());

  ASSERT_OK(stage_and_combine());
  ASSERT_OK(joiner->install_staged_checkpoint());
  expect_equal_snapshots(*joiner->get_snapshot(), *model->get_snapshot());
  restart_joiner();
  expect_equal_snapshots(*joiner->get_snapshot(), *model->get_snapshot());
  EXPECT_EQ(std::distance(fs::directory_iterator(root / "joiner"), {}), 1);
}

TEST_F(IncrementalCheckpointTest, OtherRowsAreDetectedAndTheCurrentDataStays) {
  create_checkpoint("stray");
  const DataChecksum expected_checksum = compute_checksum(*joiner->get_snapshot()).value();
  EXPECT_THAT(stage_and_combine().message(), testing::HasSubstr("but the donor's have"));
  EXPECT_TRUE(absl::IsDataLoss(joiner->install_staged_checkpoint()));
  restart_joiner();
  EXPECT_EQ(compute_checksum(*joiner->get_snapshot()).value(), expected_checksum);
}

TEST_F(IncrementalCheckpointTest, DamageInAKeptFileIsDetected) {
  create_checkpoint();
  for (const fs::directory_entry& entry : fs::directory_iterator(root / "joiner/database-1")) {
    if (entry.path().extension() == ".table") {
      std::fstream(entry.path(), std::ios::in | std::ios::out | std::ios::binary) << "damage";
    }
  }
  EXPECT_TRUE(absl::IsDataLoss(stage_and_combine()));
}

TEST_F(IncrementalCheckpointTest, AStorageBeforeTheBaseRefusesIt) {
  create_checkpoint();
  ASSERT_OK(joiner->discard_all());
  EXPECT_TRUE(absl::IsFailedPrecondition(stage_and_combine()));
}

TEST_F(IncrementalCheckpointTest, ItIsFullIfEveryFileIsNewerThanTheBase) {
  create_checkpoint();
  EXPECT_EQ(storage->create_incremental_checkpoint({1})
                .value()
                ->get_manifest()
                .get_base_sequence_number(),
            SequenceNumber{});
}

TEST_F(DiskStorageTest, DirectCompactionsAndCheckpointReadsMatchTheModel) {
  DiskStorageOptions options = make_options("direct");
  options.page_cache_size = 0;
  storage = open_disk_storage(options).value();
  // The rewrite of a file of expired rows is such a compaction.
  std::string mutations;
  for (int index = 0; index < 4000; ++index) {
    append_mutation(mutations,
                    {MutationKind::put, fmt::format("a{:04}", index), std::string(500, 'v'),
                     index % 2 == 0 ? state.timestamp + Duration(5) : no_expiry});
  }
  apply({mutations});
  ASSERT_OK(storage->flush());
  state.timestamp += Duration(5);
  apply({{}});
  wait_until_disk_usage_is_below(1'600'000);
  const auto checkpoint = storage->create_checkpoint().value();
  const auto joiner = open_storage("joiner");
  stage_until(*checkpoint, *joiner, checkpoint->get_manifest().get_total_size());
  ASSERT_OK(joiner->install_staged_checkpoint());
  expect_equal_snapshots(*joiner->get_snapshot(), *model->get_snapshot());
}

TEST_F(DiskStorageTest, CheckpointReleasesWholeFilesOfAPrefix) {
  apply_random_batches(300);
  const auto checkpoint = storage->create_checkpoint().value();
  const CheckpointManifest& manifest = checkpoint->get_manifest();
  const fs::path directory = root / "node/temporary-checkpoint-1";
  const auto joiner = open_storage("joiner");
  std::uint64_t offset = 0;
  for (const CheckpointFile& file : manifest.files) {
    if (file.size == 0) {
      continue;
    }
    checkpoint->release_prefix(offset + file.size - 1);
    EXPECT_TRUE(fs::exists(directory / file.name));
    stage_until(*checkpoint, *joiner, offset + file.size);
    checkpoint->release_prefix(offset + file.size);
    EXPECT_FALSE(fs::exists(directory / file.name));
    EXPECT_TRUE(absl::IsNotFound(checkpoint->read_chunk(offset, 1).status()));
    offset += file.size;
  }
  ASSERT_OK(joiner->install_staged_checkpoint());
  expect_equal_snapshots(*joiner->get_snapshot(), *model->get_snapshot());
  expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
}

TEST_F(DiskStorageTest, OnlyALeasedCheckpointOutlivesARestart) {
  apply_random_batches(300);
  auto checkpoint = storage->create_checkpoint().value();
  const CheckpointManifest manifest = checkpoint->get_manifest();
  const auto joiner = open_storage("joiner");
  stage_until(*checkpoint, *joiner, manifest.files[0].size);
  ASSERT_OK(checkpoint->store_lease({7}));
  checkpoint->release_prefix(manifest.files[0].size);
  std::exchange(checkpoint, nullptr)->keep_for_restart();
  storage->create_checkpoint().value()->keep_for_restart();
  storage.reset();
  storage = open_storage("node");

  std::vector<LeasedCheckpoint> leases = storage->take_leased_checkpoints();
  ASSERT_EQ(leases.size(), 1U);
  EXPECT_EQ(leases[0].recipient, NodeId{7});
  EXPECT_EQ(leases[0].checkpoint->get_released_size(), manifest.files[0].size);
  EXPECT_FALSE(fs::exists(root / "node/temporary-checkpoint-2"));
  ASSERT_OK(storage->create_checkpoint().status());
  stage_until(*leases[0].checkpoint, *joiner, manifest.get_total_size());
  ASSERT_OK(joiner->install_staged_checkpoint());
  leases.clear();
  EXPECT_FALSE(fs::exists(root / "node/temporary-checkpoint-1"));
}

TEST_F(DiskStorageTest, CheckpointStartsWithTheNewestTableFile) {
  // Too few and too small to be merged.
  std::string mutations;
  append_mutation(mutations, {MutationKind::put, "key", "value"});
  for (int file_count = 0; file_count < 3; ++file_count) {
    apply({mutations});
    ASSERT_OK(storage->flush());
  }
  const auto checkpoint = storage->create_checkpoint().value();
  std::vector<std::string> names;
  for (const CheckpointFile& file : checkpoint->get_manifest().files) {
    if (file.name.ends_with(".table")) {
      names.push_back(file.name);
    }
  }
  EXPECT_EQ(names.size(), 3U);
  EXPECT_TRUE(std::ranges::is_sorted(names, std::greater())) << testing::PrintToString(names);
}

TEST_F(DiskStorageTest, FullDiskReleasesACheckpointOnceItRetainsReplacedFiles) {
  DiskStorageOptions options = make_options("full");
  options.reserved_disk_size = std::uint64_t{1} << 60U;
  std::atomic<int> poll_count = 0;
  options.measure_free_memory = [&] { return ++poll_count, std::int64_t{0}; };
  storage = open_disk_storage(options).value();
  apply_random_batches(1);
  const auto checkpoint = storage->create_checkpoint().value();
  const int expected_count = poll_count + 2;
  EXPECT_TRUE(wait_until([&] { return poll_count >= expected_count; }));
  EXPECT_EQ(checkpoint->read_chunk(0, 1).status(), absl::OkStatus());

  std::string discard;
  append_mutation(discard, {MutationKind::discard_range, std::string(1, '\0'), key_space_end});
  apply({discard});
  ASSERT_OK(storage->flush());
  EXPECT_TRUE(wait_until([&] { return !checkpoint->read_chunk(0, 1).ok(); }));
  EXPECT_TRUE(absl::IsNotFound(checkpoint->read_chunk(0, 1).status()));
  EXPECT_TRUE(fs::is_empty(root / "full/temporary-checkpoint-1"));
  expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
  storage.reset();
}

TEST_F(DiskStorageTest, StagingKeepsTheReserveAndTellsWhetherTheCurrentDataIsInTheWay) {
  run_with_small_disk([this](const fs::path& disk) {
    constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;
    storage = open_disk_storage({.directory = disk / "node", .reserved_disk_size = 16 * mebibyte})
                  .value();
    std::string mutations;
    append_mutation(mutations, {MutationKind::put, "key", std::string(8 * mebibyte, 'v')});
    apply({mutations});
    ASSERT_OK(storage->flush());
    const std::uint64_t usable_size = fs::space(disk).available - 16 * mebibyte;
    const auto stage_all = [&](std::uint64_t size) {
      std::uint64_t offset = storage->begin_staging({.files = {{"file", size}}}).value();
      absl::Status status;
      for (; status.ok() && offset < size; offset += mebibyte) {
        status = storage->stage_chunk(offset, std::string(std::min(mebibyte, size - offset), 'x'));
      }
      return status;
    };
    EXPECT_TRUE(absl::IsResourceExhausted(stage_all(usable_size + 4 * mebibyte)));
    EXPECT_GE(fs::space(disk).available, 14 * mebibyte);
    std::ofstream(disk / "filler") << std::string(8 * mebibyte, 'f');
    EXPECT_TRUE(absl::IsFailedPrecondition(stage_all(usable_size + 4 * mebibyte)));
  });
}

TEST_F(DiskStorageTest, DamagedCheckpointIsRejectedAndKeepsTheCurrentData) {
  apply_random_batches(100);
  const auto checkpoint = storage->create_checkpoint().value();
  apply_random_batches(10);
  stage_until(*checkpoint, *storage, checkpoint->get_manifest().get_total_size());
  const auto largest =
      std::ranges::max(checkpoint->get_manifest().files, {}, &CheckpointFile::size);
  std::fstream(root / "node/staging" / largest.name).seekp(1000).write("damage", 6);
  EXPECT_TRUE(absl::IsDataLoss(storage->install_staged_checkpoint()));
  EXPECT_EQ(storage->begin_staging(checkpoint->get_manifest()).value(), 0U);
  expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
}

TEST_F(DiskStorageTest, VerificationDuringStagingReportsDamageInAnyTableFile) {
  const auto old_snapshot = storage->get_snapshot();
  for (int file_count = 0; file_count < 3; ++file_count) {
    apply_random_batches(10);
    ASSERT_OK(storage->flush());
  }
  const auto checkpoint = storage->create_checkpoint().value();
  const CheckpointManifest& manifest = checkpoint->get_manifest();
  const auto io = std::make_shared<BackgroundIo>(make_options("node"));
  const auto engine = make_table_engine(make_options("node"), io);
  StagingDirectory staging(root / "staging", *engine, io->remover, 1);
  const auto stage_with_damage = [&](std::string_view damaged_name) {
    std::uint64_t offset = staging.begin(manifest).value();
    for (const CheckpointFile& file : manifest.files) {
      std::string chunk = file.size == 0 ? "" : checkpoint->read_chunk(offset, file.size).value();
      if (file.name == damaged_name) {
        chunk[10] = static_cast<char>(~chunk[10]);
      }
      EXPECT_EQ(staging.append_chunk(offset, chunk), absl::OkStatus());
      offset += chunk.size();
    }
    return staging.finish().status();
  };
  for (const CheckpointFile& file : manifest.files) {
    if (file.name.ends_with(".table")) {
      EXPECT_TRUE(absl::IsDataLoss(stage_with_damage(file.name))) << file.name;
      EXPECT_EQ(stage_with_damage(""), absl::OkStatus());
    }
  }
}

TEST_F(DiskStorageTest, RejectsAManifestWithAPathAsFileName) {
  EXPECT_TRUE(absl::IsInvalidArgument(storage->begin_staging({.files = {{"a/b", 1}}}).status()));
}

TEST_F(DiskStorageTest, FlushWaitsOutAFullDisk) {
  storage.reset();
  const WarningObserver warnings;
  run_with_small_disk([&](const fs::path& disk) {
    storage = open_disk_storage({disk / "node"}).value();
    std::ofstream(disk / "filler") << std::string(fs::space(disk).available - 1'500'000, 'f');
    std::string mutations;
    for (int index = 0; index < 30'000; ++index) {
      append_mutation(mutations,
                      {MutationKind::put, fmt::format("a{:06}", index), std::string(99, 'v')});
    }
    apply({mutations});
    storage->request_flush();
    EXPECT_THAT(warnings.wait_for_warning(), testing::HasSubstr("No space left on device"));
    EXPECT_EQ(storage->get_flushed_position(), LogPosition{});
    fs::remove(disk / "filler");
    ASSERT_OK(storage->flush());
    expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
  });
}

TEST_F(DiskStorageTest, LaterDiscardLetsAFlushFitAFullDisk) {
  storage.reset();
  const WarningObserver warnings;
  run_with_small_disk([&](const fs::path& disk) {
    storage = open_disk_storage({.directory = disk / "node", .reserved_disk_size = 0}).value();
    std::ofstream(disk / "filler") << std::string(fs::space(disk).available - 1'500'000, 'f');
    const auto apply_mutation = [&](const Mutation& mutation) {
      std::string mutations;
      append_mutation(mutations, mutation);
      apply({mutations});
    };
    // The failed flush caches "a1", whose removal lies in a discarded range.
    apply_mutation({MutationKind::discard_range, "a", "b"});
    apply_mutation({MutationKind::put, "a1", "value"});
    apply_mutation({MutationKind::put, "b", std::string(3'000'000, 'v')});
    apply_mutation({MutationKind::put, "c", "value"});
    storage->request_flush();
    EXPECT_THAT(warnings.wait_for_warning(), testing::HasSubstr("No space left on device"));
    apply_mutation({MutationKind::remove, "a1"});
    apply_random_staged_commit();
    apply_mutation({MutationKind::discard_range, "b", "c"});
    ASSERT_OK(storage->flush());
    EXPECT_FALSE(storage->get_snapshot()->get("a1", nullptr)->is_present());
    expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
    storage.reset();
    storage = open_disk_storage({.directory = disk / "node"}).value();
    expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
  });
}

TEST_F(DiskStorageTest, DamagedBlockFailsReadsAndThenTheNextStart) {
  std::string mutations;
  for (int index = 0; index < 1000; ++index) {
    append_mutation(mutations, {MutationKind::put, fmt::format("a{:06}", index), "value"});
  }
  apply({mutations});
  ASSERT_OK(storage->flush());
  storage.reset();
  for (const fs::directory_entry& entry : fs::directory_iterator(root / "node/database-1")) {
    if (entry.path().extension() == ".table") {
      std::fstream(entry.path()).seekp(6000).write("damage", 6);
    }
  }
  storage = open_storage("node");
  EXPECT_TRUE(absl::IsDataLoss(compute_checksum(*storage->get_snapshot()).status()));
  storage.reset();
  EXPECT_TRUE(absl::IsDataLoss(open_disk_storage(make_options("node")).status()));
}

TEST_F(DiskStorageTest, ReadErrorIsReportedAsDamageAndVerifiedByTheNextStart) {
  std::string mutations;
  for (int index = 0; index < 4000; ++index) {
    std::string value(1000, '\0');
    std::ranges::generate(value, [&] { return static_cast<char>(random()); });
    append_mutation(mutations, {MutationKind::put, fmt::format("a{:06}", index), value});
  }
  apply({mutations});
  ASSERT_OK(storage->flush());
  storage.reset();
  std::atomic<bool> is_reported = false;
  DiskStorageOptions options = make_options("node");
  options.handle_damage = [&] { is_reported = true; };
  storage = open_disk_storage(options).value();
  // Reading an unmapped address gives EIO.
  const FileDescriptor unreadable(open("/proc/self/mem", O_RDONLY));
  absl::Status status;
  while ((status = compute_checksum(*storage->get_snapshot()).status()).ok()) {
    for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
      const int descriptor = std::stoi(entry.path().filename());
      if (std::error_code ignored; fs::read_symlink(entry, ignored).extension() == ".table") {
        dup2(unreadable.get(), descriptor);
      }
    }
  }
  EXPECT_TRUE(absl::IsDataLoss(status)) << status;
  EXPECT_TRUE(is_reported);
  storage.reset();
  EXPECT_TRUE(fs::exists(root / "node/database-1/DAMAGED"));
  storage = open_storage("node");
  EXPECT_FALSE(fs::exists(root / "node/database-1/DAMAGED"));
  expect_equal_snapshots(*storage->get_snapshot(), *model->get_snapshot());
}

TEST_F(DiskStorageTest, MissingFileIsDataLoss) {
  apply_random_batches(1);
  ASSERT_OK(storage->flush());
  storage.reset();
  ASSERT_TRUE(fs::remove(root / "node/database-1/000000001.table"));
  EXPECT_TRUE(absl::IsDataLoss(open_disk_storage(make_options("node")).status()));
}

TEST_F(DiskStorageTest, ExpiredRowsAreReclaimedOnceNoSnapshotSeesThem) {
  const WallTime deadline(std::chrono::hours(1));
  load_rows(deadline);
  auto old_snapshot = storage->get_snapshot();
  state.timestamp = deadline;
  for (int count = 0; count < 20; ++count) {
    apply_random_batches(1);
    ASSERT_OK(storage->flush());
  }
  EXPECT_EQ(compute_checksum(*old_snapshot).value().row_count, 20'000U);
  old_snapshot.reset();
  wait_until_disk_usage_is_below(200'000);
}

TEST_F(DiskStorageTest, EstimatesTheSizeOfFlushedAndUnflushedRanges) {
  load_rows(no_expiry);
  // The next rows must stay unflushed: during their flush, a snapshot counts them twice.
  storage.reset();
  storage = open_disk_storage({.directory = root / "node",
                               .memory_budget = std::size_t{64} << 20U,
                               .max_flush_interval = std::chrono::hours(1)})
                .value();
  for (int index = 0; index < 500; ++index) {
    std::string mutations;
    append_mutation(mutations,
                    {MutationKind::put, fmt::format("b{}", index), std::string(200, 'v')});
    apply({mutations});
  }
  for (const KeyRange range : {KeyRange{"a", "a01"}, {"a", "b"}, {"b", "c"}}) {
    const std::uint64_t expected = model->get_snapshot()->estimate_size(range);
    EXPECT_THAT(storage->get_snapshot()->estimate_size(range),
                testing::AllOf(testing::Gt(expected / 3), testing::Lt(expected * 3)));
  }
}

TEST_F(DiskStorageTest, DiscardedRangeIsReclaimed) {
  load_rows(no_expiry);
  std::string mutations;
  append_mutation(mutations, {MutationKind::discard_range, "a", "b"});
  apply({mutations});
  wait_until_disk_usage_is_below(200'000);
}

// Commit N adds one row with value N, so a snapshot's sequence number determines its rows.
TEST_F(DiskStorageTest, ConcurrentReadersSeeExactlyTheirSnapshot) {
  const auto get_key = [](std::uint64_t number) {
    return fmt::format("{:x}", number * 0x9E3779B97F4A7C15 >> (number % 2 * 8));
  };
  std::atomic<bool> is_done = false;
  const auto read_until_done = [&](ScanDirection direction) {
    while (!is_done) {
      const auto snapshot = storage->get_snapshot();
      const std::uint64_t last = snapshot->get_sequence_number().value;
      for (std::uint64_t number = std::max<std::uint64_t>(last, 200) - 199; number < last + 50;
           ++number) {
        ASSERT_EQ(snapshot->get(get_key(number), nullptr)->is_present(), number <= last);
      }
      if (last < 3000 || last % 16 == 0) {
        ASSERT_EQ(read_rows(*snapshot, {}, direction).size(), last);
      }
    }
  };
  std::jthread forward_reader(read_until_done, ScanDirection::forward);
  std::jthread reverse_reader(read_until_done, ScanDirection::reverse);
  for (std::uint64_t number = 1; number <= 100'000; ++number) {
    std::string mutations;
    append_mutation(mutations, {MutationKind::put, get_key(number), "v"});
    apply({mutations});
  }
  is_done = true;
}

}  // namespace
}  // namespace quorate
