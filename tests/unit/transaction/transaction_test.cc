#include "transaction/transaction.h"

#include <map>
#include <random>

#include <gmock/gmock.h>

#include "runtime/fiber.h"
#include "runtime/one_shot_event.h"
#include "runtime/worker_thread.h"
#include "support/local_database.h"
#include "transaction/limits.h"
#include "transaction/statement_frame.h"

namespace quorate {
namespace {

using std::chrono::hours;
using testing::ElementsAre;

std::vector<std::string> read_rows(Cursor cursor, std::size_t max_row_count = 1000) {
  std::vector<std::string> rows;
  while (rows.size() < max_row_count && cursor.next()) {
    rows.push_back(fmt::format("{}={}", cursor.get_key(), cursor.get_value()));
  }
  return rows;
}

// With the parameter, the conflict index forgets every commit before a transaction under test
// commits, so revalidation must reach the same verdicts.
class CertificationTest : public testing::TestWithParam<bool> {
 protected:
  Transaction begin(IsolationLevel level = IsolationLevel::serializable) {
    Transaction transaction = manager.begin({.isolation_level = level});
    const QueryFrame frame(transaction);
    transaction.require_certification();
    return transaction;
  }
  void commit_put(std::string_view key, WallTime expiry = no_expiry) {
    Transaction transaction = manager.begin();
    transaction.put(key, "1", expiry);
    transaction.commit();
  }
  void commit_remove(std::string_view key) {
    Transaction transaction = manager.begin();
    transaction.remove(key);
    transaction.commit();
  }
  bool try_commit(Transaction& transaction) {
    for (int index = 0; GetParam() && index < 200; ++index) {
      commit_put(fmt::format("~{}", index));
    }
    try {
      transaction.commit();
    } catch (const ConflictError&) {
      return false;
    }
    EXPECT_EQ(manager.get_statistics().revalidation_count > 0, GetParam());
    return true;
  }

