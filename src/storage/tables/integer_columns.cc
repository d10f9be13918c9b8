#include "storage/tables/integer_columns.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <ranges>

#include "storage/tables/block_common.h"

namespace quorate::tables {
namespace {

// A column starts with varint(bit_width + bit_width_count * (its source column + 1, or else 0)).
constexpr std::size_t bit_width_count = 65;
// A wider remainder could span nine bytes, so it takes a whole word.
constexpr unsigned max_packed_bit_width = 56;

unsigned choose_bit_width(std::uint64_t span) {
  const auto bit_width = static_cast<unsigned>(std::bit_width(span));
  return bit_width > max_packed_bit_width ? 64 : bit_width;
}

std::uint64_t make_mask(unsigned bit_width) {
  return bit_width == 0 ? 0 : ~std::uint64_t{0} >> (64 - bit_width);
}

std::size_t make_header(unsigned bit_width, const Prediction& prediction) {
  return bit_width + bit_width_count * (prediction.source_column + 1);
}

// The greatest common divisor, but fast if that is `divisor`.
std::uint64_t include_in_divisor(std::uint64_t divisor, std::uint64_t number) {
  return divisor == 1 || (divisor > 1 && number % divisor == 0) ? divisor
                                                                : std::gcd(divisor, number);
}

using SampleRows = absl::InlinedVector<const std::uint64_t*, 32>;

// The sampled rows that have a column's least and greatest value.
struct Extremes {
  Extremes(const SampleRows& rows, std::uint32_t column_index) : column(column_index) {
    const auto [least, greatest] = std::ranges::minmax(rows, {}, [this](const std::uint64_t* row) {
      return static_cast<std::int64_t>(row[column]);
    });
    min_row = least;
    max_row = greatest;
  }
  [[nodiscard]] std::uint64_t get_span() const { return max_row[column] - min_row[column]; }

