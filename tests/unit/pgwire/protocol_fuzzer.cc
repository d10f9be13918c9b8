// Feeds arbitrary bytes to the handshake and to an authenticated session. The replies must always
// be well-formed messages.

#include <array>

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "common/assert.h"
#include "pgwire/handshake.h"
#include "test_client.h"

namespace quorate::pgwire {
namespace {

constexpr std::array statement_texts{
    "",
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
    "SAVEPOINT a",
    "ROLLBACK TO a",
    "SELECT * FROM t",
    "SELECT $1::numeric, $2::int[]",
    "SELECT 1 / (id - 2) FROM t",
    "INSERT INTO t VALUES ($1, $2) RETURNING *",
    "UPDATE t SET note = 'x' RETURNING id",
    "DELETE FROM t WHERE id > 3",
    "BEGIN; ALTER TABLE t ADD extra int; SAVEPOINT a",
    "COPY t FROM STDIN",
    "COPY t TO STDOUT",
    "DECLARE a CURSOR FOR SELECT id FROM t",
    "DECLARE a SCROLL CURSOR WITH HOLD FOR SELECT * FROM t",
    "FETCH 2 FROM a",
    "FETCH BACKWARD ALL FROM a",
    "MOVE ABSOLUTE 2 IN a",
    "CLOSE ALL",
    "PREPARE a AS SELECT id, note, id FROM t",
    "EXECUTE a",
    "DEALLOCATE ALL",
    "DISCARD ALL",
    "SET LOCAL search_path = ''",
    "SET LOCAL quorate.read_consistency = linearizable",
    "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
    "SHOW ALL",
    "SELECT $1",
};

// Mostly valid messages, so that sequences reach deep session states.
std::string generate_message(FuzzedDataProvider& input) {
  const auto pick_name = [&input] { return std::string(input.ConsumeBool() ? "a" : "") + '\0'; };
  const auto pick_count = [&input] { return input.ConsumeIntegralInRange<std::size_t>(0, 3); };
  const auto pick_formats = [&] {
    const std::size_t count = pick_count();
    std::string bytes = encode_integer(count, 2);
    for (std::size_t index = 0; index < count; ++index) {
      bytes += encode_integer(input.ConsumeBool() ? 1 : 0, 2);
    }
    return bytes;
  };
  const char type = input.PickValueInArray({'Q', 'P', 'B', 'E', 'D', 'C', 'S', 'H', 'c', 'd', '?'});
  std::string body;
  if (type == 'Q' && input.ConsumeBool()) {
    // Exercises the scanner for literals. The alphabet cannot spell a call that runs for long.
    std::string text = "UPDATE t SET note = 'x' WHERE id = ";
    for (const unsigned char byte : input.ConsumeRandomLengthString(12)) {
      constexpr std::string_view alphabet = "0129-+.,'\"()$;/*: e\n";
      text.push_back(alphabet[byte % alphabet.size()]);
    }
    return make_query(text);
  }
  if (type == 'Q') {
    return make_query(input.PickValueInArray(statement_texts));
  }
  if (type == 'P') {
    body = pick_name();
    body += input.PickValueInArray(statement_texts) + std::string(1, '\0');
    const std::size_t count = pick_count();
    body += encode_integer(count, 2);
    for (std::size_t index = 0; index < count; ++index) {
      body += encode_integer(input.ConsumeIntegral<std::uint16_t>(), 4);
    }
  } else if (type == 'B') {
    body = pick_name();
    body += pick_name();
    body += pick_formats();
    const std::size_t count = pick_count();
    body += encode_integer(count, 2);
    for (std::size_t index = 0; index < count; ++index) {
      const std::string value = input.ConsumeRandomLengthString(40);
      body += encode_integer(value.size(), 4) + value;
    }
    body += pick_formats();
  } else if (type == 'E') {
    body = pick_name();
    body += encode_integer(pick_count(), 4);
  } else if (type == 'D' || type == 'C') {
    body = input.ConsumeBool() ? "P" : "S";
    body += pick_name();
  } else if (type == 'd') {
    body = input.ConsumeRandomLengthString(40);
  } else if (type == '?') {
    const char raw_type = input.ConsumeIntegral<char>();
    // Query text is the parser's input, and could run without bound.
    return make_message(raw_type == 'Q' || raw_type == 'P' ? 'B' : raw_type,
                        input.ConsumeRandomLengthString(100));
  }
  return make_message(type, body);
}

// Restores the table if an earlier input committed anything, so that inputs are independent.
void restore_table(TestDatabase& node) {
  static std::uint64_t restored_commit_count = 0;
  const TransactionManager& manager = node.database.get_transaction_manager();
  if (manager.get_statistics().commit_count != restored_commit_count) {
    TestClient(node.engine)
        .run_query(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, note text);"
            "INSERT INTO t (id) VALUES (1), (2), (3)");
    restored_commit_count = manager.get_statistics().commit_count;
  }
}

void fuzz_session(sql::Engine& engine, FuzzedDataProvider& input) {
  TestClient client(engine);
  client.stream.max_read_size = input.ConsumeIntegralInRange<std::size_t>(1, 256);
  std::string messages;
  while (input.remaining_bytes() > 0) {
    messages += generate_message(input);
  }
  const std::string summary = client.exchange(messages);
  QUORATE_ASSERT(summary.find("E(XX") == std::string::npos, "internal error: {}", summary);
}

void fuzz_handshake(sql::Engine& engine, FuzzedDataProvider& input) {
  using namespace std::string_literals;
  MemoryStream stream;
  if (input.ConsumeBool()) {
    stream.input = make_message('-', "\0\3\0\0user\0admin\0options\0"s +
                                         input.ConsumeRandomLengthString(30) + "\0\0"s)
                       .substr(1);
    const std::string first = input.ConsumeRandomLengthString(60);
    stream.input += make_message('p', "SCRAM-SHA-256\0"s + encode_integer(first.size(), 4) + first);
    stream.input += make_message('p', input.ConsumeRandomLengthString(200));
  }
  stream.input += input.ConsumeRemainingBytesAsString();
  MessageReader reader(stream);
  ProtocolChannel channel(stream, reader);
  const ClientAccessSource get_access = [] { return std::make_shared<const ClientAccess>(); };
  Handshake handshake(engine, stream, reader, channel, {.is_same_host = true}, get_access);
  QUORATE_ASSERT(handshake.process_input() != HandshakeResult::authenticated,
                 "authenticated without the password");
}

}  // namespace
}  // namespace quorate::pgwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace quorate;
  static pgwire::TestDatabase& node = *new pgwire::TestDatabase();
  FuzzedDataProvider input(data, size);
  try {
    if (input.ConsumeIntegralInRange(0, 3) == 0) {
      pgwire::fuzz_handshake(node.engine, input);
    } else {
      pgwire::restore_table(node);
      pgwire::fuzz_session(node.engine, input);
    }
  } catch (const sql::SqlError& error) {
    spdlog::trace("refused: {}", error.what());
  } catch (const sql::ConnectionClosedError& error) {
    spdlog::trace("closed: {}", error.what());
  }
  return 0;
}
