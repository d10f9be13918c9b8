#include "sample_tables.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <random>

#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"

namespace quorate::tables {
namespace {

using sql::Value;

constexpr std::int64_t start_time = 1'800'000'000'000'000;
constexpr std::int64_t hour = 3'600'000'000;
constexpr std::int64_t deadline_step = 10'000'000;

class Generator {
 public:
  std::int64_t draw_below(std::int64_t end) { return static_cast<std::int64_t>(random_() % end); }
  Value draw_integer(std::int64_t max) { return Value::from_integer(1 + draw_below(max)); }
  std::string draw_bytes(std::size_t size, int first_byte, int alphabet_size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [&] { return first_byte + draw_below(alphabet_size); });
    return bytes;
  }
  // Words follow Zipf's law, and frequent ones are short.
  std::string draw_words(std::size_t size) {
    constexpr std::string_view letters = "eeeetttaaaooiinnsshhrrdlcumwfgypbvk";
    std::string text;
    while (text.size() < size) {
      const double magnitude = std::uniform_real_distribution(0.0, 14.0)(random_);
      const auto rank = static_cast<std::uint64_t>(std::exp2(magnitude));
      std::uint64_t bits = rank * 0x9E37'79B9'7F4A'7C15;
      for (auto count = 2 + std::bit_width(rank) / 2; count > 0; --count, bits /= letters.size()) {
        text += letters[bits % letters.size()];
      }
      text += draw_below(12) == 0 ? ". " + draw_bytes(1, 'A', 26) : " ";
    }
    return text;
  }
  std::string draw_document() {
    std::string document = fmt::format(
        R"({{"id": "{:016x}", "carrier": "carrier-{}", "priority": {}, "recipient": {{"name": )"
        R"("{}", "street": "{}", "postcode": "{:05}", "country": "DE"}}, "items": [)",
        random_(), draw_below(5), draw_below(2) == 0, draw_words(12), draw_words(15),
        draw_below(100'000));
    for (auto count = 1 + draw_below(6); count > 0; --count) {
      document += fmt::format(
          R"({{"sku": "SKU-{:06}", "quantity": {}, "weight_grams": {}, "is_fragile": false}}{})",
          draw_below(50'000), 1 + draw_below(4), draw_below(5000), count > 1 ? ", " : "]}");
    }
    return document;
  }
  // A load has written two thirds of the rows, 5,000 at a time.
  OwnedRow make_row(std::int64_t index, std::initializer_list<Value> key,
                    std::initializer_list<Value> columns, WallTime expiry = no_expiry) {
    const std::int64_t sequence_number =
        draw_below(3) == 0 ? 100'000 + draw_below(100'000'000) : 1 + index / 5000;
    OwnedRow row{"\x05", "", {{static_cast<std::uint64_t>(sequence_number)}, expiry}};
    for (const Value& value : key) {
      sql::append_key(row.key, value);
    }
    for (const Value& value : columns) {
      sql::append_stored_value(row.value, value);
    }
    return row;
  }

 private:
  std::mt19937_64 random_;
};

SampleTable make_table(std::string name, std::size_t byte_count, const auto& make_row) {
  std::vector<OwnedRow> rows;
  for (std::size_t size = 0; size < byte_count;) {
    const OwnedRow& row = rows.emplace_back(make_row(std::ssize(rows)));
    size += row.key.size() + row.value.size();
  }
  std::ranges::sort(rows, {}, &OwnedRow::key);
  rows.erase(std::ranges::unique(rows, {}, &OwnedRow::key).begin(), rows.end());
  return {std::move(name), std::move(rows)};
}

}  // namespace

std::vector<SampleTable> make_sample_tables(std::size_t byte_count) {
  Generator random;
  std::vector<SampleTable> tables;
  const auto add_table = [&](const char* name, const auto& make_row) {
    tables.push_back(make_table(name, byte_count, make_row));
  };
  const auto make_id = [](std::int64_t index) { return Value::from_integer(10'000'000 + index); };
  add_table("events", [&](std::int64_t index) {
    const std::int64_t time = start_time + random.draw_below(hour);
    return random.make_row(
        index, {make_id(index / 12), random.draw_integer(9000), Value::from_integer(16 * time)},
        {random.draw_integer(300), random.draw_integer(8),
         Value::from_integer(time - 946'684'800'000'000)},
        WallTime(Duration(time - time % deadline_step + hour)));
  });
  add_table("parcels", [&](std::int64_t index) {
    return random.make_row(
        index, {make_id(index)},
        {random.draw_integer(8), random.draw_integer(300), random.draw_integer(100'000),
         random.draw_integer(12), random.draw_integer(2),
         Value::from_string(random.draw_bytes(170, 'A', 32))});
  });
  add_table("route-index", [&](std::int64_t index) {
    return random.make_row(random.draw_below(16'000'000),
                           {Value::from_integer(index / 160), random.draw_integer(16'000'000)}, {});
  });
  add_table("orders", [&](std::int64_t index) {
    constexpr std::array states{"new", "paid", "shipped", "delivered", "returned"};
    const std::int64_t time = start_time + index * 50'000 + random.draw_below(50'000);
    return random.make_row(
        index, {make_id(index)},
        {random.draw_integer(1'000'000), Value::from_string(states[random.draw_below(5)]),
         Value::from_double(static_cast<double>(random.draw_below(100'000)) / 100),
         Value::from_integer(time),
         random.draw_below(2) == 0 ? Value() : Value::from_integer(time + random.draw_below(hour)),
         random.draw_below(4) > 0 ? Value() : Value::from_string(random.draw_words(40))});
  });
  add_table("text", [&](std::int64_t index) {
    return random.make_row(index, {make_id(index)}, {Value::from_string(random.draw_words(2000))});
  });
  add_table("json", [&](std::int64_t index) {
    return random.make_row(index, {make_id(index)}, {Value::from_string(random.draw_document())});
  });
  add_table("random", [&](std::int64_t index) {
    return random.make_row(index, {Value::from_string(random.draw_bytes(16, 0, 256))},
                           {Value::from_string(random.draw_bytes(200, 0, 256))});
  });
  return tables;
}

}  // namespace quorate::tables
