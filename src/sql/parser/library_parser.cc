// libpg_query builds its tree as protobuf messages, and returns only their encoding. To encode and
// decode them takes several times as long as to parse. So the linker redirects the library's two
// calls of the encoder to this file, which copies the messages. See
// journal/unprepared-statements.md.

#include "sql/parser/library_parser.h"

#include <exception>

#include "sql/parser/nodes.h"

namespace quorate::sql {
namespace {

struct TreeCapture {
  TreeArena& arena;
  const ProtobufCMessage* root = nullptr;
  // It must not unwind the library's frames.
  std::exception_ptr exception;
};

// The library never suspends a fiber.
constinit thread_local TreeCapture* current_capture = nullptr;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the names of --wrap.
extern "C" {

std::size_t __real_pg_query__parse_result__get_packed_size(const PgQuery__ParseResult* root);
std::size_t __real_pg_query__parse_result__pack(const PgQuery__ParseResult* root,
                                                std::uint8_t* output);

// The library passes the result to malloc(), so it is not zero.
[[gnu::used]] std::size_t __wrap_pg_query__parse_result__get_packed_size(
    const PgQuery__ParseResult* root) {
  return current_capture != nullptr ? 1 : __real_pg_query__parse_result__get_packed_size(root);
}

[[gnu::used]] std::size_t __wrap_pg_query__parse_result__pack(const PgQuery__ParseResult* root,
                                                              std::uint8_t* output) {
  if (current_capture == nullptr) {
    return __real_pg_query__parse_result__pack(root, output);
  }
  try {
    current_capture->root = current_capture->arena.copy_message(root->base);
  } catch (...) {
    current_capture->exception = std::current_exception();
  }
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

PgQueryProtobufParseResult parse_into_arena(const char* text, TreeArena& arena,
                                            const PgQuery__ParseResult*& root) {
  TreeCapture capture{arena};
  current_capture = &capture;
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(text);
  current_capture = nullptr;
  if (capture.exception) {
    pg_query_free_protobuf_parse_result(result);
    std::rethrow_exception(capture.exception);
  }
  QUORATE_ASSERT(result.error != nullptr || capture.root != nullptr,
                 "libpg_query has not called the wrapped encoder");
  root = reinterpret_cast<const PgQuery__ParseResult*>(capture.root);
  return result;
}

}  // namespace quorate::sql
