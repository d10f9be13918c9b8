#include "bench/tpcc/consistency.h"

#include <fmt/format.h>

namespace quorate::bench::tpcc {
namespace {

// The rows that violate each condition, in the specification's order. {0} joins each customer's
// delivered amount. Condition 11 holds as specified only until the first delivery, so it counts
// the deliveries too.
constexpr std::array violating_rows = {
    R"(warehouse LEFT JOIN (SELECT d_w_id, sum(d_ytd) AS amount FROM district GROUP BY 1) d
       ON d_w_id = w_id WHERE w_ytd IS DISTINCT FROM amount)",
    R"(district WHERE d_next_o_id - 1 IS DISTINCT FROM
       (SELECT max(o_id) FROM orders WHERE o_w_id = d_w_id AND o_d_id = d_id) OR d_next_o_id - 1 <>
       (SELECT max(no_o_id) FROM new_order WHERE no_w_id = d_w_id AND no_d_id = d_id))",
    R"((SELECT 1 FROM new_order GROUP BY no_w_id, no_d_id
       HAVING max(no_o_id) - min(no_o_id) + 1 <> count(*)) n)",
    R"(district WHERE (SELECT sum(o_ol_cnt) FROM orders WHERE o_w_id = d_w_id AND o_d_id = d_id)
       IS DISTINCT FROM (SELECT count(*) FROM order_line WHERE ol_w_id = d_w_id AND ol_d_id = d_id))",
    R"(orders LEFT JOIN new_order ON no_w_id = o_w_id AND no_d_id = o_d_id AND no_o_id = o_id
       WHERE (o_carrier_id IS NULL) = (no_o_id IS NULL))",
    R"(orders WHERE o_ol_cnt <> (SELECT count(*) FROM order_line
       WHERE ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id))",
    R"(order_line JOIN orders ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id
       WHERE (ol_delivery_d IS NULL) <> (o_carrier_id IS NULL))",
    R"(warehouse LEFT JOIN (SELECT h_w_id, sum(h_amount) AS amount FROM history GROUP BY 1) h
       ON h_w_id = w_id WHERE w_ytd IS DISTINCT FROM amount)",
    R"(district LEFT JOIN (SELECT h_w_id, h_d_id, sum(h_amount) AS amount FROM history
       GROUP BY 1, 2) h ON h_w_id = d_w_id AND h_d_id = d_id WHERE d_ytd IS DISTINCT FROM amount)",
    R"(customer {0} LEFT JOIN (SELECT h_c_w_id, h_c_d_id, h_c_id, sum(h_amount) AS paid_amount
       FROM history GROUP BY 1, 2, 3) h ON h_c_w_id = c_w_id AND h_c_d_id = c_d_id AND h_c_id = c_id
       WHERE c_balance IS DISTINCT FROM coalesce(delivered_amount, 0) - paid_amount)",
    R"(district WHERE (SELECT count(*) FROM orders WHERE o_w_id = d_w_id AND o_d_id = d_id) -
       (SELECT count(*) FROM new_order WHERE no_w_id = d_w_id AND no_d_id = d_id) IS DISTINCT FROM
       (SELECT 2100 + sum(c_delivery_cnt) FROM customer WHERE c_w_id = d_w_id AND c_d_id = d_id))",
    "customer {0} WHERE c_balance + c_ytd_payment <> coalesce(delivered_amount, 0)",
};

constexpr std::string_view delivered_amount_join = R"(LEFT JOIN
    (SELECT o_w_id, o_d_id, o_c_id, sum(ol_amount) AS delivered_amount
     FROM orders JOIN order_line ON ol_w_id = o_w_id AND ol_d_id = o_d_id AND ol_o_id = o_id
     WHERE ol_delivery_d IS NOT NULL AND ol_amount <> 0 GROUP BY 1, 2, 3) o
    ON o_w_id = c_w_id AND o_d_id = c_d_id AND o_c_id = c_id)";

std::int64_t query_integer(BlockingConnection& connection, const std::string& sql) {
  std::int64_t value = -1;
  connection.run_query(sql, [&](auto columns) { value = parse_integer(columns[0]); });
  return value;
}

}  // namespace

Totals read_totals(BlockingConnection& connection) {
  return {query_integer(connection, "SELECT count(*) FROM orders"),
          query_integer(connection, "SELECT count(o_carrier_id) FROM orders"),
          query_integer(connection, "SELECT (100 * sum(w_ytd))::bigint FROM warehouse")};
}

std::vector<std::string> find_violations(BlockingConnection& connection, const Totals& min_totals,
                                         const Totals& max_totals) {
  std::vector<std::string> violations;
  for (std::size_t index = 0; index < violating_rows.size(); ++index) {
    const std::string rows =
        fmt::format(fmt::runtime(violating_rows[index]), delivered_amount_join);
    if (const std::int64_t row_count = query_integer(connection, "SELECT count(*) FROM " + rows)) {
      violations.push_back(fmt::format("condition {}: row_count={}", index + 1, row_count));
    }
  }
  const Totals totals = read_totals(connection);
  const auto check_total = [&](std::string_view name, std::int64_t Totals::* member) {
    if (totals.*member < min_totals.*member || totals.*member > max_totals.*member) {
      violations.push_back(fmt::format("{}={}, expected {} to {}", name, totals.*member,
                                       min_totals.*member, max_totals.*member));
    }
  };
  check_total("order_count", &Totals::order_count);
  check_total("delivered_order_count", &Totals::delivered_order_count);
  check_total("paid_cent_count", &Totals::paid_cent_count);
  return violations;
}

}  // namespace quorate::bench::tpcc
