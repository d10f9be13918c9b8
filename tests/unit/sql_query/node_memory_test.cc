#include "sql/context/node_memory.h"

#include <gtest/gtest.h>

namespace quorate::sql {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20U;

TEST(NodeMemoryTest, FreeMemoryIsNotGrantedAgainBeforeItIsAllocated) {
  NodeMemory node(
      mebibyte, [] { return std::int64_t{100} * mebibyte; }, std::make_shared<CacheLoan>());
  const auto get_allocated_size = [] { return std::int64_t{0}; };
  RequestMemory first(node, get_allocated_size);
  RequestMemory second(node, get_allocated_size);

  first.check_usage(60 * mebibyte);
  EXPECT_THROW(second.check_usage(60 * mebibyte), SqlError);
  second.reset_usage();
  EXPECT_NO_THROW(second.check_usage(40 * mebibyte));
  first.reset_usage();
  EXPECT_NO_THROW(second.check_usage(100 * mebibyte));
}

TEST(NodeMemoryTest, InterruptEndsTheWaitForBorrowedMemory) {
  const auto loan = std::make_shared<CacheLoan>();
  loan->borrowed_size = 100 * mebibyte;
  NodeMemory node(mebibyte, [] { return std::int64_t{0}; }, loan);
  RequestMemory request(node, [] { return std::int64_t{0}; });

  try {
    request.check_usage(60 * mebibyte,
                        [] { throw SqlError(SqlState::query_canceled, "canceled"); });
    ADD_FAILURE() << "check_usage() admitted the request";
  } catch (const SqlError& error) {
    EXPECT_EQ(error.sqlstate, SqlState::query_canceled);
  }

  EXPECT_EQ(loan->awaited_size, 0);
  request.reset_usage();
  EXPECT_EQ(node.get_request_byte_count(), 0);
}

}  // namespace
}  // namespace quorate::sql
