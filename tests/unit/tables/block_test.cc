#include <map>
#include <ranges>

#include <gtest/gtest.h>

#include "block_list.h"
#include "simulated_file_system.h"
#include "sql/types/storage_encoding.h"
#include "storage/tables/row_fields.h"

namespace quorate::tables {
namespace {

BlockList compress_rows(std::span<const OwnedRow> rows) {
  return {rows, /*allows_compression=*/true};
}

bool are_rows_equal(const StoredRow& row, const OwnedRow& expected) {
  return row.key == expected.key && row.value == expected.value && row.version == expected.version;
}

// The selected ones of the SQL values that make up `value`. Malformed bytes count as the last.
std::vector<std::string_view> extract_fields(std::string_view value, FieldSet fields) {
  std::vector<std::string_view> selected;
  for (std::size_t position = 0; !value.empty(); ++position) {
    const std::string_view start = value;
    try {
      sql::skip_stored_value(value);
    } catch (const DecodeError&) {
      value = {};
    }
    if (fields.contains(position)) {
      selected.push_back(start.substr(0, start.size() - value.size()));
    }
  }
  return selected;
}

void expect_selected_fields(std::string_view block, std::span<const OwnedRow> rows,
                            FieldSet fields) {
  BlockReader reader;
  reader.open_block(block);
  reader.select_fields(fields);
  reader.seek_first();
  for (const OwnedRow& row : rows) {
    ASSERT_TRUE(reader.get_row().key == row.key && reader.get_row().version == row.version);
    ASSERT_EQ(extract_fields(reader.get_row().value, fields), extract_fields(row.value, fields));
    reader.move_to_next();
  }
}

void expect_block_rows(std::string_view block, std::span<const OwnedRow> rows) {
  const std::uint64_t random_bits = std::hash<std::string_view>()(block);
  for (const std::uint64_t bits : {random_bits, std::uint64_t{1} << random_bits % 8 >> 1U}) {
    expect_selected_fields(block, rows, {bits});
  }
  BlockReader reader;
  reader.open_block(block);
  reader.seek_first();
  for (const OwnedRow& row : rows) {
    ASSERT_TRUE(are_rows_equal(reader.get_row(), row));
    ASSERT_EQ(reader.move_to_next(), &row != &rows.back());
  }
  reader.seek_last();
  for (const OwnedRow& row : std::views::reverse(rows)) {
    ASSERT_TRUE(are_rows_equal(reader.get_row(), row));
    ASSERT_EQ(reader.move_to_previous(), &row != &rows.front());
  }
  for (std::string value; const OwnedRow& row : rows) {
    ASSERT_TRUE(reader.find_row(row.key, &value) == row.version && value == row.value);
    const std::string successor = make_successor(row.key);
    ASSERT_TRUE(reader.seek_last_before(successor) && are_rows_equal(reader.get_row(), row));
    const OwnedRow* next = &row != &rows.back() ? &row + 1 : nullptr;
    ASSERT_EQ(reader.seek_first_at_or_after(successor), next != nullptr);
    ASSERT_TRUE(next == nullptr || are_rows_equal(reader.get_row(), *next));
    ASSERT_EQ(reader.find_row(successor, nullptr).has_value(),
              next != nullptr && next->key == successor);
  }
  ASSERT_FALSE(reader.seek_last_before(rows.front().key));
}

void expect_rows(const BlockList& list, std::span<const OwnedRow> rows) {
  for (std::size_t index = 0; index < list.blocks.size() && !testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(fmt::format("block index={}", index));
    const std::size_t* bounds = &list.first_row_indexes[index];
    expect_block_rows(list.blocks[index], rows.subspan(bounds[0], bounds[1] - bounds[0]));
  }
}

// Mostly well-formed keys and values of one shape, with numbers near every change of an encoding.
class RowGenerator {
 public:
  explicit RowGenerator(std::uint64_t seed) : random_(seed) {}

  std::vector<OwnedRow> make_rows() {
    std::map<std::string, OwnedRow> rows;
    for (const char* table : {"a", "b", "c"}) {
      irregular_percent_ = random_.draw_below(random_.draw_percent(50) ? 2 : 50);
      step_ = random_.draw_percent(50) ? 1 : random_.draw_bits() >> random_.draw_below(64);
      const std::uint64_t shape = random_.draw_bits();
      const std::uint64_t field_count = random_.draw_below(random_.draw_percent(10) ? 200 : 8);
      for (auto count = random_.draw_between(1, 6000 / (field_count + 4)); count > 0; --count) {
        const std::string key = table + make_key(shape % 11);
        OwnedRow& row = rows[key] = {.key = key};
        if (!is_irregular()) {
          row.value = make_value(shape, field_count);
          row.version = {{draw_number() | 1U},
                         is_irregular() ? no_expiry : WallTime(Duration(draw_number()))};
        }
      }
    }
    const auto values = std::views::values(rows);
    return {values.begin(), values.end()};
  }

