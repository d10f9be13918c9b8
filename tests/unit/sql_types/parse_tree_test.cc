#include <cstdint>
#include <span>
#include <string>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sql/parser/library_parser.h"
#include "sql/parser/message_members.h"
#include "sql/parser/nodes.h"

namespace quorate::sql {
namespace {

std::string pack_tree(const PgQuery__ParseResult& root) {
  std::string bytes(pg_query__parse_result__get_packed_size(&root), '\0');
  pg_query__parse_result__pack(&root, reinterpret_cast<std::uint8_t*>(bytes.data()));
  return bytes;
}

// The encoding does not show which pointers are null.
std::string list_null_pointers(const ProtobufCMessage& message) {
  std::string names;
  for (const auto& field : std::span(message.descriptor->fields, message.descriptor->n_fields)) {
    const bool is_repeated = field.label == PROTOBUF_C_LABEL_REPEATED;
    if (((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0 &&
         read_member<std::uint32_t>(message, field.quantifier_offset) != field.id) ||
        (field.type != PROTOBUF_C_TYPE_MESSAGE && field.type != PROTOBUF_C_TYPE_STRING)) {
      continue;
    }
    const auto* pointer = read_member<const ProtobufCMessage*>(message, field.offset);
    if (pointer == nullptr) {
      names += fmt::format(" {}", field.name);
    } else if (field.type == PROTOBUF_C_TYPE_MESSAGE) {
      for (const ProtobufCMessage* child :
           is_repeated ? std::span(reinterpret_cast<const ProtobufCMessage* const*>(pointer),
                                   read_member<std::size_t>(message, field.quantifier_offset))
                       : std::span(&pointer, 1)) {
        names += fmt::format(" {}({})", field.name, list_null_pointers(*child));
      }
    }
  }
  return names;
}

class ParseTreeTest : public testing::TestWithParam<const char*> {};

TEST_P(ParseTreeTest, CopyEqualsTheDecodedTree) {
  TreeArena arena;
  const PgQuery__ParseResult* copy = nullptr;
  pg_query_free_protobuf_parse_result(parse_into_arena(GetParam(), arena, copy));
  // This also reuses the memory of the library's first tree.
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(GetParam());
  ASSERT_EQ(result.error, nullptr) << result.error->message;
  const std::string expected_bytes(result.parse_tree.data, result.parse_tree.len);
  pg_query_free_protobuf_parse_result(result);
  pg_query_free_protobuf_parse_result(pg_query_parse_protobuf("DROP TABLE a, b, c, d, e, f, g"));
  const auto& decoded = arena.unpack_message<PgQuery__ParseResult>(
      pg_query__parse_result__descriptor, expected_bytes);
  EXPECT_EQ(pack_tree(*copy), expected_bytes);
  EXPECT_EQ(list_null_pointers(copy->base), list_null_pointers(decoded.base));
}

INSTANTIATE_TEST_SUITE_P(
    Statements, ParseTreeTest,
    testing::Values(
        "", "SELECT; SELECT 0, -1, 1.5, '', 'a', true, false, NULL, B'01', X'', $1",
        "SELECT DISTINCT a[1:], a[:2], (b).*, c IS NOT NULL, ARRAY[]::int[] FROM f() AS g, t",
        "SELECT * FROM ROWS FROM (f(1) AS (a int), g(b => '')) WITH ORDINALITY FOR UPDATE NOWAIT",
        "WITH RECURSIVE r AS (VALUES (1) UNION ALL TABLE r) SELECT count(*) FILTER (WHERE a) OVER "
        "(ROWS 1 PRECEDING), CASE WHEN a THEN 1 END FROM r GROUP BY CUBE (a), () LIMIT ALL",
        "INSERT INTO t VALUES (DEFAULT) ON CONFLICT (a) DO UPDATE SET (a, b) = (1, 2) RETURNING *",
        "MERGE INTO t USING s ON true WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN DO NOTHING",
        "CREATE TABLE t (a int PRIMARY KEY GENERATED ALWAYS AS IDENTITY, b interval second(2) "
        "REFERENCES u ON DELETE CASCADE) PARTITION BY RANGE (a) WITH (ttl = '')",
        "CREATE FUNCTION f(OUT int, VARIADIC a text[] = NULL) LANGUAGE sql BEGIN ATOMIC END",
        "DROP OPERATOR - (NONE, int); COMMENT ON TABLE t IS NULL; COMMENT ON TABLE t IS ''",
        "CREATE AGGREGATE a(*) (sfunc = f, stype = int); GRANT ALL (a) ON t TO PUBLIC",
        "BEGIN READ ONLY; SET a TO DEFAULT; FETCH ALL FROM c; COPY t FROM STDIN (HEADER); DO ''"));

}  // namespace
}  // namespace quorate::sql
