#include "log/log.h"

#include <atomic>
#include <filesystem>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/removed_files.h"
#include "log_test_support.h"
#include "simulated_file_system.h"

namespace quorate::simulation {
namespace {

using testing::HasSubstr;

void append_entries(Log& log, std::uint64_t batch_count, std::size_t payload_size) {
  for (; batch_count > 0; --batch_count) {
    const Batch batch = make_batch(1, log.get_state().last_position.sequence_number.value + 1, 2,
                                   std::string(payload_size, 'x'));
    ASSERT_TRUE(log.append({&batch, 1}).ok());
  }
  ASSERT_TRUE(log.sync().ok());
}

// Four segments of 10, 10, 10 and 5 batches, each of two entries.
class LogTest : public testing::Test {
 protected:
  LogTest() {
    EXPECT_EQ(reopen_log().condition, LogCondition::empty);
    EXPECT_TRUE(log->write_metadata("promise").ok());
    append_entries(*log, 35, 1000);
  }

  const LogRecovery& reopen_log() {
    log = Log::open(file_system, {.segment_size = 10500}).value();
    return log->get_recovery();
  }
  void flip_byte(const std::string& name, std::size_t offset) {
    std::string contents = file_system.copy_contents().at(name);
    contents.at(offset) ^= 1;
    file_system.overwrite_file(name, contents);
  }
  void truncate_file(const std::string& name, std::size_t size) {
    file_system.overwrite_file(name, file_system.copy_contents().at(name).substr(0, size));
  }
  void expect_damage(const std::string& name, std::uint64_t base, std::uint64_t last) {
    EXPECT_EQ(reopen_log().condition, LogCondition::damaged);
    EXPECT_THAT(log->get_recovery().description, HasSubstr(name));
    EXPECT_EQ(log->get_state().base_position.sequence_number.value, base);
    EXPECT_EQ(log->get_state().last_position.sequence_number.value, last);
    EXPECT_TRUE(read_all_batches(*log, 4096).ok());
    file_system.lose_power();
    EXPECT_EQ(reopen_log().condition, LogCondition::damaged);
    ASSERT_TRUE(log->write_metadata("new incarnation").ok());
    EXPECT_EQ(reopen_log().condition, LogCondition::intact);
  }

