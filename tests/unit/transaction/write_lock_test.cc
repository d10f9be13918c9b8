#include <array>

#include <gtest/gtest.h>

#include "support/local_database.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate {
namespace {

using enum WriteLockResult;

// The prefix "r" has rows, "i" their index entries, and "p" their parents.
class WriteLockTest : public testing::Test {
 protected:
  static std::string make_key(char prefix, std::size_t index) {
    return fmt::format("{}{:06}", prefix, index);
  }
  void commit_keys(char prefix, std::size_t key_count) {
    Transaction writer = manager.begin();
    for (std::size_t index = 0; index < key_count; ++index) {
      writer.put(make_key(prefix, index), "");
    }
    writer.commit();
  }
  void commit_removal(std::string_view key) {
    Transaction writer = manager.begin();
    writer.remove(key);
    writer.commit();
  }
  WriteDependencies& begin_block() {
    block.reset();
    block = manager.begin({.isolation_level = IsolationLevel::read_committed});
    WriteDependencies& dependencies = *block->get_locks().find_write_dependencies();
    dependencies.declare_index("r", IndexLocking::all_keys);
    dependencies.declare_index("i", IndexLocking::no_keys);
    return dependencies;
  }
  WriteLockResult lock_writes() {
    return block->get_locks().lock_statement_writes(StatementValidation::always);
  }

  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  std::optional<Transaction> block;
};

TEST_F(WriteLockTest, OneRequestLocksRowsAndParentsInTheirModes) {
  commit_keys('p', 1);
  commit_keys('r', 2);
  begin_block().add_reference("p", "p000000");
  block->remove("r000000");
  block->put("r000001", "");
  block->put("i000001", "");
  EXPECT_EQ(lock_writes(), granted);
  const std::vector<QueuedLock> locks = manager.list_locks();
  ASSERT_EQ(locks.size(), 1U);
  EXPECT_EQ(locks[0].request.interval_modes,
            (std::vector{LockMode::row_share, LockMode::share_row_exclusive, LockMode::exclusive}));
  block->put("r000000", "");
  EXPECT_EQ(lock_writes(), already_held);
  block->remove("r000001");
  EXPECT_EQ(lock_writes(), granted);
  block->commit();
  EXPECT_TRUE(manager.list_locks().empty());
}

TEST_F(WriteLockTest, ChangeBeforeTheGrantIsFoundInStatementsOfAnySize) {
  for (const std::size_t key_count : {std::size_t{3}, 3 * max_locked_row_count}) {
    for (const char changed_prefix : {'p', 'r', 'c', 'x'}) {
      commit_keys('p', key_count);
      commit_keys('r', key_count);
      WriteDependencies& dependencies = begin_block();
      for (std::size_t index = 0; index < key_count; ++index) {
        dependencies.add_reference("p", make_key('p', index));
        dependencies.add_search({make_key('c', index), make_key('c', index) + 'z'});
        block->put(make_key('r', index), "");
      }
      commit_keys(changed_prefix == 'c' ? 'c' : 'p', 1);
      commit_removal(make_key(changed_prefix, 1));
      EXPECT_EQ(lock_writes(), changed_prefix == 'x' ? granted : changed)
          << key_count << changed_prefix;
      EXPECT_LT(manager.list_locks().at(0).request.intervals.size(), 200U);
      block.reset();
    }
  }
}

TEST_F(WriteLockTest, NumberOfRequestsIsBounded) {
  const std::size_t key_count = 2 * max_locked_row_count;
  commit_keys('r', key_count);
  begin_block();
  for (std::size_t index = 0; index < key_count; ++index) {
    block->put(make_key('r', index), "");
    if (index + 1 >= max_locked_row_count) {
      ASSERT_NE(lock_writes(), changed);
    }
  }
  EXPECT_EQ(manager.list_locks().size(), 10U);
}

TEST_F(WriteLockTest, LargeInsertLocksNothing) {
  begin_block();
  for (std::size_t index = 0; index <= max_locked_row_count; ++index) {
    block->put(make_key('r', index), "");
  }
  EXPECT_EQ(lock_writes(), already_held);
  commit_keys('r', 1);
  EXPECT_THROW(block->commit(), ConflictError);
}

TEST_F(WriteLockTest, UnlockedKeyIsValidatedUnlessItsWholeStatementIsUndone) {
  begin_block().declare_index("g", IndexLocking::existing_keys);
  block->put("g000000", "");
  const Savepoint savepoint = block->create_savepoint();
  block->put("g000001", "");
  EXPECT_EQ(lock_writes(), already_held);
  block->roll_back_to(savepoint);
  commit_keys('g', 1);
  EXPECT_THROW(block->commit(), ConflictError);
}

}  // namespace
}  // namespace quorate