  std::uint32_t column;
  const std::uint64_t* min_row;
  const std::uint64_t* max_row;
};

// The line through the two extreme rows of the source column.
Prediction fit_line(const Extremes& source, std::uint32_t column) {
  const auto rise = static_cast<std::int64_t>(source.max_row[column] - source.min_row[column]);
  const double slope =
      std::ldexp(static_cast<double>(rise) / static_cast<double>(source.get_span()),
                 Prediction::fraction_bit_count);
  return {column, source.column, std::abs(slope) < 0x1p62 ? std::llround(slope) : 0};
}

// Stops once the span reaches max_span.
std::uint64_t measure_residual_span(const SampleRows& rows, const Prediction& prediction,
                                    std::uint64_t max_span) {
  IntegerRange range;
  for (const std::uint64_t* row : rows) {
    range = range.extend_to(row[prediction.column] - prediction.predict_value(row));
    if (range.get_span() >= max_span) {
      break;
    }
  }
  return range.get_span();
}

}  // namespace

IntegerColumnsBuilder::Packing::Packing(std::uint64_t span, std::uint64_t common_divisor)
    : step(common_divisor), bit_width(choose_bit_width(step > 1 ? span / step : span)) {
  if (__builtin_mul_overflow(make_mask(bit_width), step, &max_span)) {
    max_span = make_mask(64);
  }
}

std::uint64_t IntegerColumnsBuilder::get_distance(std::size_t column) const {
  const std::int64_t least = ranges_[column].min;
  return IntegerRange{least, least}
      .extend_to(residuals_[row_count_ * ranges_.size() + column])
      .get_span();
}

void IntegerColumnsBuilder::begin_matrix(std::size_t column_count) {
  if (column_count != ranges_.size()) {
    predictions_.clear();
    matrix_count_ = 0;
    proposed_ranges_.resize(column_count);
    proposed_packings_.resize(column_count);
  }
  ranges_.assign(column_count, {});
  packings_.assign(column_count, {});
  scaled_columns_.clear();
  row_count_ = 0;
}

std::size_t IntegerColumnsBuilder::propose_row(std::uint64_t* values) {
  const std::size_t column_count = ranges_.size();
  if (residuals_.size() < (row_count_ + 1) * column_count) [[unlikely]] {
    residuals_.resize((row_count_ + rows_per_group) * column_count);
  }
  values[row_index_column] = row_count_;
  // Descending, so that every source column still has its value.
  for (const Prediction& prediction : std::views::reverse(predictions_)) {
    values[prediction.column] -= prediction.predict_value(values);
  }
  std::uint64_t* residuals = &residuals_[row_count_ * column_count];
  bool is_wider = row_count_ == 0;
  for (std::size_t index = first_stored_column; index < column_count; ++index) {
    residuals[index] = values[index];
    const IntegerRange range = ranges_[index].extend_to(residuals[index]);
    proposed_ranges_[index] = range;
    is_wider |= range.get_span() > packings_[index].max_span;
  }
  for (const std::size_t column : scaled_columns_) {
    is_wider |= get_distance(column) % packings_[column].step != 0;
  }
  add_predictions(predictions_, values);
  is_proposal_wider_ = is_wider;
  proposed_formula_ = is_wider ? propose_packings() : formula_;
  return proposed_formula_.fixed_size +
         compute_packed_size(row_count_ + 1, proposed_formula_.row_bit_count);
}

IntegerColumnsBuilder::SizeFormula IntegerColumnsBuilder::propose_packings() {
  SizeFormula formula;
  for (std::size_t index = first_stored_column; index < ranges_.size(); ++index) {
    const IntegerRange range = proposed_ranges_[index];
    Packing& packing = proposed_packings_[index] = packings_[index];
    if (range.get_span() > packing.max_span || packing.step > 1) {
      packing = {range.get_span(), include_in_divisor(packing.step, get_distance(index))};
    }
    // The base may fall without a change of the packing.
    const auto max_base = static_cast<std::uint64_t>(range.max);
    formula.fixed_size += 1 + compute_varint_size(encode_zigzag(max_base) | packing.max_span |
                                                  encode_zigzag(max_base - packing.max_span));
    // The step counts may end in a partial byte.
    formula.fixed_size += packing.bit_width > 0 ? compute_varint_size(packing.step) + 1 : 0;
    formula.row_bit_count += packing.bit_width;
  }
  for (const Prediction& prediction : predictions_) {
    formula.fixed_size += compute_varint_size(make_header(64, prediction)) - 1 +
                          compute_varint_size(encode_zigzag(prediction.slope));
  }
  return formula;
}

void IntegerColumnsBuilder::commit_row() {
  ranges_.swap(proposed_ranges_);
  ++row_count_;
  if (is_proposal_wider_) {
    formula_ = proposed_formula_;
    packings_.swap(proposed_packings_);
    scaled_columns_.clear();
    for (std::size_t index = first_stored_column; index < ranges_.size(); ++index) {
      if (packings_[index].step > 1) {
        scaled_columns_.push_back(index);
      }
    }
  }
}

void IntegerColumnsBuilder::append_step_counts(std::string& output, std::size_t column) const {
  const auto [step, bit_width, max_span] = packings_[column];
  const std::size_t offset = output.size();
  const std::size_t size = compute_packed_size(row_count_, bit_width);
  output.resize(offset + size + sizeof(std::uint64_t));
  // Local copies, because a store through `position` may alias any member.
  const auto base = static_cast<std::uint64_t>(ranges_[column].min);
  const std::size_t column_count = ranges_.size();
  const std::uint64_t* end = residuals_.data() + row_count_ * column_count;
  char* position = &output[offset];
  std::uint64_t word = 0;
  unsigned bit_count = 0;
  for (const std::uint64_t* row = residuals_.data(); row != end; row += column_count) {
    word |= (step > 1 ? (row[column] - base) / step : row[column] - base) << bit_count;
    store_word(position, word);
    bit_count += bit_width;
    position += bit_count / 8;
    word = bit_width == 64 ? 0 : word >> (bit_count / 8 * 8);
    bit_count %= 8;
  }
  output.resize(offset + size);
}

void IntegerColumnsBuilder::append_matrix(std::string& output) {
  constexpr std::size_t matrices_per_choice = 8;
  Encoder encoder(output);
  auto prediction = predictions_.begin();
  for (std::size_t index = first_stored_column; index < ranges_.size(); ++index) {
    const unsigned bit_width = packings_[index].bit_width;
    if (prediction != predictions_.end() && prediction->column == index) {
      encoder(make_header(bit_width, *prediction), prediction->slope);
      ++prediction;
    } else {
      encoder(bit_width);
    }
    encoder(ranges_[index].min);
    if (bit_width > 0) {
      encoder(packings_[index].step);
      append_step_counts(output, index);
    }
  }
  if (matrix_count_++ % matrices_per_choice == 0) {
    choose_predictions();
  }
}

// Overwrites some residuals.
void IntegerColumnsBuilder::choose_predictions() {
  // Fewer rows fit a line by chance, and save less than its slope takes.
  constexpr std::size_t min_sample_count = 16;
  // Bounds the work for a table with many columns.
  constexpr std::size_t max_source_count = 16;
  SampleRows rows;
  for (std::size_t index = 0; row_count_ >= min_sample_count && index < row_count_;
       index += row_count_ / min_sample_count) {
    std::uint64_t* row = &residuals_[index * ranges_.size()];
    row[row_index_column] = index;
    add_predictions(predictions_, row);
    rows.push_back(row);
  }
  predictions_.clear();
  absl::InlinedVector<Extremes, max_source_count + 1> sources;
  for (std::uint32_t column = 0; !rows.empty() && column < ranges_.size(); ++column) {
    const Extremes extremes(rows, column);
    std::uint64_t step = 0;
    for (const std::uint64_t* row : rows) {
      step = include_in_divisor(step, row[column] - extremes.min_row[column]);
    }
    // A prediction must save two bits.
    std::uint64_t best_span = extremes.get_span() / std::max<std::uint64_t>(step, 1) / 4;
    std::optional<Prediction> best;
    for (auto source = sources.begin(); source != sources.end() && best_span > 0; ++source) {
      const Prediction line = fit_line(*source, column);
      if (const std::uint64_t span = measure_residual_span(rows, line, best_span);
          span < best_span) {
        best_span = span;
        best = line;
      }
    }
    if (best) {
      predictions_.push_back(*best);
    }
    if (extremes.get_span() > 0) {
      sources.push_back(extremes);
    }
    if (sources.size() > max_source_count) {
      sources.erase(std::ranges::min_element(sources, {}, &Extremes::get_span));
    }
  }
}

[[gnu::flatten]] void IntegerColumnsReader::open_matrix(Decoder& decoder, std::size_t row_count,
                                                        std::span<std::uint64_t> values) {
  columns_.clear();
  predictions_.clear();
  // The copy stays in registers.
  Decoder input = decoder;
  for (std::uint32_t index = first_stored_column; index < values.size(); ++index) {
    const std::uint64_t header = input.read_varint();
    const auto bit_width = static_cast<std::uint32_t>(header % bit_width_count);
    if (header / bit_width_count > index) {
      throw DecodeError("a column's source does not precede it");
    }
    if (header >= bit_width_count) {
      predictions_.push_back({index, static_cast<std::uint32_t>(header / bit_width_count - 1),
                              static_cast<std::int64_t>(decode_zigzag(input.read_varint()))});
    }
    values[index] = decode_zigzag(input.read_varint());
    if (header != 0) {
      const std::uint64_t step = bit_width > 0 ? input.read_varint() : 0;
      columns_.push_back({input.read_raw(compute_packed_size(row_count, bit_width)).data(),
                          values[index], step, make_mask(bit_width), index, bit_width});
    }
  }
  decoder = input;
}

std::uint64_t IntegerColumnsReader::get_upper_bound(std::size_t column,
                                                    std::uint64_t initial_value) const {
  const auto* packed = std::ranges::find(columns_, column, &Column::index);
  if (packed == columns_.end()) {
    return initial_value;
  }
  const __uint128_t bound = packed->base + __uint128_t{packed->step} * packed->mask;
  return bound > UINT64_MAX || std::ranges::count(predictions_, column, &Prediction::column) != 0
             ? UINT64_MAX
             : static_cast<std::uint64_t>(bound);
}

void IntegerColumnsReader::select_columns(std::span<bool> is_selected) {
  for (auto prediction = predictions_.rbegin(); prediction != predictions_.rend(); ++prediction) {
    is_selected[prediction->source_column] |= is_selected[prediction->column];
  }
  columns_.erase(std::remove_if(columns_.begin(), columns_.end(),
                                [&](const Column& column) { return !is_selected[column.index]; }),
                 columns_.end());
  predictions_.erase(
      std::remove_if(predictions_.begin(), predictions_.end(),
                     [&](const Prediction& prediction) { return !is_selected[prediction.column]; }),
      predictions_.end());
}

}  // namespace quorate::tables
