#include <array>
#include <future>

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <libpq-fe.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "pgwire/sql_server.h"
#include "support/wait_until.h"
#include "test_client.h"

namespace quorate::pgwire {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using PgConnection = std::unique_ptr<PGconn, decltype(&PQfinish)>;

// Returns the first value, the command tag, or the SQLSTATE.
std::string run_query(const PgConnection& connection, const std::string& text) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection.get(), text.c_str()),
                                                             PQclear);
  if (PQresultStatus(result.get()) == PGRES_TUPLES_OK) {
    return PQgetvalue(result.get(), 0, 0);
  }
  if (PQresultStatus(result.get()) == PGRES_COMMAND_OK) {
    return PQcmdStatus(result.get());
  }
  const char* sqlstate = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
  return sqlstate != nullptr ? sqlstate : PQerrorMessage(connection.get());
}

// Blocks until the server closes the socket, and returns the summary of what it sent.
std::string read_until_closed(int descriptor) {
  std::string bytes;
  std::array<char, 512> buffer{};
  for (pollfd request{.fd = descriptor, .events = POLLIN}; poll(&request, 1, -1) == 1;) {
    const ssize_t byte_count = read(descriptor, buffer.data(), buffer.size());
    if (byte_count <= 0) {
      break;
    }
    bytes.append(buffer.data(), static_cast<std::size_t>(byte_count));
  }
  return summarize_messages(bytes);
}

class ServerTest : public testing::Test {
 protected:
  void start_server(SqlServerOptions options = {}) {
    server = SqlServer::start(node.engine, std::move(options)).value();
  }
  PgConnection open_connection(const std::string& parameters = "") {
    const std::string text =
        fmt::format("host=127.0.0.1 port={} user=admin password={} dbname=quorate {}",
                    server->get_port(), test_password, parameters);
    return {PQconnectdb(text.c_str()), PQfinish};
  }
  std::string get_login_error(const std::string& parameters) {
    return PQerrorMessage(open_connection(parameters).get());
  }
  void wait_until_sleeping() {
    TestClient observer(node.engine);
    ASSERT_TRUE(wait_until([&] {
      return observer.run_query(
                 "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND "
                 "query = 'SELECT pg_sleep(1000)'") == "T D(1) C(SELECT 1) Z(I)";
    }));
  }

  TestDatabase node;
  std::unique_ptr<SqlServer> server;
};

TEST_F(ServerTest, AuthenticatesAndAppliesOptions) {
  start_server();
  EXPECT_EQ(
      run_query(open_connection("options='-c statement_timeout=90s'"), "SHOW statement_timeout"),
      "90s");
  EXPECT_THAT(get_login_error("password=wrong"), HasSubstr("password authentication failed"));
  EXPECT_THAT(get_login_error("user=absent"), HasSubstr("password authentication failed"));
  EXPECT_THAT(get_login_error("dbname=other"), HasSubstr("database \"other\" does not exist"));
  EXPECT_THAT(get_login_error("options='-c absent=1'"), HasSubstr("unrecognized configuration"));
  EXPECT_EQ(server->get_statistics().authentication_failure_count, 2);
}

TEST_F(ServerTest, RefusesConnectionsPastTheLimitButStillCancels) {
  start_server({.max_connection_count = 1});
  const PgConnection connection = open_connection();
  EXPECT_THAT(get_login_error(""), HasSubstr("too many clients"));
  const std::unique_ptr<PGcancel, decltype(&PQfreeCancel)> cancel(PQgetCancel(connection.get()),
                                                                  PQfreeCancel);
  auto result = std::async([&] { return run_query(connection, "SELECT pg_sleep(1000)"); });
  wait_until_sleeping();
  std::array<char, 256> error{};
  ASSERT_EQ(PQcancel(cancel.get(), error.data(), error.size()), 1) << error.data();
  EXPECT_EQ(result.get(), "57014");
  EXPECT_EQ(run_query(connection, "SELECT 1"), "1");
}

TEST_F(ServerTest, ClosesAConnectionThatDoesNotAuthenticate) {
  start_server({.authentication_timeout = 10ms});
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const sockaddr_in address{AF_INET, htons(server->get_port()), {htonl(INADDR_LOOPBACK)}};
  ASSERT_EQ(connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
  EXPECT_EQ(read_until_closed(descriptor), "E(57014)");
  close(descriptor);
}

TEST_F(ServerTest, EndsAnIdleTransactionAfterItsTimeout) {
  start_server();
  const PgConnection connection = open_connection();
  const std::string request = make_query("BEGIN; SET idle_in_transaction_session_timeout = 10");
  ASSERT_EQ(write(PQsocket(connection.get()), request.data(), request.size()), request.size());
  EXPECT_EQ(read_until_closed(PQsocket(connection.get())), "C(BEGIN) C(SET) Z(T) E(25P03)");
}

TEST_F(ServerTest, LongQueryDoesNotBlockItsThread) {
  start_server({.thread_count = 1});
  const PgConnection busy = open_connection();
  PQsendQuery(busy.get(), "SELECT count(*) FROM generate_series(1, 1000000000000)");
  const PgConnection other = open_connection();
  EXPECT_EQ(
      run_query(other, fmt::format("SELECT pg_terminate_backend({})", PQbackendPID(busy.get()))),
      "t");
  EXPECT_THAT(read_until_closed(PQsocket(busy.get())), HasSubstr("E(57P01)"));
}

TEST_F(ServerTest, ParsesALongTextOnAnotherThread) {
  start_server();
  const PgConnection connection = open_connection();
  const std::string padding(100'000, ' ');
  EXPECT_EQ(run_query(connection, padding + "SELECT 7"), "7");
  EXPECT_EQ(run_query(connection, padding + "SELEC 7"), "42601");
}

TEST_F(ServerTest, DrainLetsOpenTransactionsFinish) {
  start_server();
  const PgConnection idle = open_connection();
  const PgConnection working = open_connection();
  ASSERT_EQ(run_query(working, "BEGIN; CREATE TABLE parcels (id int)"), "CREATE TABLE");
  auto drained = std::async([this] { server->drain(1h); });
  EXPECT_EQ(read_until_closed(PQsocket(idle.get())), "E(57P01)");
  EXPECT_EQ(PQstatus(open_connection().get()), CONNECTION_BAD);
  EXPECT_EQ(run_query(working, "COMMIT"), "COMMIT");
  drained.get();
  EXPECT_EQ(TestClient(node.engine).run_query("TABLE parcels"), "T C(SELECT 0) Z(I)");
}

TEST_F(ServerTest, DestructionInterruptsStatementsAndStalledReaders) {
  start_server();
  const PgConnection stalled = open_connection();
  const PgConnection sleeping = open_connection();
  PQsendQuery(stalled.get(), "SELECT generate_series(1, 1000000000000)");
  PQsendQuery(sleeping.get(), "SELECT pg_sleep(1000)");
  wait_until_sleeping();
  server.reset();
  EXPECT_EQ(read_until_closed(PQsocket(sleeping.get())), "T E(57P01)");
}

}  // namespace
}  // namespace quorate::pgwire
