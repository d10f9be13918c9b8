#include "pgwire/client_shedder.h"

#include <gtest/gtest.h>

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;
using enum LoginVerdict;

constexpr ClientKey key = 1;

class ClientShedderTest : public testing::Test {
 protected:
  ClientShedderTest() { shedder_.set_mode(SheddingMode::closing, 100, time_); }

  void record_peer_login() { shedder_.record_peer_logins(std::vector{key}, time_); }

  // Calls `try_once` every millisecond, and counts its successes.
  int count_successes(Duration duration, const auto& try_once) {
    int count = 0;
    for (const MonotonicTime end_time = time_ + duration; time_ < end_time; time_ += 1ms) {
      count += try_once() ? 1 : 0;
    }
    return count;
  }

  int count_closes(Duration duration) {
    return count_successes(duration, [this] { return shedder_.claim_close(key, time_); });
  }

  MonotonicTime time_{1h};
  ClientShedder shedder_;
};

TEST(ClientKeyTest, IgnoresTheSuffixOfAnApplicationName) {
  const ClientKey worker_key = make_client_key("10.0.0.1", "scanner", "quorate", "worker-17");
  EXPECT_EQ(worker_key, make_client_key("10.0.0.1", "scanner", "quorate", "worker-18"));
  EXPECT_NE(worker_key, make_client_key("10.0.0.1", "scanner", "quorate", "psql"));
  EXPECT_NE(worker_key, make_client_key("10.0.0.2", "scanner", "quorate", "worker-17"));
}

TEST_F(ClientShedderTest, AdmitsAndReportsLoginsWhileOff) {
  shedder_.set_mode(SheddingMode::off, 100, time_);
  EXPECT_EQ(shedder_.decide_login(key, time_), admit);
  EXPECT_EQ(count_closes(1s), 0);
  EXPECT_EQ(shedder_.take_logins(), std::vector{key});
  EXPECT_TRUE(shedder_.take_logins().empty());
}

TEST_F(ClientShedderTest, ClosesOneSessionPerSecondUntilAPeerReportsALogin) {
  EXPECT_EQ(count_closes(3s), 3);
  const auto try_move = [this] {
    const bool is_closed = shedder_.claim_close(key, time_);
    if (is_closed) {
      record_peer_login();
    }
    return is_closed;
  };
  EXPECT_NEAR(count_successes(2s, try_move), 200, 11);
  time_ += 2s;
  EXPECT_EQ(count_closes(3s), 3);
}

TEST_F(ClientShedderTest, ClosesNoFasterThanSessionsAreReplaced) {
  int close_count = 0;
  for (int login_count = 0; login_count < 400; ++login_count) {
    close_count += count_closes(25ms);
    ASSERT_LE(close_count - login_count, 75);
    record_peer_login();
  }
  EXPECT_GT(close_count, 400);
}

TEST_F(ClientShedderTest, ClientsThatNeverReturnDoNotStopTheClosing) {
  ClientKey next_key = 0;
  EXPECT_EQ(count_successes(6s, [&] { return shedder_.claim_close(++next_key, time_); }), 150);
}

TEST_F(ClientShedderTest, ClientWithoutOtherNodeLosesOneSessionAndOneLogin) {
  EXPECT_TRUE(shedder_.claim_close(key, time_));
  EXPECT_EQ(shedder_.decide_login(key, time_), refuse);
  EXPECT_EQ(shedder_.decide_login(key, time_), undecided);
  EXPECT_EQ(count_closes(15s), 0);
  EXPECT_EQ(shedder_.decide_login(key, time_), admit_exempt);
  EXPECT_EQ(count_closes(100s), 0);
  EXPECT_EQ(shedder_.decide_login(key, time_), admit);
  EXPECT_EQ(shedder_.decide_login(key + 1, time_), refuse);
}

TEST_F(ClientShedderTest, RefusalExpires) {
  EXPECT_EQ(shedder_.decide_login(key, time_), refuse);
  EXPECT_EQ(shedder_.decide_login(key, time_ + 31s), refuse);
}

TEST_F(ClientShedderTest, PoolWithHostListIsNotMistakenForAReturningClient) {
  EXPECT_EQ(shedder_.decide_login(key, time_), refuse);
  EXPECT_EQ(shedder_.decide_login(key, time_), undecided);
  record_peer_login();
  for (int round = 0; round < 100; ++round, time_ += 500ms) {
    ASSERT_EQ(shedder_.decide_login(key, time_), refuse);
    ASSERT_EQ(shedder_.decide_login(key, time_), refuse);
    record_peer_login();
    record_peer_login();
  }
}

TEST_F(ClientShedderTest, ReturningClientDoesNotExemptOthersWithItsKey) {
  EXPECT_EQ(shedder_.decide_login(key, time_), refuse);
  record_peer_login();
  EXPECT_EQ(shedder_.decide_login(key, time_), refuse);
  time_ += 1s;
  EXPECT_EQ(shedder_.decide_login(key, time_), admit_exempt);
  EXPECT_EQ(shedder_.decide_login(key, time_), refuse);
  EXPECT_TRUE(shedder_.claim_close(key, time_));
}

TEST_F(ClientShedderTest, ClientWhoseOtherNodeHasFailedIsLeftAloneAndNotReported) {
  ASSERT_EQ(shedder_.decide_login(key, time_), refuse);
  record_peer_login();
  time_ += 5s;
  ASSERT_EQ(shedder_.decide_login(key, time_), refuse);
  time_ += ClientShedder::peer_login_timeout;
  EXPECT_EQ(shedder_.decide_login(key, time_), admit_exempt);
  EXPECT_EQ(shedder_.decide_login(key, time_), admit);
  EXPECT_TRUE(shedder_.take_logins().empty());
}

TEST_F(ClientShedderTest, LateReportOfAPeerResumesClosing) {
  EXPECT_EQ(shedder_.decide_login(key, time_), refuse);
  time_ += 1s;
  EXPECT_EQ(shedder_.decide_login(key, time_), admit_exempt);
  record_peer_login();
  EXPECT_TRUE(shedder_.claim_close(key, time_));
}

TEST_F(ClientShedderTest, ReadmitsAtTheGivenRateAndClosesNothing) {
  shedder_.set_mode(SheddingMode::readmitting, 50, time_);
  const auto try_login = [this] {
    const LoginVerdict verdict = shedder_.decide_login(key, time_);
    record_peer_login();
    return verdict == admit;
  };
  EXPECT_EQ(count_successes(2s, try_login), 100);
  EXPECT_EQ(count_closes(2s), 0);
}

TEST_F(ClientShedderTest, AdmitsClientsBeyondTheLimitOfItsTable) {
  for (ClientKey other_key = 0; other_key < ClientShedder::max_client_count; ++other_key) {
    ASSERT_EQ(shedder_.decide_login(other_key, time_), refuse);
  }
  EXPECT_EQ(shedder_.decide_login(ClientShedder::max_client_count, time_), admit);
}

TEST_F(ClientShedderTest, CountsEachActiveSessionOncePerInterval) {
  std::uint32_t first_interval = 0;
  std::uint32_t second_interval = 0;
  shedder_.record_request(first_interval);
  shedder_.record_request(first_interval);
  shedder_.record_request(second_interval);
  EXPECT_EQ(shedder_.take_active_session_count(), 2U);
  shedder_.record_request(first_interval);
  EXPECT_EQ(shedder_.take_active_session_count(), 1U);
}

}  // namespace
}  // namespace quorate::pgwire