  SimulatedFileSystem file_system{1};
  std::unique_ptr<Log> log;
};

TEST_F(LogTest, DeferredMetadataIsWrittenByEvictionUnlessItIsSuperseded) {
  log->write_metadata_later("peer records");
  ASSERT_TRUE(log->evict(UINT64_MAX, {}).ok());
  file_system.lose_power();
  EXPECT_EQ(reopen_log().metadata, "peer records");

  log->write_metadata_later("old promise");
  ASSERT_TRUE(log->write_metadata("new promise").ok());
  ASSERT_TRUE(log->evict(UINT64_MAX, {}).ok());
  EXPECT_EQ(reopen_log().metadata, "new promise");
}

TEST_F(LogTest, EarlierContentsOfARecycledSegmentCannotContinueTheLog) {
  const auto get_identity = [&](const char* name) {
    return file_system.open_file(name, OpenMode::existing).value()->get_identity().value();
  };
  const std::uint64_t evicted_identity = get_identity("000000000001.segment");
  log->enable_recycling(1);
  ASSERT_TRUE(log->evict(0, {21}).ok());
  append_entries(*log, 6, 1000);
  const char* name = "000000000005.segment";
  ASSERT_EQ(get_identity(name), evicted_identity);

  std::string contents = file_system.copy_contents().at(name);
  const std::size_t end_offset = contents.find(std::string(1000, 'x')) + 1000;
  contents.insert(end_offset, make_batch(1, 83, 1, "a row's bytes").get_bytes().get_view());
  file_system.overwrite_file(name, contents);
  EXPECT_EQ(reopen_log().condition, LogCondition::intact);
  EXPECT_EQ(log->get_state().last_position.sequence_number.value, 82U);
  EXPECT_EQ(read_all_batches(*log, 4096).value().size(), 31U);
}

TEST_F(LogTest, ReadErrorsAreDistinct) {
  ASSERT_TRUE(log->evict(0, SequenceNumber{30}).ok());
  EXPECT_TRUE(absl::IsNotFound(log->read(SequenceNumber{19}, 1).status()));
  EXPECT_EQ(log->read(SequenceNumber{21}, 1)->size(), 1042U);
  EXPECT_EQ(log->read(SequenceNumber{21}, 3500)->size(), 3 * 1042U);
  EXPECT_TRUE(absl::IsInvalidArgument(log->read(SequenceNumber{22}, 1).status()));
  EXPECT_TRUE(absl::IsOutOfRange(log->read(SequenceNumber{71}, 1).status()));
  flip_byte("000000000002.segment", 2000);
  EXPECT_EQ(log->read(SequenceNumber{21}, 3500)->size(), 1042U);
  const absl::Status status = log->read(SequenceNumber{23}, 3500).status();
  EXPECT_TRUE(absl::IsDataLoss(status));
  EXPECT_THAT(std::string(status.message()), HasSubstr("000000000002.segment"));
  ASSERT_TRUE(file_system.remove_file("000000000003.segment").ok());
  EXPECT_TRUE(absl::IsDataLoss(log->read(SequenceNumber{41}, 1).status()));
}

TEST_F(LogTest, TimestampIsThatOfTheContainingBatch) {
  for (const std::uint64_t first : {71U, 74U}) {
    const Batch batch({.epoch = log->get_state().last_position.epoch,
                       .first_sequence_number = SequenceNumber{first},
                       .entry_count = 3,
                       .timestamp = WallTime(Duration(first))},
                      "payload");
    ASSERT_TRUE(log->append({&batch, 1}).ok());
  }
  for (std::uint64_t entry = 71; entry <= 76; ++entry) {
    EXPECT_EQ(log->read_timestamp(SequenceNumber{entry}).value(),
              WallTime(Duration(entry < 74 ? 71 : 74)));
  }
  EXPECT_TRUE(absl::IsOutOfRange(log->read_timestamp(SequenceNumber{77}).status()));
  EXPECT_TRUE(absl::IsNotFound(log->read_timestamp(SequenceNumber{0}).status()));
}

TEST_F(LogTest, EvictionStopsAtRetentionSize) {
  ASSERT_TRUE(log->evict(20000, SequenceNumber{71}).ok());
  EXPECT_EQ(log->get_base_position().sequence_number.value, 40U);
  EXPECT_LE(log->get_size(), 20000U);
}

TEST(RemovedFilesTest, FreesInStepsAndBoundsTheBacklog) {
  constexpr std::uint64_t mebibyte = std::uint64_t{1} << 20U;
  simulation::SimulatedFileSystem file_system(1);
  RemovedFiles<File> evicted_files(2);
  std::vector<std::shared_ptr<File>> files;
  for (const char* name : {"first", "second", "third"}) {
    files.push_back(file_system.open_file(name, OpenMode::create_if_missing).value());
    ASSERT_TRUE(files.back()->resize(3 * mebibyte).ok());
    ASSERT_TRUE(file_system.remove_file(name).ok() && file_system.sync_directory().ok());
    evicted_files.add_file(files.back());
  }
  EXPECT_EQ(files[0].use_count(), 1);
  evicted_files.shrink_oldest_file();
  EXPECT_EQ(files[1]->get_size().value(), mebibyte);
  evicted_files.shrink_oldest_file();
  EXPECT_EQ(files[1].use_count(), 1);
  EXPECT_EQ(files[2]->get_size().value(), 3 * mebibyte);
}

TEST_F(LogTest, CorruptLastSyncedBatchIsDamage) {
  flip_byte("000000000004.segment", 5500);
  expect_damage("000000000004.segment", 0, 68);
}

TEST_F(LogTest, TruncatedActiveSegmentIsDamage) {
  truncate_file("000000000004.segment", 2000);
  expect_damage("000000000004.segment", 0, 62);
}

TEST_F(LogTest, MissingActiveSegmentIsDamage) {
  ASSERT_TRUE(file_system.remove_file("000000000004.segment").ok());
  expect_damage("000000000004.segment", 0, 60);
}

TEST_F(LogTest, TruncatedClosedSegmentIsDamage) {
  truncate_file("000000000002.segment", 9000);
  expect_damage("000000000002.segment", 40, 70);
}

TEST_F(LogTest, ArchiveKeepsTheEntriesBeforeAGap) {
  truncate_file("000000000002.segment", 5000);
  ASSERT_TRUE(file_system.remove_file("000000000003.segment").ok());
  ASSERT_TRUE(file_system.remove_file("manifest-a").ok());
  for (const AccessMode mode : {AccessMode::read_only, AccessMode::read_write}) {
    const auto contents = file_system.copy_contents();
    log = Log::open(file_system, {.keeps_entries_before_gap = true, .access_mode = mode}).value();
    EXPECT_EQ(log->get_recovery().condition, LogCondition::damaged);
    EXPECT_THAT(log->get_recovery().description, HasSubstr("000000000002.segment"));
    EXPECT_EQ(log->get_state().base_position, LogPosition{});
    EXPECT_EQ(read_all_batches(*log, 4096).value().size(), 14U);
    EXPECT_EQ(file_system.copy_contents() == contents, mode == AccessMode::read_only);
  }
}

TEST_F(LogTest, TruncationIntoCorruptSegmentIsRepairedByReopening) {
  flip_byte("000000000002.segment", 2000);
  EXPECT_TRUE(absl::IsDataLoss(log->truncate_after(SequenceNumber{30})));
  expect_damage("000000000002.segment", 0, 22);
}

TEST_F(LogTest, TruncationBeforeASegmentDoesNotReadItsDamagedHeader) {
  flip_byte("000000000003.segment", 517);
  ASSERT_TRUE(log->truncate_after(SequenceNumber{40}).ok());
  log = Log::open(file_system, {}).value();
  EXPECT_EQ(log->get_recovery().condition, LogCondition::intact);
  EXPECT_EQ(log->get_state().last_position.sequence_number, SequenceNumber{40});
}

TEST_F(LogTest, LossOfBothManifestsKeepsBatches) {
  truncate_file("manifest-a", 0);
  truncate_file("manifest-b", 20);
  expect_damage("manifest-b", 0, 70);
}

TEST_F(LogTest, LossOfOneManifestIsRepaired) {
  for (std::size_t size = 0; size < 60; ++size) {
    truncate_file(size % 2 == 0 ? "manifest-a" : "manifest-b", size);
    ASSERT_EQ(reopen_log().condition, LogCondition::intact);
    ASSERT_EQ(log->get_recovery().metadata, "promise");
  }
}

TEST_F(LogTest, DamageIsReportedAfterCrashDuringRepair) {
  flip_byte("000000000004.segment", 2000);
  for (std::uint64_t operation_count = 0; operation_count < 20; ++operation_count) {
    file_system.fail_after(operation_count);
    Log::open(file_system).IgnoreError();
    file_system.lose_power();
  }
  file_system.clear_failure();
  expect_damage("000000000004.segment", 0, 62);
}

TEST_F(LogTest, FailedSyncFailsLaterWrites) {
  const Batch batch = make_batch(1, 71, 1, "payload");
  ASSERT_TRUE(log->append({&batch, 1}).ok());
  file_system.fail_after(0);
  EXPECT_FALSE(log->sync().ok());
  file_system.clear_failure();
  EXPECT_FALSE(log->sync().ok());
  EXPECT_FALSE(log->write_metadata("later").ok());
}

TEST_F(LogTest, FullDiskIsResourceExhausted) {
  file_system.set_capacity(file_system.get_used_bytes() + 10);
  const Batch batch = make_batch(1, 71, 1, "payload");
  EXPECT_TRUE(absl::IsResourceExhausted(log->append({&batch, 1})));
  EXPECT_EQ(reopen_log().condition, LogCondition::intact);
  EXPECT_TRUE(log->evict(0, SequenceNumber{71}).ok());
  append_entries(*log, 1, 1000);
}

TEST_F(LogTest, OpenReadsOnlyManifestAndActiveSegment) {
  append_entries(*log, 2000, 1000);
  const std::uint64_t read_bytes = file_system.get_read_bytes();
  reopen_log();
  EXPECT_LT(file_system.get_read_bytes() - read_bytes, 20000U);
}

TEST(LogIndexTest, SeekScansBoundedDistance) {
  SimulatedFileSystem file_system(1);
  const LogOptions options{.segment_size = 4 << 20};
  append_entries(*Log::open(file_system, options).value(), 5000, 1000);
  const auto log = Log::open(file_system, options).value();
  ASSERT_TRUE(log->read(SequenceNumber{7001}, 1).ok());
  for (const std::uint64_t sequence_number : {6901, 3001, 9801}) {
    const std::uint64_t read_bytes = file_system.get_read_bytes();
    const auto batch = Batch::parse_prefix(log->read(SequenceNumber{sequence_number}, 1).value());
    EXPECT_EQ(batch->get_header().first_sequence_number.value, sequence_number);
    EXPECT_LT(file_system.get_read_bytes() - read_bytes, 400'000U);
  }
}

class PosixLogTest : public testing::Test {
 protected:
  PosixLogTest() {
    std::string pattern = testing::TempDir() + "quorate-log-XXXXXX";
    directory = ::mkdtemp(pattern.data());
  }
  ~PosixLogTest() override { std::filesystem::remove_all(directory); }

  [[nodiscard]] LogCondition recover_condition(const std::string& name) const {
    const auto file_system = open_posix_file_system(directory / name).value();
    return Log::open(*file_system).value()->get_recovery().condition;
  }

  std::filesystem::path directory;
};

TEST_F(PosixLogTest, EvictionLeavesAHardLinkWhole) {
  constexpr std::uint64_t size = std::uint64_t{8} << 20U;
  const auto file_system = open_posix_file_system(directory / "log").value();
  const auto file = file_system->open_file("segment", OpenMode::create_if_missing).value();
  ASSERT_TRUE(file->resize(size).ok());
  std::filesystem::create_hard_link(directory / "log/segment", directory / "copy");
  ASSERT_TRUE(file_system->remove_file("segment").ok());
  RemovedFiles<File> evicted_files(2);
  evicted_files.add_file(file);
  evicted_files.shrink_oldest_file();
  EXPECT_EQ(std::filesystem::file_size(directory / "copy"), size);

  std::filesystem::remove(directory / "copy");
  evicted_files.add_file(file);
  evicted_files.shrink_oldest_file();
  EXPECT_LT(file->get_size().value(), size);
}

TEST_F(PosixLogTest, DetectsCopyButNotRename) {
  {
    const auto file_system = open_posix_file_system(directory / "parent/original").value();
    EXPECT_TRUE(
        absl::IsFailedPrecondition(open_posix_file_system(directory / "parent/original").status()));
    ASSERT_TRUE(Log::open(*file_system).value()->write_metadata("promise").ok());
  }
  std::filesystem::rename(directory / "parent/original", directory / "renamed");
  EXPECT_EQ(recover_condition("renamed"), LogCondition::intact);
  std::filesystem::copy(directory / "renamed", directory / "copy");
  EXPECT_EQ(recover_condition("copy"), LogCondition::copied);
  EXPECT_EQ(recover_condition("copy"), LogCondition::copied);
}

TEST_F(PosixLogTest, ReadsAndEvictsConcurrentlyWithWriter) {
  const auto file_system = open_posix_file_system(directory).value();
  const auto log = Log::open(*file_system, {.segment_size = 20000}).value();
  std::atomic<std::uint64_t> first_required = 1;
  std::jthread evictor([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      EXPECT_TRUE(log->evict(50000, SequenceNumber{first_required}).ok());
    }
  });
  std::jthread reader([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const absl::Status status = read_all_batches(*log, 5000).status();
      EXPECT_TRUE(status.ok() || absl::IsNotFound(status) || absl::IsAborted(status) ||
                  absl::IsOutOfRange(status))
          << status;
    }
  });
  for (std::uint64_t round = 1; round <= 60; ++round) {
    append_entries(*log, 15, 1000);
    ASSERT_TRUE(log->truncate_after(SequenceNumber{round * 20}).ok());
    first_required = round * 20;
  }
  EXPECT_EQ(log->get_state().last_position.sequence_number.value, 1200U);
}

}  // namespace
}  // namespace quorate::simulation
