#pragma once

#include <array>
#include <string>
#include <vector>

#include "bench/backend.h"
#include "bench/tpcc/random_input.h"

namespace quorate::bench::tpcc {

enum class TransactionType : std::uint8_t {
  new_order,
  payment,
  order_status,
  delivery,
  stock_level
};
// Both are indexed by TransactionType.
inline constexpr std::array transaction_names = {"new_order", "payment", "order_status", "delivery",
                                                 "stock_level"};
inline constexpr std::array transaction_percents = {45, 43, 4, 4, 4};

// What the tables hold, or what transactions add to them.
struct Totals {
  std::int64_t order_count = 0;
  std::int64_t delivered_order_count = 0;
  std::int64_t paid_cent_count = 0;

  void merge_from(const Totals& other) {
    order_count += other.order_count;
    delivered_order_count += other.delivered_order_count;
    paid_cent_count += other.paid_cent_count;
  }
};

struct TransactionInput {
  TransactionType type;
  int warehouse_id;
  int warehouse_count;
  // Determines the other inputs, so that a retry repeats them.
  std::uint64_t seed;
};

// Runs the statements between BEGIN and COMMIT, one round trip each. Returns nullopt for the orders
// that name an unknown item, which must be rolled back. Throws DatabaseError, or std::runtime_error
// if a row is missing.
std::optional<Totals> run_statements(PostgresConnection& connection, const TransactionInput& input);

}  // namespace quorate::bench::tpcc
