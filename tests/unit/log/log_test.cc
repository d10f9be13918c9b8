#include "log/log.h"

#include <atomic>
#include <filesystem>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/framed_record.h"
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
}

// A header takes two sectors, and a write of one batch of 1,000 bytes takes three.
constexpr std::size_t get_frame_offset(std::size_t batch_index) {
  return 1024 + batch_index * 1536;
}

constexpr const char* active_name = "000000000004.segment";

// Four segments of 10, 10, 10 and 5 batches, each of two entries.
class LogTest : public testing::Test {
 protected:
  LogTest() {
    EXPECT_EQ(reopen_log().condition, LogCondition::empty);
    EXPECT_TRUE(log->write_metadata("promise").ok());
    append_entries(*log, 35, 1000);
  }

  const LogRecovery& reopen_log() {
    log = Log::open(file_system, {.segment_size = get_frame_offset(10) + 512}).value();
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
  ASSERT_TRUE(log->evict(0, {21}).ok());
  // The file's earlier batches have exactly the positions that would follow.
  ASSERT_TRUE(log->reset({}).ok());
  append_entries(*log, 1, 1000);
  ASSERT_EQ(get_identity("000000000005.segment"), evicted_identity);
  EXPECT_EQ(reopen_log().condition, LogCondition::intact);
  EXPECT_EQ(log->get_state().last_position.sequence_number.value, 2U);
  EXPECT_EQ(read_all_batches(*log, 4096).value().size(), 1U);
}

TEST_F(LogTest, ReadErrorsAreDistinct) {
  ASSERT_TRUE(log->evict(0, SequenceNumber{30}).ok());
  EXPECT_TRUE(absl::IsNotFound(log->read(SequenceNumber{19}, 1).status()));
  EXPECT_EQ(log->read(SequenceNumber{21}, 1)->size(), 1042U);
  EXPECT_EQ(log->read(SequenceNumber{21}, 3500)->size(), 3 * 1042U);
  EXPECT_TRUE(absl::IsInvalidArgument(log->read(SequenceNumber{22}, 1).status()));
  EXPECT_TRUE(absl::IsOutOfRange(log->read(SequenceNumber{71}, 1).status()));
  flip_byte("000000000002.segment", get_frame_offset(1) + 100);
  EXPECT_EQ(log->read(SequenceNumber{21}, 3500)->size(), 1042U);
  const absl::Status status = log->read(SequenceNumber{23}, 3500).status();
  EXPECT_TRUE(absl::IsDataLoss(status));
  EXPECT_THAT(std::string(status.message()), HasSubstr("000000000002.segment"));
  ASSERT_TRUE(file_system.remove_file("000000000003.segment").ok());
  EXPECT_TRUE(absl::IsDataLoss(log->check_paths(3)));
  EXPECT_TRUE(absl::IsDataLoss(log->check_segments_exist({60})));
  EXPECT_TRUE(log->check_segments_exist({61}).ok());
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

TEST_F(LogTest, EvictionFreesTheEvictableSize) {
  for (const SequenceNumber first_required : {SequenceNumber{1}, {20}, {21}, {45}, {71}}) {
    const std::uint64_t expected_size = log->get_size() - log->get_evictable_size(first_required);
    ASSERT_TRUE(log->evict(0, first_required).ok());
    EXPECT_EQ(log->get_size(), expected_size);
    EXPECT_EQ(log->get_evictable_size(first_required), 0U);
  }
  EXPECT_GT(log->get_base_position().sequence_number.value, 40U);
}

TEST_F(LogTest, EvictionStopsAtRetentionSize) {
  ASSERT_TRUE(log->evict(30000, SequenceNumber{71}).ok());
  EXPECT_EQ(log->get_base_position().sequence_number.value, 40U);
  EXPECT_LE(log->get_size(), 30000U);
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
  flip_byte("000000000004.segment", get_frame_offset(4) + 700);
  expect_damage("000000000004.segment", 0, 68);
}

TEST_F(LogTest, TruncatedActiveSegmentIsDamage) {
  truncate_file("000000000004.segment", get_frame_offset(1) + 100);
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
  truncate_file("000000000002.segment", get_frame_offset(4) + 700);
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

TEST_F(LogTest, TruncationIntoCorruptSegmentKeepsTheDamageVisibleUntilItIsRemoved) {
  flip_byte("000000000002.segment", get_frame_offset(1) + 100);
  ASSERT_TRUE(log->truncate_after(SequenceNumber{30}).ok());
  reopen_log();
  EXPECT_TRUE(absl::IsDataLoss(read_all_batches(*log, 4096).status()));
  ASSERT_TRUE(log->truncate_after(SequenceNumber{22}).ok());
  append_entries(*log, 2, 1000);
  reopen_log();
  EXPECT_EQ(read_all_batches(*log, 4096).value().size(), 13U);
}

TEST_F(LogTest, EveryDamageToTheLastWriteIsReportedAfterAPowerLoss) {
  file_system.lose_power();
  const auto files = file_system.copy_contents();
  const std::string& original = files.at(active_name);
  for (std::size_t offset = get_frame_offset(4); offset < get_frame_offset(5); ++offset) {
    std::string flipped = original;
    flipped[offset] ^= 1;
    const std::string truncated = original.substr(0, offset);
    std::string zeroed = original.substr(0, offset / 512 * 512);
    zeroed.resize(original.size());
    for (const std::string& contents : {flipped, truncated, zeroed}) {
      file_system.roll_back_contents(files);
      file_system.overwrite_file(active_name, contents);
      ASSERT_EQ(reopen_log().condition, LogCondition::damaged) << offset;
    }
  }
}

TEST_F(LogTest, OldSectorsAreATornTailOnlyInTheLastWrite) {
  const std::string old_contents = file_system.copy_contents().at(active_name);
  for (const LogCondition expected : {LogCondition::intact, LogCondition::damaged}) {
    append_entries(*log, 1, 1000);
    const auto files = file_system.copy_contents();
    for (unsigned sector_mask = 1; sector_mask < 8; ++sector_mask) {
      std::string contents = files.at(active_name);
      for (std::size_t index = 0; index < 3; ++index) {
        const std::size_t offset = get_frame_offset(5) + 512 * index;
        if ((sector_mask >> index & 1U) != 0) {
          contents.replace(offset, 512, old_contents, offset, 512);
        }
      }
      file_system.overwrite_file(active_name, contents);
      EXPECT_EQ(reopen_log().condition, expected) << sector_mask;
      EXPECT_EQ(log->get_state().last_position.sequence_number.value, 70U);
      file_system.roll_back_contents(files);
    }
    reopen_log();
  }
}

TEST_F(LogTest, SectorAtAnotherOffsetIsDamage) {
  std::string contents = file_system.copy_contents().at(active_name);
  contents.replace(get_frame_offset(4), 512, contents.substr(get_frame_offset(6), 512));
  file_system.overwrite_file(active_name, contents);
  expect_damage(active_name, 0, 68);
}

TEST_F(LogTest, MetadataTruncationBatchesAndStablePositionTakeOneSync) {
  const std::uint64_t sync_count = file_system.get_sync_count();
  const LogPosition stable_position{Epoch{1}, SequenceNumber{64}};
  log->set_stable_position(stable_position);
  const std::string copy_name = log->save_entries_after({66}).value().substr(std::strlen("log/"));
  const Batch batch = make_batch(2, 67, 1, "opening entry");
  ASSERT_TRUE(log->write({"new promise", SequenceNumber{66}, {&batch, 1}}).ok());
  EXPECT_EQ(file_system.get_sync_count(), sync_count + 1);
  const auto durable_files = file_system.copy_durable_contents();
  ASSERT_TRUE(log->evict(UINT64_MAX, {}).ok());
  EXPECT_EQ(file_system.copy_durable_contents().at(copy_name).size(), 2 * 1042U);

  file_system.roll_back_contents(durable_files);
  EXPECT_EQ(reopen_log().metadata, "new promise");
  EXPECT_EQ(log->get_recovery().stable_position, stable_position);
  EXPECT_EQ(log->get_state().last_position, batch.get_last_position());
}

TEST_F(LogTest, EvictionStoresTheStablePositionOfAnIdleLog) {
  const LogPosition stable_position{Epoch{1}, SequenceNumber{64}};
  log->set_stable_position(stable_position);
  ASSERT_TRUE(log->evict(UINT64_MAX, {}).ok());
  EXPECT_EQ(reopen_log().stable_position, stable_position);
}

// The active segment is full, and the next one is prepared.
class PreparedSegmentTest : public LogTest {
 protected:
  static constexpr const char* prepared_name = "000000000005.segment";

  PreparedSegmentTest() {
    append_entries(*log, 4, 1000);
    EXPECT_TRUE(log->evict(UINT64_MAX, {}).ok());
    EXPECT_TRUE(log->evict(UINT64_MAX, {}).ok());
    EXPECT_TRUE(log->write({.metadata = "later promise"}).ok());
  }
};

TEST_F(PreparedSegmentTest, StartTakesOneMoreSyncAndSurvivesAPowerLoss) {
  const std::uint64_t sync_count = file_system.get_sync_count();
  append_entries(*log, 1, 1000);
  EXPECT_EQ(file_system.get_sync_count(), sync_count + 2);
  file_system.roll_back_contents(file_system.copy_durable_contents());
  EXPECT_EQ(reopen_log().condition, LogCondition::intact);
  EXPECT_EQ(log->get_recovery().metadata, "later promise");
  EXPECT_EQ(log->get_state().last_position.sequence_number.value, 80U);
  EXPECT_TRUE(read_all_batches(*log, 4096).ok());
}

TEST(RecoveredLogTest, PreparingASegmentKeepsTheActiveOneListed) {
  SimulatedFileSystem file_system{1};
  const LogOptions options{.segment_size = get_frame_offset(10) + 512};
  std::unique_ptr<Log> log = Log::open(file_system, options).value();
  append_entries(*log, 9, 1000);
  log = Log::open(file_system, options).value();
  ASSERT_TRUE(log->evict(UINT64_MAX, {}).ok());
  ASSERT_TRUE(log->evict(UINT64_MAX, {}).ok());
  ASSERT_TRUE(file_system.copy_contents().contains("000000000002.segment"));
  file_system.lose_power();
  log = Log::open(file_system, options).value();
  EXPECT_EQ(log->get_state().last_position.sequence_number.value, 18U);
}

TEST_F(PreparedSegmentTest, UnusedOneIsRemoved) {
  file_system.lose_power();
  EXPECT_EQ(reopen_log().condition, LogCondition::intact);
  EXPECT_EQ(log->get_state().last_position.sequence_number.value, 78U);
  EXPECT_FALSE(file_system.copy_contents().contains(prepared_name));
}

TEST_F(PreparedSegmentTest, CorruptHeaderIsDamage) {
  append_entries(*log, 1, 1000);
  flip_byte(prepared_name, 10);
  expect_damage(prepared_name, 0, 78);
}

TEST_F(PreparedSegmentTest, MissingFileIsDamage) {
  append_entries(*log, 1, 1000);
  ASSERT_TRUE(file_system.remove_file(prepared_name).ok());
  expect_damage(prepared_name, 0, 78);
}

TEST_F(LogTest, TruncationsSurviveTheLossOfBothManifests) {
  for (const std::uint64_t last_kept : {64U, 30U}) {
    ASSERT_TRUE(log->truncate_after({last_kept}).ok());
    append_entries(*log, 40, 10);
    truncate_file("manifest-a", 0);
    truncate_file("manifest-b", 0);
    expect_damage("manifest-b", 0, last_kept + 80);
    EXPECT_EQ(log->read({last_kept + 1}, 1)->size(), Batch::header_size + 10);
  }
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
  flip_byte("000000000004.segment", get_frame_offset(1) + 100);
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
  file_system.fail_after(1);
  EXPECT_FALSE(log->append({&batch, 1}).ok());
  file_system.clear_failure();
  EXPECT_FALSE(log->append({&batch, 1}).ok());
  EXPECT_FALSE(log->write_metadata("later").ok());
}

TEST_F(LogTest, FullDiskIsResourceExhausted) {
  file_system.set_capacity(file_system.get_used_bytes() + 10);
  const Batch batch = make_batch(1, 71, 1, std::string(20000, 'x'));
  EXPECT_TRUE(absl::IsResourceExhausted(log->append({&batch, 1})));
  EXPECT_EQ(reopen_log().condition, LogCondition::intact);
  EXPECT_TRUE(log->evict(0, SequenceNumber{71}).ok());
  append_entries(*log, 1, 1000);
}

TEST_F(LogTest, OpenReadsOnlyManifestAndActiveSegment) {
  append_entries(*log, 2000, 1000);
  const std::uint64_t read_bytes = file_system.get_read_bytes();
  reopen_log();
  EXPECT_LT(file_system.get_read_bytes() - read_bytes, 2 * get_frame_offset(10));
}

TEST(LogSyncTest, OnlyAWriteBeyondThePreallocationTakesASecondSync) {
  SimulatedFileSystem file_system(1);
  const auto log = Log::open(file_system, {.preallocation_size = 8192}).value();
  for (std::size_t index = 1; index <= 200; ++index) {
    const bool is_large = index % 50 == 0;
    const std::uint64_t sync_count = file_system.get_sync_count();
    append_entries(*log, 1, is_large ? 20000 : 39 * index);
    ASSERT_EQ(file_system.get_sync_count() - sync_count, is_large ? 2U : 1U) << index;
  }
}

TEST(LogIndexTest, SeekScansBoundedDistance) {
  SimulatedFileSystem file_system(1);
  const LogOptions options{.segment_size = 6 << 20};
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

// Two segments of two batches each, as releases before 0.4.0 wrote them. The second is recycled.
class UnframedLogTest : public testing::Test {
 protected:
  UnframedLogTest() {
    std::string extents;
    std::uint64_t previous_size = 0;
    for (const std::uint64_t id : {1U, 2U}) {
      const LogPosition base{Epoch{id - 1}, SequenceNumber{2 * id - 2}};
      const std::vector<LogPosition> epoch_starts(id - 1, {Epoch{1}, SequenceNumber{1}});
      const std::uint64_t mask = id == 2 ? 0x55 : 0;
      std::string body =
          frame_record(encode(id, id - 1, previous_size, base, epoch_starts, std::string()) +
                           (mask != 0 ? encode(mask) : ""),
                       id);
      const std::uint64_t data_offset = 512 + body.size();
      for (const std::uint64_t number : {2 * id - 1, 2 * id}) {
        std::string bytes(make_batch(1, number, 1, "payload").get_bytes().get_view());
        bytes[0] = static_cast<char>(bytes[0] ^ mask);
        body += bytes;
      }
      previous_size = 512 + body.size();
      extents += encode(id, base, data_offset, previous_size);
      std::string marker = frame_record(encode(previous_size));
      marker.resize(512);
      files[fmt::format("{:012}.segment", id)] = marker + body + "a torn tail";
    }
    files["manifest-a"] = frame_record(
        encode(1U, 0U, LogCondition::intact, std::string(), std::string("promise"), 3U, 2U) +
        extents);
  }

  void expect_continued_log(LogCondition condition, std::size_t batch_count) {
    SimulatedFileSystem file_system(1);
    file_system.restore_contents(files);
    for (std::uint64_t operation_count = 0; operation_count < 30; ++operation_count) {
      file_system.fail_after(operation_count);
      Log::open(file_system, {.segment_size = 4096}).IgnoreError();
      file_system.lose_power();
    }
    file_system.clear_failure();
    append_entries(*Log::open(file_system).value(), 1, 10);
    const auto log = Log::open(file_system).value();
    EXPECT_EQ(log->get_recovery().condition, condition);
    EXPECT_EQ(log->get_recovery().metadata, files.contains("manifest-a") ? "promise" : "");
    EXPECT_EQ(read_all_batches(*log, 4096).value().size(), batch_count + 1);
  }

  SimulatedFileSystem::Contents files;
};

TEST_F(UnframedLogTest, IsContinuedInAFramedSegment) {
  expect_continued_log(LogCondition::copied, 4);
}

TEST_F(UnframedLogTest, CorruptLastBatchIsDamage) {
  std::string& contents = files.at("000000000002.segment");
  contents[contents.rfind("payload")] ^= 1;
  expect_continued_log(LogCondition::damaged, 3);
}

TEST_F(UnframedLogTest, OpensWithoutManifest) {
  files.erase("manifest-a");
  expect_continued_log(LogCondition::damaged, 4);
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

TEST_F(PosixLogTest, WriteToADeletedSegmentFails) {
  const auto file_system = open_posix_file_system(directory).value();
  const auto log = Log::open(*file_system).value();
  std::filesystem::remove(directory / "000000000001.segment");
  EXPECT_TRUE(absl::IsFailedPrecondition(log->append({{make_batch(1, 1, 1, "payload")}})));
}

TEST_F(PosixLogTest, PathCheckDetectsAReplacedFileOrDirectory) {
  const auto file_system = open_posix_file_system(directory / "log").value();
  const auto log = Log::open(*file_system).value();
  for (const char* name : {"log", "log/manifest-a", "log/manifest-b", "log/000000000001.segment"}) {
    EXPECT_TRUE(log->check_paths().ok());
    std::filesystem::rename(directory / name, directory / "moved");
    EXPECT_TRUE(absl::IsFailedPrecondition(log->check_paths())) << name;
    std::filesystem::copy(directory / "moved", directory / name);
    EXPECT_TRUE(absl::IsFailedPrecondition(log->check_paths())) << name;
    std::filesystem::remove_all(directory / name);
    std::filesystem::rename(directory / "moved", directory / name);
  }
}

TEST_F(PosixLogTest, ReadsAndEvictsConcurrentlyWithWriter) {
  const auto file_system = open_posix_file_system(directory).value();
  const auto log = Log::open(*file_system, {.segment_size = 20000}).value();
  std::atomic<std::uint64_t> first_required = 1;
  std::jthread evictor([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      EXPECT_TRUE(log->evict(50000, SequenceNumber{first_required}).ok());
      EXPECT_TRUE(log->check_paths(4).ok());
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
