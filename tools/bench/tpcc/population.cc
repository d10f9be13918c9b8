#include "bench/tpcc/population.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include <fmt/ranges.h>

#include "bench/bulk.h"
#include "bench/tpcc/random_input.h"

namespace quorate::bench::tpcc {
namespace {

constexpr std::size_t load_connection_count = 8;
constexpr int stock_rows_per_job = item_count / districts_per_warehouse;
constexpr std::string_view load_time = "2020-01-01 00:00:00";
constexpr std::string_view null_text = "\\N";

// Parents precede their children.
constexpr std::array<std::pair<std::string_view, std::string_view>, 9> table_definitions = {{
    {"item", R"(i_id int PRIMARY KEY, i_im_id int, i_name varchar(24), i_price numeric(5, 2),
        i_data varchar(50))"},
    {"warehouse", R"(w_id int PRIMARY KEY, w_name varchar(10), w_address varchar(71),
        w_tax numeric(4, 4), w_ytd numeric(12, 2))"},
    {"district", R"(d_w_id int REFERENCES warehouse, d_id int, d_name varchar(10),
        d_address varchar(71), d_tax numeric(4, 4), d_ytd numeric(12, 2), d_next_o_id int,
        PRIMARY KEY (d_w_id, d_id))"},
    {"stock", R"(s_w_id int REFERENCES warehouse, s_i_id int REFERENCES item, s_quantity int,
        s_dist varchar(240), s_ytd int, s_order_cnt int, s_remote_cnt int, s_data varchar(50),
        PRIMARY KEY (s_w_id, s_i_id))"},
    {"customer", R"(c_w_id int, c_d_id int, c_id int, c_first varchar(16), c_middle char(2),
        c_last varchar(16), c_address varchar(71), c_phone char(16), c_since timestamp,
        c_credit char(2), c_credit_lim numeric(12, 2), c_discount numeric(4, 4),
        c_balance numeric(12, 2), c_ytd_payment numeric(12, 2), c_payment_cnt int,
        c_delivery_cnt int, c_data varchar(500), PRIMARY KEY (c_w_id, c_d_id, c_id),
        FOREIGN KEY (c_w_id, c_d_id) REFERENCES district)"},
    {"history", R"(h_c_w_id int, h_c_d_id int, h_c_id int, h_w_id int, h_d_id int,
        h_date timestamp, h_amount numeric(6, 2), h_data varchar(24),
        FOREIGN KEY (h_c_w_id, h_c_d_id, h_c_id) REFERENCES customer,
        FOREIGN KEY (h_w_id, h_d_id) REFERENCES district)"},
    {"orders", R"(o_w_id int, o_d_id int, o_id int, o_c_id int, o_entry_d timestamp,
        o_carrier_id int, o_ol_cnt int, o_all_local int, PRIMARY KEY (o_w_id, o_d_id, o_id),
        FOREIGN KEY (o_w_id, o_d_id, o_c_id) REFERENCES customer)"},
    {"new_order", R"(no_w_id int, no_d_id int, no_o_id int,
        PRIMARY KEY (no_w_id, no_d_id, no_o_id),
        FOREIGN KEY (no_w_id, no_d_id, no_o_id) REFERENCES orders)"},
    {"order_line", R"(ol_w_id int, ol_d_id int, ol_o_id int, ol_number int, ol_i_id int,
        ol_supply_w_id int, ol_delivery_d timestamp, ol_quantity int, ol_amount numeric(6, 2),
        ol_dist_info char(24), PRIMARY KEY (ol_w_id, ol_d_id, ol_o_id, ol_number),
        FOREIGN KEY (ol_w_id, ol_d_id, ol_o_id) REFERENCES orders,
        FOREIGN KEY (ol_supply_w_id, ol_i_id) REFERENCES stock)"},
}};

void create_tables(BlockingConnection& connection) {
  for (std::size_t index = table_definitions.size(); index-- > 0;) {
    connection.execute_statement(
        fmt::format("DROP TABLE IF EXISTS {}", table_definitions[index].first));
  }
  for (const auto& [name, columns] : table_definitions) {
    connection.execute_statement(fmt::format("CREATE TABLE {} ({})", name, columns));
  }
  connection.execute_statement("CREATE INDEX ON customer (c_w_id, c_d_id, c_last, c_first)");
  connection.execute_statement("CREATE INDEX ON orders (o_w_id, o_d_id, o_c_id, o_id)");
  connection.execute_statement("CREATE TABLE IF NOT EXISTS markers (id bigint PRIMARY KEY)");
}

void append_row(std::string& rows, const auto&... columns) {
  fmt::format_to(std::back_inserter(rows), "{}\n", fmt::join(std::tie(columns...), "\t"));
}

std::string draw_address(RandomInput& random) {
  return random.draw_text(41, 71);
}

std::string draw_rate(RandomInput& random, int max_percent) {
  return fmt::format("0.{:04}", random.draw_integer(0, 100 * max_percent));
}

void load_items(BlockingConnection& connection, RandomInput& random) {
  std::string rows;
  for (int item_id = 1; item_id <= item_count; ++item_id) {
    append_row(rows, item_id, random.draw_integer(1, 10'000), random.draw_text(14, 24),
               format_amount(random.draw_integer(100, 10'000)), random.draw_text(26, 50));
  }
  connection.load_rows("item", rows);
}

void load_warehouses(BlockingConnection& connection, RandomInput& random, int warehouse_count) {
  std::string warehouses;
  std::string districts;
  for (int warehouse_id = 1; warehouse_id <= warehouse_count; ++warehouse_id) {
    append_row(warehouses, warehouse_id, random.draw_text(6, 10), draw_address(random),
               draw_rate(random, 20), 300'000);
    for (int district_id = 1; district_id <= districts_per_warehouse; ++district_id) {
      append_row(districts, warehouse_id, district_id, random.draw_text(6, 10),
                 draw_address(random), draw_rate(random, 20), 30'000, customers_per_district + 1);
    }
  }
  connection.load_rows("warehouse", warehouses);
  connection.load_rows("district", districts);
}

// `part_number` is from 1 to districts_per_warehouse.
void load_stock(BlockingConnection& connection, RandomInput& random, int warehouse_id,
                int part_number) {
  std::string rows;
  for (int offset = 1; offset <= stock_rows_per_job; ++offset) {
    append_row(rows, warehouse_id, (part_number - 1) * stock_rows_per_job + offset,
               random.draw_integer(10, 100), random.draw_text(240, 240), 0, 0, 0,
               random.draw_text(26, 50));
  }
  connection.load_rows("stock", rows);
}

void load_customers(BlockingConnection& connection, RandomInput& random, int warehouse_id,
                    int district_id) {
  std::string customers;
  std::string history;
  for (int id = 1; id <= customers_per_district; ++id) {
    append_row(customers, warehouse_id, district_id, id, random.draw_text(8, 16), "OE",
               format_last_name(id <= 1000 ? id - 1 : random.draw_last_name_number()),
               draw_address(random), random.draw_text(16, 16), load_time,
               random.draw_boolean(10) ? "BC" : "GC", 50'000, draw_rate(random, 50), -10, 10, 1, 0,
               random.draw_text(300, 500));
    append_row(history, warehouse_id, district_id, id, warehouse_id, district_id, load_time, 10,
               random.draw_text(12, 24));
  }
  connection.load_rows("customer", customers);
  connection.load_rows("history", history);
}

void load_orders(BlockingConnection& connection, RandomInput& random, int warehouse_id,
                 int district_id) {
  std::vector<int> customer_ids(customers_per_district);
  std::iota(customer_ids.begin(), customer_ids.end(), 1);
  std::ranges::shuffle(customer_ids, random.get_generator());
  std::string orders;
  std::string new_orders;
  std::string lines;
  for (int order_id = 1; order_id <= customers_per_district; ++order_id) {
    const bool is_delivered = order_id < first_undelivered_order_id;
    const int line_count = random.draw_integer(5, 15);
    append_row(orders, warehouse_id, district_id, order_id, customer_ids[order_id - 1], load_time,
               is_delivered ? std::to_string(random.draw_integer(1, 10)) : std::string(null_text),
               line_count, 1);
    if (!is_delivered) {
      append_row(new_orders, warehouse_id, district_id, order_id);
    }
    for (int line_number = 1; line_number <= line_count; ++line_number) {
      append_row(lines, warehouse_id, district_id, order_id, line_number,
                 random.draw_integer(1, item_count), warehouse_id,
                 is_delivered ? load_time : null_text, 5,
                 format_amount(is_delivered ? 0 : random.draw_integer(1, 999'999)),
                 random.draw_text(24, 24));
    }
  }
  connection.load_rows("orders", orders);
  connection.load_rows("new_order", new_orders);
  connection.load_rows("order_line", lines);
}

}  // namespace

void load_tables(const Options& options, const Backend& backend) {
  const auto endpoints = std::span(options.endpoints).first(1);
  const auto connection = backend.connect_blocking(endpoints.front());
  RandomInput random(options.seed);
  create_tables(*connection);
  load_items(*connection, random);
  load_warehouses(*connection, random, options.warehouse_count);
  for (const auto load_part : {load_stock, load_customers, load_orders}) {
    const std::uint64_t first_seed = random.get_generator()();
    run_bulk_jobs(backend, endpoints, load_connection_count,
                  std::size_t{districts_per_warehouse} * options.warehouse_count,
                  [&](BlockingConnection& job_connection, std::size_t job_index) {
                    RandomInput job_random(first_seed + job_index);
                    const int index = static_cast<int>(job_index);
                    load_part(job_connection, job_random, 1 + index / districts_per_warehouse,
                              1 + index % districts_per_warehouse);
                  });
  }
  for (const auto& [name, columns] : table_definitions) {
    connection->execute_statement(fmt::format("VACUUM ANALYZE {}", name));
  }
  wait_for_replication(options, backend);
}

}  // namespace quorate::bench::tpcc
