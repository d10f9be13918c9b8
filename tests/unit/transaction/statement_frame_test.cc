#include "transaction/statement_frame.h"

#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "support/local_database.h"

namespace quorate {
namespace {

class StatementFrameTest : public testing::Test, public RetryController {
 public:
  [[nodiscard]] RetryState get_retry_state(RetryReason /*reason*/) const override {
    return {.is_statement_output_buffered = true};
  }

 protected:
  void commit_put(std::string_view key) {
    Transaction writer = manager.begin();
    writer.put(key, "");
    writer.commit();
  }

  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  Transaction transaction = manager.begin();
};

TEST_F(StatementFrameTest, NestedFrameSeesEarlierWritesAndLeavesTheOuterView) {
  const QueryFrame outer(transaction);
  transaction.put("outer", "");
  {
    const QueryFrame inner(transaction);
    transaction.put("inner", "");
    EXPECT_TRUE(transaction.contains("outer"));
    EXPECT_FALSE(transaction.contains("inner"));
    EXPECT_FALSE(transaction.is_written_by_current_statement("outer"));
  }
  EXPECT_FALSE(transaction.contains("outer"));
  EXPECT_FALSE(transaction.contains("inner"));
  EXPECT_TRUE(transaction.is_written_by_current_statement("outer"));
}

TEST_F(StatementFrameTest, RetryFromANestedFrameUndoesTheWholeStatement) {
  transaction.put("earlier", "");
  const Savepoint start = transaction.create_savepoint();
  {
    const ReadView view(transaction);
    const StatementFrame outer(transaction, &view, this);
    EXPECT_FALSE(transaction.contains("read"));
    transaction.put("outer", "");
    commit_put("read");
    for (const char* key : {"first", "second"}) {
      const QueryFrame inner(transaction);
      std::ignore = transaction.create_savepoint();
      transaction.put(key, "");
    }
    const QueryFrame inner(transaction);
    EXPECT_THROW(transaction.require_retry(RetryReason::changed_rows), RetryRequest);
  }
  transaction.discard_statement(start);
  EXPECT_TRUE(transaction.refresh_for_retry(RetryReason::changed_rows));

  const QueryFrame next_run(transaction);
  EXPECT_TRUE(transaction.contains("earlier"));
  EXPECT_TRUE(transaction.contains("read"));
  for (const char* key : {"outer", "first", "second"}) {
    EXPECT_FALSE(transaction.contains(key)) << key;
  }
}

TEST_F(StatementFrameTest, DiscardKeepsAnEarlierStatementsReadOfTheSameRow) {
  EXPECT_FALSE(transaction.contains("read"));
  const Savepoint start = transaction.create_savepoint();
  EXPECT_FALSE(transaction.contains("read"));
  commit_put("read");
  transaction.discard_statement(start);
  EXPECT_THROW(std::ignore = transaction.refresh_snapshot(), ConflictError);
}

TEST_F(StatementFrameTest, EffectOfAFinishedNestedFrameForbidsTheRetry) {
  const StatementFrame outer(transaction, nullptr, this);
  {
    const QueryFrame inner(transaction);
    transaction.record_effect(Effect::undeclared);
  }
  const StatementFrame sibling(transaction, nullptr);
  EXPECT_EQ(sibling.get_effects(), EffectSet());
  EXPECT_EQ(outer.get_effects(), EffectSet{Effect::undeclared});
  EXPECT_THROW(transaction.require_retry(RetryReason::changed_rows), ConflictError);
}

TEST_F(StatementFrameTest, NestedWriteCertifiesTheReadsOfTheOuterQuery) {
  transaction.set_isolation_level(IsolationLevel::snapshot);
  {
    const QueryFrame outer(transaction);
    EXPECT_FALSE(transaction.contains("read"));
    const QueryFrame inner(transaction);
    transaction.require_certification();
    transaction.put("written", "");
  }
  commit_put("read");
  EXPECT_THROW(transaction.commit(), ConflictError);
}

TEST_F(StatementFrameTest, ViewOfAnotherStatementPinsTheSnapshot) {
  std::optional<ReadView> cursor_view(std::in_place, transaction);
  commit_put("later");
  EXPECT_FALSE(transaction.refresh_snapshot());
  {
    const StatementFrame frame(transaction, nullptr, this);
    EXPECT_THROW(transaction.require_retry(RetryReason::changed_rows), ConflictError);
  }
  cursor_view.reset();
  EXPECT_TRUE(transaction.refresh_snapshot());
  EXPECT_TRUE(transaction.contains("later"));
}

TEST_F(StatementFrameTest, ViewMayOutliveItsTransaction) {
  const ReadView view(transaction);
  EXPECT_TRUE(view.is_valid());
  transaction = manager.begin();
  EXPECT_FALSE(view.is_valid());
}

}  // namespace
}  // namespace quorate
