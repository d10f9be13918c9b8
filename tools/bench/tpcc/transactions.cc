#include "bench/tpcc/transactions.h"

#include <algorithm>

#include <fmt/format.h>

#include "common/assert.h"

namespace quorate::bench::tpcc {
namespace {

using Row = std::vector<std::string>;

struct OrderLine {
  int item_id;
  int supply_warehouse_id;
  int quantity;

  auto operator<=>(const OrderLine&) const = default;
};

// Correct at READ COMMITTED and above.
class TransactionRunner {
 public:
  TransactionRunner(PostgresConnection& connection, const TransactionInput& input)
      : connection_(connection),
        random_(input.seed),
        warehouse_count_(input.warehouse_count),
        warehouse_id_(input.warehouse_id) {}

  std::optional<Totals> run_new_order() {
    const int customer_id = random_.draw_customer_id();
    const std::vector<OrderLine> lines = draw_order_lines();
    const bool is_local = std::ranges::count(lines, warehouse_id_,
                                             &OrderLine::supply_warehouse_id) == std::ssize(lines);
    query_row(R"(SELECT w_tax, c_discount, c_last, c_credit FROM warehouse, customer
        WHERE w_id = $1 AND c_w_id = $1 AND c_d_id = $2 AND c_id = $3)",
              warehouse_id_, district_id_, customer_id);
    const std::int64_t order_id = parse_integer(query_row(
        "SELECT d_next_o_id, d_tax FROM district WHERE d_w_id = $1 AND d_id = $2 FOR UPDATE",
        warehouse_id_, district_id_)[0]);
    run_query("UPDATE district SET d_next_o_id = $3 WHERE d_w_id = $1 AND d_id = $2", warehouse_id_,
              district_id_, order_id + 1);
    run_query("INSERT INTO orders VALUES ($1, $2, $3, $4, localtimestamp, NULL, $5, $6)",
              warehouse_id_, district_id_, order_id, customer_id, lines.size(), is_local ? 1 : 0);
    run_query("INSERT INTO new_order VALUES ($1, $2, $3)", warehouse_id_, district_id_, order_id);
    for (std::size_t index = 0; index < lines.size(); ++index) {
      if (!add_order_line(order_id, index + 1, lines[index])) {
        return std::nullopt;
      }
    }
    return Totals{.order_count = 1};
  }

