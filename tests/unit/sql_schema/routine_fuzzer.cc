// Checks that the body of a routine gives an error or a program whose jumps stay within it.

#include <cstdint>

#include "common/assert.h"
#include "sql/catalog/routine.h"
#include "sql/routines/program.h"

namespace quorate::sql {
namespace {

// A byte above 127 stands for one of these, so that short random inputs reach every statement.
constexpr std::string_view phrases[] = {";",
                                        "a",
                                        "r",
                                        "c",
                                        "1",
                                        ",",
                                        "'text %'",
                                        "$1",
                                        "r.f",
                                        "a[1]",
                                        "(a)",
                                        "..",
                                        ":=",
                                        "<<b>>",
                                        "b",
                                        "DECLARE",
                                        "v int;",
                                        "v CONSTANT a%TYPE NOT NULL := 1;",
                                        "v t%ROWTYPE;",
                                        "v ALIAS FOR $1;",
                                        "k SCROLL CURSOR (p int) FOR SELECT p;",
                                        "BEGIN",
                                        "END",
                                        "END;",
                                        "EXCEPTION WHEN others THEN",
                                        "WHEN",
                                        "SQLSTATE '22012'",
                                        "OR",
                                        "THEN",
                                        "IF a THEN",
                                        "ELSIF",
                                        "ELSE",
                                        "END IF;",
                                        "CASE",
                                        "CASE a WHEN 1, 2 THEN",
                                        "END CASE;",
                                        "LOOP",
                                        "END LOOP;",
                                        "WHILE",
                                        "FOR r IN",
                                        "FOR i IN REVERSE 1..2 BY 1 LOOP",
                                        "FOREACH a SLICE 1 IN ARRAY",
                                        "EXIT",
                                        "CONTINUE",
                                        "RETURN",
                                        "NEXT",
                                        "QUERY",
                                        "EXECUTE",
                                        "USING",
                                        "RAISE",
                                        "NOTICE",
                                        "HINT = a",
                                        "ASSERT",
                                        "PERFORM",
                                        "SELECT a",
                                        "INTO",
                                        "STRICT",
                                        "INSERT INTO t VALUES (a)",
                                        "CALL p(a)",
                                        "GET DIAGNOSTICS a = ROW_COUNT",
                                        "GET STACKED DIAGNOSTICS a =",
                                        "OPEN",
                                        "k(p := 1)",
                                        "FOR",
                                        "FETCH",
                                        "MOVE",
                                        "ABSOLUTE",
                                        "FROM",
                                        "CLOSE",
                                        "COMMIT",
                                        "AND CHAIN",
                                        "NULL;",
                                        "a := 1;"};

void check_body(const std::string& body, RoutineLanguage language, Type result_type) {
  const Routine routine{
      .language = language,
      .parameters = {{"a", types::int4}, {"r", types::record}, {"c", types::refcursor}},
      .result_type = result_type,
      .returns_set = result_type.is(types::int4),
      .body = body};
  try {
    const Program program = parse_routine(routine);
    for (const Instruction& instruction : program.instructions) {
      std::visit(
          [&](const auto& operation) {
            if constexpr (requires { Address{operation.target}; }) {
              QUORATE_ASSERT(operation.target < program.instructions.size(), "a jump leaves {:?}",
                             body);
            }
          },
          instruction.operation);
    }
  } catch (const SqlError& error) {
    QUORATE_ASSERT(error.sqlstate != SqlState::internal_error, "unexpected error: {}",
                   error.message);
  }
}

void check_input(std::span<const std::uint8_t> input) {
  std::string text;
  for (const std::uint8_t byte : input) {
    text += byte >= 128 ? fmt::format(" {} ", phrases[byte % std::size(phrases)])
                        : std::string(byte != 0 ? 1 : 0, static_cast<char>(byte));
  }
  check_body(text, RoutineLanguage::sql, types::int4);
  check_body(text, RoutineLanguage::plpgsql, types::void_type);
  check_body("BEGIN " + text + "; END", RoutineLanguage::plpgsql,
             input.size() % 2 == 0 ? types::int4 : types::trigger);
}

}  // namespace
}  // namespace quorate::sql

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  quorate::sql::check_input({data, size});
  return 0;
}
