#include "transaction/direct_workspace.h"

#include <random>
#include <set>
#include <tuple>

#include <gmock/gmock.h>

#include "support/local_database.h"
#include "transaction/commit/detached_commit.h"
#include "transaction/statement_frame.h"
#include "transaction/workspace/log_record.h"

namespace quorate {
namespace {

using std::chrono::hours;

class IdleClient final : public TransactionClient {
 public:
  [[nodiscard]] bool is_interrupted() const override { return false; }
  [[noreturn]] void throw_interruption() override { throw std::logic_error("not interrupted"); }
};

using Read = std::tuple<ReadKind, std::string, std::string>;

std::pair<WallTime, std::set<Read>> decode_reads(std::string_view read_set) {
  Decoder decoder(read_set);
  const WallTime earliest_expiry = decode_read_set_header(decoder).earliest_expiry;
  std::set<Read> reads;
  while (!decoder.is_at_end()) {
    const CertifiedRead read = decode_read(decoder);
    reads.emplace(read.kind, read.key, read.range_end);
  }
  return {earliest_expiry, reads};
}

class DirectWorkspaceTest : public testing::Test {
 protected:
  // Every second key has a row, and every fourth one a deadline.
  DirectWorkspaceTest() {
    Transaction transaction = manager.begin();
    for (int index = 0; index < key_count; index += 2) {
      transaction.put(make_key(index), "stored",
                      index % 4 == 0 ? now + hours(index + 1) : no_expiry);
    }
    transaction.commit();
  }

  static std::string make_key(std::uint64_t index) {
    return fmt::format("key{:02}", index % key_count);
  }

  // Performs a few calls that `random` selects, and appends their results.
  void run_statement(Transaction& transaction, std::mt19937_64& random,
                     std::string& results) const {
    transaction.require_certification();
    for (std::uint64_t count = random() % 5; count > 0; --count) {
      const std::string key = make_key(random());
      const ReadMode mode{std::array{ReadIntent::plain, ReadIntent::certified,
                                     ReadIntent::uncertified}[random() % 3],
                          random() % 2 == 0 ? Visibility::latest : Visibility::statement_start};
      std::string value;
      switch (random() % 8) {
        case 0:
          // Such a row may have expired already.
          transaction.put(key, std::to_string(random()),
                          now + hours(random() % 3) * 100 - hours(50));
          break;
        case 1:
          transaction.put(key, "");
          break;
        case 2:
          transaction.remove(key);
          break;
        case 3:
          transaction.certify_key(std::string(1, catalog_key_prefix) + key);
          transaction.append_log_record(LogRecordKind::change, key);
          break;
        case 4: {
          const std::string end = make_key(random());
          const auto direction =
              random() % 2 == 0 ? ScanDirection::forward : ScanDirection::reverse;
          Cursor cursor =
              transaction.scan({std::min(key, end), std::max(key, end) + "0"}, direction, mode);
          for (std::uint64_t limit = random() % 5; limit > 0 && cursor.next(); --limit) {
            results.append(cursor.get_key()).append(cursor.get_value());
          }
          break;
        }
        default:
          results += transaction.get(key, value, mode) ? value : "absent";
      }
      results += fmt::format(" {} {} {}\n", transaction.has_written_key(key),
                             transaction.has_removed_key(key),
                             transaction.is_written_by_current_statement(key));
    }
  }

  static constexpr int key_count = 16;
  const WallTime now = SystemClock().get_wall_time();
  LocalDatabase database;
  TransactionManager& manager = database.get_transaction_manager();
  IdleClient client;
};

TEST_F(DirectWorkspaceTest, HasTheResultsAndTheWriteSetOfAnOrdinaryTransaction) {
  constexpr int statement_count = 3;
  int compared_count = 0;
  for (std::uint64_t seed = 0; seed < 5000; ++seed) {
    SCOPED_TRACE(seed);
    DirectWorkspace workspace(manager, client, /*is_writing=*/true);
    ASSERT_TRUE(workspace.try_begin());
    Transaction direct(workspace);
    std::string actual_results;
    std::mt19937_64 random(seed);
    try {
      for (int index = 0; index < statement_count; ++index) {
        workspace.begin_statement();
        run_statement(direct, random, actual_results);
      }
    } catch (const DirectModeExceeded&) {
      continue;
    }
    Transaction ordinary = manager.begin({.is_replayable = true});
    std::string expected_results;
    random.seed(seed);
    for (int index = 0; index < statement_count; ++index) {
      const QueryFrame frame(ordinary);
      ASSERT_NE(ordinary.begin_traced_command(), no_command);
      run_statement(ordinary, random, expected_results);
      ordinary.end_traced_command(/*is_replayable=*/true);
    }
    ASSERT_EQ(actual_results, expected_results);
    const WriteSet actual = workspace.make_write_set();
    const WriteSet expected = ordinary.make_write_set();
    ASSERT_EQ(actual.mutations, expected.mutations);
    ASSERT_EQ(decode_reads(actual.read_set), decode_reads(expected.read_set));
    ++compared_count;
  }
  EXPECT_GT(compared_count, 2500);
}

TEST_F(DirectWorkspaceTest, DoesNotFinishAfterAnUnsupportedCall) {
  DirectWorkspace workspace(manager, client, /*is_writing=*/true);
  ASSERT_TRUE(workspace.try_begin());
  Transaction transaction(workspace);
  transaction.put("key01", "value");
  EXPECT_THROW(std::ignore = transaction.create_savepoint(), DirectModeExceeded);
  DetachedCommit commit;
  EXPECT_FALSE(workspace.try_finish(commit, {}));
  EXPECT_FALSE(commit.is_pending());
}

TEST_F(DirectWorkspaceTest, DoesNotFinishWithMoreReadsThanItRecords) {
  for (const std::size_t count :
       {DirectWorkspace::max_read_count, DirectWorkspace::max_read_count + 1}) {
    DirectWorkspace workspace(manager, client, /*is_writing=*/true);
    ASSERT_TRUE(workspace.try_begin());
    Transaction transaction(workspace);
    transaction.require_certification();
    for (std::size_t index = 0; index < count; ++index) {
      EXPECT_FALSE(transaction.contains(fmt::format("other{}", index)));
    }
    DetachedCommit commit;
    EXPECT_EQ(workspace.try_finish(commit, {}), count == DirectWorkspace::max_read_count);
  }
}

}  // namespace
}  // namespace quorate