  Totals run_payment() {
    const int cent_count = random_.draw_integer(100, 500'000);
    const std::string amount = format_amount(cent_count);
    const bool is_remote = random_.draw_boolean(15);
    const int customer_warehouse_id = is_remote ? draw_remote_warehouse_id() : warehouse_id_;
    const int customer_district_id = is_remote ? draw_district_id() : district_id_;
    const Row warehouse = query_row(
        "UPDATE warehouse SET w_ytd = w_ytd + $2 WHERE w_id = $1 RETURNING w_name, w_address",
        warehouse_id_, amount);
    const Row district = query_row(R"(UPDATE district SET d_ytd = d_ytd + $3
        WHERE d_w_id = $1 AND d_id = $2 RETURNING d_name, d_address)",
                                   warehouse_id_, district_id_, amount);
    const std::int64_t customer_id = select_customer(customer_warehouse_id, customer_district_id);
    const Row customer =
        query_row(R"(UPDATE customer SET c_balance = c_balance - $4,
        c_ytd_payment = c_ytd_payment + $4, c_payment_cnt = c_payment_cnt + 1
        WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3 RETURNING c_credit, c_first, c_middle,
        c_last, c_address, c_phone, c_since, c_credit_lim, c_discount, c_balance)",
                  customer_warehouse_id, customer_district_id, customer_id, amount);
    if (customer[0] == "BC") {
      run_query(R"(UPDATE customer SET c_data = left($4 || c_data, 500)
          WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3)",
                customer_warehouse_id, customer_district_id, customer_id,
                fmt::format("{} {} {} {} {} {} ", customer_id, customer_district_id,
                            customer_warehouse_id, district_id_, warehouse_id_, amount));
    }
    run_query("INSERT INTO history VALUES ($1, $2, $3, $4, $5, localtimestamp, $6, $7)",
              customer_warehouse_id, customer_district_id, customer_id, warehouse_id_, district_id_,
              amount, warehouse[0] + "    " + district[0]);
    return {.paid_cent_count = cent_count};
  }

  Totals run_order_status() {
    const std::int64_t customer_id = select_customer(warehouse_id_, district_id_);
    query_row(R"(SELECT c_balance, c_first, c_middle, c_last FROM customer
        WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3)",
              warehouse_id_, district_id_, customer_id);
    const Row order = query_row(R"(SELECT o_id, o_ol_cnt, o_entry_d, o_carrier_id FROM orders
        WHERE o_w_id = $1 AND o_d_id = $2 AND o_c_id = $3 ORDER BY o_id DESC LIMIT 1)",
                                warehouse_id_, district_id_, customer_id);
    const auto lines = run_query(R"(SELECT ol_i_id, ol_supply_w_id, ol_quantity, ol_amount,
        ol_delivery_d FROM order_line WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3)",
                                 warehouse_id_, district_id_, order[0]);
    if (std::ssize(lines) != parse_integer(order[1])) {
      throw std::runtime_error(fmt::format("the order with o_id={} and o_ol_cnt={} has {} lines",
                                           order[0], order[1], lines.size()));
    }
    return {};
  }

  Totals run_delivery() {
    const int carrier_id = random_.draw_integer(1, 10);
    Totals totals;
    for (int district_id = 1; district_id <= districts_per_warehouse; ++district_id) {
      totals.delivered_order_count += deliver_oldest_order(district_id, carrier_id) ? 1 : 0;
    }
    return totals;
  }

  Totals run_stock_level() {
    const std::int64_t next_order_id =
        parse_integer(query_row("SELECT d_next_o_id FROM district WHERE d_w_id = $1 AND d_id = $2",
                                warehouse_id_, district_id_)[0]);
    query_row(R"(SELECT count(DISTINCT s_i_id) FROM order_line, stock
        WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id >= $3 AND ol_o_id < $4
        AND s_w_id = $1 AND s_i_id = ol_i_id AND s_quantity < $5)",
              warehouse_id_, district_id_, next_order_id - 20, next_order_id,
              random_.draw_integer(10, 20));
    return {};
  }

 private:
  std::vector<Row> run_query(const char* sql, const auto&... parameters) {
    std::vector<Row> rows;
    connection_.run_prepared_query(
        sql, std::array{fmt::to_string(parameters)...},
        [&](auto columns) { rows.emplace_back(columns.begin(), columns.end()); });
    return rows;
  }

  Row query_row(const char* sql, const auto&... parameters) {
    std::vector<Row> rows = run_query(sql, parameters...);
    if (rows.size() != 1) {
      throw std::runtime_error(fmt::format("row_count={} instead of 1 for: {}", rows.size(), sql));
    }
    return std::move(rows.front());
  }

  int draw_district_id() { return random_.draw_integer(1, districts_per_warehouse); }

  int draw_remote_warehouse_id() {
    const int offset = random_.draw_integer(0, std::max(warehouse_count_ - 2, 0));
    return 1 + (warehouse_id_ + offset) % warehouse_count_;
  }

  // Sorted, so that orders lock their stock without deadlocks.
  std::vector<OrderLine> draw_order_lines() {
    std::vector<OrderLine> lines(random_.draw_integer(5, 15));
    for (OrderLine& line : lines) {
      line = {random_.draw_item_id(),
              random_.draw_boolean(1) ? draw_remote_warehouse_id() : warehouse_id_,
              random_.draw_integer(1, 10)};
    }
    std::ranges::sort(lines);
    if (random_.draw_boolean(1)) {
      lines.back().item_id = item_count + 1;
    }
    return lines;
  }

  // Returns false if the item does not exist.
  bool add_order_line(std::int64_t order_id, std::size_t line_number, const OrderLine& line) {
    constexpr std::size_t district_text_length = 24;
    const auto items =
        run_query("SELECT i_price, i_name, i_data FROM item WHERE i_id = $1", line.item_id);
    if (items.empty()) {
      return false;
    }
    const Row stock = query_row(R"(UPDATE stock SET s_ytd = s_ytd + $3,
        s_quantity = s_quantity - $3 + CASE WHEN s_quantity - $3 < 10 THEN 91 ELSE 0 END,
        s_order_cnt = s_order_cnt + 1, s_remote_cnt = s_remote_cnt + $4
        WHERE s_w_id = $1 AND s_i_id = $2 RETURNING s_dist, s_quantity, s_data)",
                                line.supply_warehouse_id, line.item_id, line.quantity,
                                line.supply_warehouse_id == warehouse_id_ ? 0 : 1);
    run_query("INSERT INTO order_line VALUES ($1, $2, $3, $4, $5, $6, NULL, $7, $8, $9)",
              warehouse_id_, district_id_, order_id, line_number, line.item_id,
              line.supply_warehouse_id, line.quantity,
              format_amount(line.quantity * parse_amount(items[0][0])),
              stock[0].substr(district_text_length * (district_id_ - 1), district_text_length));
    return true;
  }

  std::int64_t select_customer(int warehouse_id, int district_id) {
    if (random_.draw_boolean(40)) {
      return random_.draw_customer_id();
    }
    const auto rows =
        run_query(R"(SELECT c_id FROM customer
        WHERE c_w_id = $1 AND c_d_id = $2 AND c_last = $3 ORDER BY c_first)",
                  warehouse_id, district_id, format_last_name(random_.draw_last_name_number()));
    return parse_integer(rows.at((rows.size() - 1) / 2)[0]);
  }

  // Returns false if the district has no undelivered order.
  bool deliver_oldest_order(int district_id, int carrier_id) {
    const auto orders = run_query(R"(SELECT no_o_id FROM new_order
        WHERE no_w_id = $1 AND no_d_id = $2 ORDER BY no_o_id LIMIT 1 FOR UPDATE)",
                                  warehouse_id_, district_id);
    if (orders.empty()) {
      return false;
    }
    const std::string& order_id = orders[0][0];
    run_query("DELETE FROM new_order WHERE no_w_id = $1 AND no_d_id = $2 AND no_o_id = $3",
              warehouse_id_, district_id, order_id);
    const Row customer = query_row(R"(UPDATE orders SET o_carrier_id = $4
        WHERE o_w_id = $1 AND o_d_id = $2 AND o_id = $3 RETURNING o_c_id)",
                                   warehouse_id_, district_id, order_id, carrier_id);
    run_query(R"(UPDATE order_line SET ol_delivery_d = localtimestamp
        WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3)",
              warehouse_id_, district_id, order_id);
    const Row amount = query_row(R"(SELECT sum(ol_amount) FROM order_line
        WHERE ol_w_id = $1 AND ol_d_id = $2 AND ol_o_id = $3)",
                                 warehouse_id_, district_id, order_id);
    run_query(R"(UPDATE customer SET c_balance = c_balance + $4, c_delivery_cnt = c_delivery_cnt + 1
        WHERE c_w_id = $1 AND c_d_id = $2 AND c_id = $3)",
              warehouse_id_, district_id, customer[0], amount[0]);
    return true;
  }

  PostgresConnection& connection_;
  RandomInput random_;
  int warehouse_count_;
  int warehouse_id_;
  int district_id_ = draw_district_id();
};

}  // namespace

std::optional<Totals> run_statements(PostgresConnection& connection,
                                     const TransactionInput& input) {
  TransactionRunner runner(connection, input);
  switch (input.type) {
    case TransactionType::new_order:
      return runner.run_new_order();
    case TransactionType::payment:
      return runner.run_payment();
    case TransactionType::order_status:
      return runner.run_order_status();
    case TransactionType::delivery:
      return runner.run_delivery();
    case TransactionType::stock_level:
      return runner.run_stock_level();
  }
  QUORATE_UNREACHABLE("transaction type {}", static_cast<int>(input.type));
}

}  // namespace quorate::bench::tpcc