 private:
  bool is_irregular() { return random_.draw_percent(irregular_percent_); }
  std::uint64_t draw_number() {
    if (is_irregular()) {
      last_number_ = std::uint64_t{1} << random_.draw_below(64);
      last_number_ = random_.draw_percent(50) ? last_number_ : 0 - last_number_;
    }
    return last_number_ + step_ * (random_.draw_below(5) - 2);
  }
  std::string mutate_bytes(std::string bytes) {
    if (!bytes.empty() && is_irregular()) {
      constexpr std::array edge_bytes{'\x00', '\x7F', '\x80', '\xFF'};
      bytes[random_.draw_below(bytes.size())] = random_.draw_percent(50)
                                                    ? random_.draw_element(edge_bytes)
                                                    : static_cast<char>(random_.draw_bits());
    }
    return is_irregular() ? bytes.substr(0, random_.draw_below(bytes.size() + 1)) : bytes;
  }
  std::string make_key(std::uint64_t integer_count) {
    std::string key;
    for (std::array<char, max_field_overhead> buffer{}; integer_count > 0; --integer_count) {
      key.append(buffer.data(), write_key_integer(buffer.data(), draw_number()));
    }
    return mutate_bytes(key.size() < 20 ? fmt::format("{}\xB0{}", key, random_.draw_below(10'000))
                                        : key);
  }
  std::string make_value(std::uint64_t shape, std::uint64_t field_count) {
    constexpr std::array kinds{field_kind::integer,        field_kind::integer,
                               field_kind::null,           field_kind::string,
                               field_kind::floating_point, field_kind::first_numeric + 30,
                               field_kind::remainder + 2,  field_kind::remainder + 4};
    std::string value;
    for (std::array<char, max_field_overhead> buffer{}; field_count > 0; --field_count) {
      const std::uint64_t kind =
          kinds[(is_irregular() ? random_.draw_bits() : shape >> field_count % 60) % kinds.size()];
      const bool has_text = kind >= field_kind::string;
      const std::uint64_t number =
          has_text ? random_.draw_below(is_irregular() ? 300 : 20) : draw_number();
      value.append(buffer.data(), write_field(buffer.data(), kind, number));
      for (std::uint64_t index = 0; has_text && index < number; ++index) {
        const std::uint64_t alphabet_size = (1U << shape % 9) + shape % 2;
        value += static_cast<char>((shape % 5 == 0 ? index : random_.draw_bits()) % alphabet_size);
      }
    }
    return mutate_bytes(value);
  }

  simulation::Random random_;
  std::uint64_t irregular_percent_ = 0;
  std::uint64_t last_number_ = 0;
  std::uint64_t step_ = 1;
};

TEST(BlockTest, AnyBytesSurviveCompression) {
  std::size_t compressed_count = 0;
  for (std::uint64_t seed = 1; seed <= 600 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    const std::vector<OwnedRow> rows = RowGenerator(seed).make_rows();
    const BlockList list = compress_rows(rows);
    compressed_count += std::ranges::count_if(list.blocks, is_column_block);
    expect_rows(list, rows);
  }
  EXPECT_GT(compressed_count, 1000U);
}

TEST(BlockTest, SqlRowsShrinkAndMostBlocksTakeOnePage) {
  const std::map<std::string, double> max_ratios{
      {"events", 0.42}, {"parcels", 0.64}, {"route-index", 0.75}, {"orders", 0.68},
      {"text", 0.55},   {"json", 0.25},    {"random", 1.01}};
  for (const auto& [name, rows] : make_sample_tables(500'000)) {
    SCOPED_TRACE(name);
    const BlockList list = compress_rows(rows);
    const BlockList uncompressed(rows, /*allows_compression=*/false);
    EXPECT_LT(static_cast<double>(list.file_size) / static_cast<double>(uncompressed.file_size),
              max_ratios.at(name));
    EXPECT_LT(list.count_touched_pages(), name == "text" || name == "json" ? 2 : 1.15);
    EXPECT_TRUE(std::ranges::none_of(uncompressed.blocks, is_column_block));
    expect_rows(list, rows);
    expect_rows(uncompressed, rows);
  }
}

// The sanitizers check that no access leaves a buffer.
TEST(BlockTest, MalformedBlockIsRefusedOrReadWithinItsBounds) {
  simulation::Random random(1);
  int refusal_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    for (const std::string& original : compress_rows(RowGenerator(seed).make_rows()).blocks) {
      for (int count = 0; count < 10; ++count) {
        std::vector<char> block(original.begin(), original.end());
        const std::size_t distance = random.draw_below(std::size_t{8} << count) % block.size();
        block[count % 2 == 0 ? block.size() - 1 - distance : distance] =
            static_cast<char>(random.draw_bits());
        try {
          BlockReader reader;
          reader.open_block({block.data(), block.size()});
          reader.find_row("b", nullptr);
          for (reader.seek_first(); reader.move_to_next();) {
          }
        } catch (const DecodeError&) {
          ++refusal_count;
        }
      }
    }
  }
  EXPECT_GT(refusal_count, 100);
}

}  // namespace
}  // namespace quorate::tables
