#include "sql/parser/parser.h"

#include <string>

#include <gtest/gtest.h>
#include <pg_query.h>

#include "sql/parser/nodes.h"
#include "sql/parser/tree_arena.h"

namespace quorate::sql {
namespace {

std::string pack_node(const Node& node) {
  std::string bytes(protobuf_c_message_get_packed_size(&node.base), '\0');
  protobuf_c_message_pack(&node.base, reinterpret_cast<std::uint8_t*>(bytes.data()));
  return bytes;
}

TEST(ParserTest, CopiedTreeEqualsTheSerializedTreeOfTheLibrary) {
  const std::string text = R"(
      SELECT DISTINCT '', NULL, true, 0, -1.5, B'01', a[1:], t.*, count(*) OVER (ORDER BY 1 DESC)
        FROM t LEFT JOIN LATERAL generate_series(1, $1) g ON b IN (1, 2) FOR UPDATE SKIP LOCKED;
      WITH r AS (DELETE FROM t RETURNING *) INSERT INTO u (a) VALUES (DEFAULT), ('x'::varchar(3))
        ON CONFLICT (a) DO UPDATE SET a = excluded.a;
      CREATE TABLE v (a int GENERATED ALWAYS AS IDENTITY REFERENCES t ON DELETE CASCADE);
      COMMIT)";
  const std::vector<ParsedStatement> statements = parse_statements(text);

  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(text.c_str());
  TreeArena arena;
  const auto& expected = arena.unpack_message<PgQuery__ParseResult>(
      pg_query__parse_result__descriptor, {result.parse_tree.data, result.parse_tree.len});
  pg_query_free_protobuf_parse_result(result);

  // Overwrites the library's memory, into which the copy must not point.
  ASSERT_EQ(parse_statements("SELECT '" + std::string(2000, 'x') + "'").size(), 1);

  ASSERT_EQ(statements.size(), 4);
  ASSERT_EQ(expected.n_stmts, 4);
  for (std::size_t index = 0; index < statements.size(); ++index) {
    EXPECT_EQ(pack_node(*statements[index].node), pack_node(*expected.stmts[index]->stmt));
  }
}

}  // namespace
}  // namespace quorate::sql