  LocalDatabase database{GetParam() ? 4096U : 64U << 20U};
  TransactionManager& manager = database.get_transaction_manager();
};

INSTANTIATE_TEST_SUITE_P(IndexAndRevalidation, CertificationTest, testing::Bool());

TEST_P(CertificationTest, FirstCommitterWins) {
  Transaction first = begin(IsolationLevel::snapshot);
  Transaction second = begin(IsolationLevel::snapshot);
  first.put("a", "first");
  second.put("a", "second");
  EXPECT_TRUE(try_commit(first));
  EXPECT_FALSE(try_commit(second));
  EXPECT_THAT(read_rows(begin().scan_prefix("a")), ElementsAre("a=first"));
  ASSERT_EQ(manager.get_most_conflicting_keys().size(), 1U);
  EXPECT_EQ(manager.get_most_conflicting_keys()[0].key, "a");
}

TEST_P(CertificationTest, IntentAndLevelDecideWhetherAReadIsCertified) {
  for (const auto& [level, intent, expected_commit] :
       {std::tuple{IsolationLevel::serializable, ReadIntent::plain, false},
        {IsolationLevel::snapshot, ReadIntent::plain, true},
        {IsolationLevel::snapshot, ReadIntent::certified, false},
        {IsolationLevel::serializable, ReadIntent::existence, true},
        {IsolationLevel::serializable, ReadIntent::uncertified, true}}) {
    commit_put("a");
    Transaction transaction = begin(level);
    EXPECT_TRUE(transaction.contains("a", {intent}));
    commit_put("a");
    EXPECT_EQ(try_commit(transaction), expected_commit);
  }
}

TEST_P(CertificationTest, ExistenceConflictsWithRemovalAndAbsenceWithInsertion) {
  commit_put("a");
  Transaction reference = begin(IsolationLevel::snapshot);
  EXPECT_TRUE(reference.contains("a", {ReadIntent::existence}));
  commit_remove("a");
  EXPECT_FALSE(try_commit(reference));

  Transaction absence = begin(IsolationLevel::snapshot);
  EXPECT_FALSE(absence.contains("a", {ReadIntent::existence}));
  commit_put("a");
  EXPECT_FALSE(try_commit(absence));
}

TEST_P(CertificationTest, CursorCertifiesOnlyThePassedRange) {
  for (const auto& [direction, written_key, expected_commit] :
       {std::tuple{ScanDirection::forward, "b1", false},
        {ScanDirection::forward, "b3", false},
        {ScanDirection::forward, "b30", true},
        {ScanDirection::forward, "a", true},
        {ScanDirection::reverse, "b9", false},
        {ScanDirection::reverse, "b6", false},
        {ScanDirection::reverse, "b5", true},
        {ScanDirection::reverse, "c", true}}) {
    commit_put("b3");
    commit_put("b6");
    Transaction transaction = begin();
    Cursor open_cursor = transaction.scan_prefix("b", direction);
    ASSERT_TRUE(open_cursor.next());
    commit_put(written_key);
    EXPECT_EQ(try_commit(transaction), expected_commit) << written_key;
    commit_remove(written_key);
  }
}

TEST_P(CertificationTest, RemovalWithinAScannedRangeConflicts) {
  commit_put("b1");
  commit_put("b2");
  Transaction transaction = begin();
  EXPECT_EQ(read_rows(transaction.scan_prefix("b")).size(), 2U);
  commit_remove("b1");
  EXPECT_FALSE(try_commit(transaction));
}

TEST_P(CertificationTest, ReadOfARolledBackKeyStaysCertified) {
  Transaction transaction = begin();
  EXPECT_FALSE(transaction.contains("a"));
  transaction.put("a", "1");
  transaction.roll_back_to({});
  commit_put("a");
  EXPECT_FALSE(try_commit(transaction));
}

TEST_P(CertificationTest, ExpiryOfARowThatWasReadConflicts) {
  commit_put("a", begin().get_expiry_clock() + hours(1));
  Transaction transaction = begin();
  EXPECT_TRUE(transaction.contains("a"));
  database.advance_clock(hours(2));
  EXPECT_TRUE(transaction.contains("a"));
  EXPECT_FALSE(try_commit(transaction));
  EXPECT_FALSE(begin().contains("a"));
}

TEST_P(CertificationTest, OversizedReadSetKeepsItsConflictsAndItsPrefixes) {
  for (const auto& [written_key, expected_commit] :
       {std::pair{"a000000000123456", false}, {"c000000000000006", false}, {"b", true}}) {
    Transaction transaction = begin();
    for (std::size_t index = 0; index < max_read_set_size / 8; ++index) {
      transaction.certify_key(fmt::format("a{:015}", 2 * index));
      transaction.certify_key(fmt::format("c{:015}", 2 * index));
    }
    commit_put(written_key);
    EXPECT_EQ(try_commit(transaction), expected_commit) << written_key;
  }
}

TEST_P(CertificationTest, LargeWriteSetConflictsOnlyOnItsOwnKeys) {
  for (const auto& [written_key, expected_commit] :
       {std::pair{"a03000", false}, {"a03001", true}}) {
    Transaction transaction = begin();
    for (int index = 0; index < 3000; ++index) {
      transaction.put(fmt::format("a{:05}", 2 * index), "1");
    }
    commit_put(written_key);
    EXPECT_EQ(try_commit(transaction), expected_commit) << written_key;
  }
}

TEST_P(CertificationTest, ConfirmReadsDetectsAStaleRow) {
  commit_put("a");
  Transaction transaction = begin();
  EXPECT_TRUE(transaction.contains("a"));
  EXPECT_NO_THROW(transaction.validate_reads(ReadScope::certified));
  commit_remove("a");
  EXPECT_THROW(transaction.validate_reads(ReadScope::certified), ConflictError);
}

TEST(TransactionTest, ReadsMatchAModelOfStatementsAndSavepoints) {
  using Rows = std::map<std::string, std::string>;
  LocalDatabase database;
  std::mt19937 random(1);
  Rows latest;
  for (int transaction_index = 0; transaction_index < 200; ++transaction_index) {
    Transaction transaction = database.get_transaction_manager().begin();
    Rows at_statement_start = latest;
    std::vector<std::pair<Savepoint, Rows>> savepoints;
    std::optional<QueryFrame> frame;
    for (int step = 0; step < 100; ++step) {
      const std::string key = std::to_string(random() % 30);
      if (const auto choice = random() % 10; choice < 4) {
        transaction.put(key, latest[key] = std::to_string(random()));
      } else if (choice < 7) {
        transaction.remove(key);
        latest.erase(key);
      } else {
        if (choice == 7) {
          savepoints.emplace_back(transaction.create_savepoint(), latest);
        } else if (choice == 8 && !savepoints.empty()) {
          savepoints.resize(1 + random() % savepoints.size());
          transaction.roll_back_to(savepoints.back().first);
          latest = savepoints.back().second;
        }
        frame.emplace(transaction);
        at_statement_start = latest;
      }
      const bool sees_latest = random() % 2 == 0;
      const Rows& visible = sees_latest ? latest : at_statement_start;
      const ReadMode mode{.visibility =
                              sees_latest ? Visibility::latest : Visibility::statement_start};
      ASSERT_EQ(transaction.contains(key, mode), visible.contains(key));
      const std::string end = std::to_string(random() % 30);
      std::vector<std::string> expected;
      for (auto row = visible.lower_bound(key); row != visible.end() && row->first < end; ++row) {
        expected.push_back(row->first + "=" + row->second);
      }
      ASSERT_EQ(read_rows(transaction.scan({key, end}, ScanDirection::forward, mode)), expected);
      std::ranges::reverse(expected);
      ASSERT_EQ(read_rows(transaction.scan({key, end}, ScanDirection::reverse, mode)), expected);
    }
    transaction.commit();
  }
}

TEST(TransactionTest, CursorIgnoresLaterWritesAndMayOutliveItsTransaction) {
  LocalDatabase database;
  std::optional<Cursor> unfinished_cursor;
  Transaction transaction = database.get_transaction_manager().begin();
  transaction.put("b1", "old");
  transaction.put("b3", "old");
  const QueryFrame frame(transaction);
  Cursor cursor = transaction.scan_prefix("b");
  unfinished_cursor = transaction.scan_prefix("b");
  ASSERT_TRUE(unfinished_cursor->next());
  for (const char* key : {"b2", "b3", "b4", "c"}) {
    transaction.put(key, "new");
  }
  EXPECT_THAT(read_rows(std::move(cursor)), ElementsAre("b1=old", "b3=old"));
  EXPECT_FALSE(transaction.is_written_by_current_statement("b1"));
  EXPECT_TRUE(transaction.is_written_by_current_statement("b3"));
}

TEST(TransactionTest, ScanOverManyRemovalsCompletesInAFiber) {
  LocalDatabase database;
  Transaction transaction = database.get_transaction_manager().begin();
  for (int index = 0; index < 5000; ++index) {
    transaction.remove(fmt::format("a{}", index));
  }
  transaction.put("b", "1");
  const QueryFrame frame(transaction);
  WorkerThread thread("test");
  OneShotEvent completion;
  spawn_fiber(thread, [&] {
    EXPECT_THAT(read_rows(transaction.scan({})), ElementsAre("b=1"));
    completion.signal();
  });
  completion.wait();
}

TEST(TransactionTest, CatalogVersionChangesOnlyWithCatalogKeys) {
  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  const auto initial_version = manager.begin().get_catalog_version();
  Transaction row_writer = manager.begin();
  row_writer.put("a", "1");
  row_writer.commit();
  Transaction catalog_writer = manager.begin();
  const std::string catalog_key(1, catalog_key_prefix);
  catalog_writer.put(catalog_key, "1");
  EXPECT_EQ(catalog_writer.get_catalog_version(), std::nullopt);
  catalog_writer.roll_back_to({});
  EXPECT_EQ(catalog_writer.get_catalog_version(), initial_version);
  catalog_writer.put(catalog_key, "1");
  const SequenceNumber sequence_number = catalog_writer.commit();
  EXPECT_EQ(manager.begin().get_catalog_version(), sequence_number);
}

TEST(TransactionTest, DiscardRangeRemovesRowsAtCommit) {
  LocalDatabase database;
  Transaction transaction = database.get_transaction_manager().begin();
  transaction.discard_range({"b", "c"});
  for (const char* key : {"a", "b", "c"}) {
    transaction.put(key, "1");
  }
  transaction.commit();
  EXPECT_THAT(read_rows(database.get_transaction_manager().begin().scan({})),
              ElementsAre("a=1", "c=1"));
}

TEST(TransactionTest, OneTransactionAtATimeMayExceedTheWriteMemoryLimit) {
  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  manager.set_write_memory_limit(std::size_t{3} << 20U);
  const std::string value(std::size_t{1} << 20U, 'v');
  for (int repetition = 0; repetition < 2; ++repetition) {
    Transaction large = manager.begin();
    for (const char* key : {"1", "2", "3", "4"}) {
      large.put(key, value);
    }
    Transaction medium = manager.begin();
    medium.put("1", value);
    EXPECT_THROW(medium.put("2", value), WriteMemoryError);
    EXPECT_NO_THROW(manager.begin().put("1", "small"));
  }
}

TEST(TransactionTest, RefusesOversizedKeysAndWriteSets) {
  LocalDatabase database;
  Transaction transaction = database.get_transaction_manager().begin();
  EXPECT_THROW(transaction.put(std::string(max_key_size + 1, 'a'), ""), TransactionLimitError);
  const std::string value(max_mutations_size / 8, 'v');
  for (const char* key : {"1", "2", "3", "4", "5", "6", "7"}) {
    transaction.put(key, value);
  }
  EXPECT_THROW(transaction.put("8", value), TransactionLimitError);
}

}  // namespace
}  // namespace quorate
