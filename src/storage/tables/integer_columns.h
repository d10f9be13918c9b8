#pragma once

// A matrix of 64-bit integers, stored by column, in which any row can be read alone. A value is the
// sum of its column's base, of a bit-packed number of that column's steps, and optionally of a
// prediction from an earlier column of the same row. Arithmetic is modulo 2^64.

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "common/codec.h"
#include "storage/tables/bit_packing.h"

namespace quorate::tables {

// The first column serves only for predictions, and is not stored.
inline constexpr std::size_t row_index_column = 0;
inline constexpr std::size_t first_stored_column = 1;

// Relates a deadline to a timestamp, an identifier to the row's index, or a counter to a clock.
struct Prediction {
  static constexpr unsigned fraction_bit_count = 32;

  [[nodiscard]] std::uint64_t predict_value(const std::uint64_t* row) const {
    return static_cast<std::uint64_t>(
        static_cast<__int128>(static_cast<std::int64_t>(row[source_column])) * slope >>
        fraction_bit_count);
  }

  std::uint32_t column;
  std::uint32_t source_column;
  // A fixed-point number.
  std::int64_t slope;
};

// Turns a row's residuals into its values. `predictions` ascend by column.
inline void add_predictions(std::span<const Prediction> predictions, std::uint64_t* row) {
  for (const Prediction& prediction : predictions) {
    row[prediction.column] += prediction.predict_value(row);
  }
}

struct IntegerRange {
  std::int64_t min = std::numeric_limits<std::int64_t>::max();
  std::int64_t max = std::numeric_limits<std::int64_t>::min();

  [[nodiscard]] IntegerRange extend_to(std::uint64_t value) const {
    return {std::min(min, static_cast<std::int64_t>(value)),
            std::max(max, static_cast<std::int64_t>(value))};
  }
  [[nodiscard]] std::uint64_t get_span() const {
    return static_cast<std::uint64_t>(max) - static_cast<std::uint64_t>(min);
  }
};

// Builds the matrices of consecutive blocks. Each uses the predictions that suited an earlier one,
// so its size is known after every row.
class IntegerColumnsBuilder {
 public:
  void begin_matrix(std::size_t column_count);
  // Returns the encoded size with this row, or a few bytes per column more. `values` has one
  // element per column, and is unchanged on return except for the first.
  std::size_t propose_row(std::uint64_t* values);
  // Adds the row of the last propose_row().
  void commit_row();
  // Precondition: there is a row.
  void append_matrix(std::string& output);

 private:
  // The matrix takes at most fixed_size bytes, and row_bit_count bits per row.
  struct SizeFormula {
    std::size_t fixed_size = 0;
    std::size_t row_bit_count = 0;
  };

  struct Packing {
    Packing() = default;
    Packing(std::uint64_t span, std::uint64_t common_divisor);

    // Divides the differences of all residuals. Zero while they are equal.
    std::uint64_t step = 0;
    unsigned bit_width = 0;
    // The greatest span that these two hold.
    std::uint64_t max_span = 0;
  };

  // Of the proposed row's residual from the least one so far.
  [[nodiscard]] std::uint64_t get_distance(std::size_t column) const;
  SizeFormula propose_packings();
  void append_step_counts(std::string& output, std::size_t column) const;
  void choose_predictions();

  // Ascending by column.
  std::vector<Prediction> predictions_;
  // Since the number of columns last changed.
  std::size_t matrix_count_ = 0;
  // The values minus their predictions, by row. It may be longer than the rows.
  std::vector<std::uint64_t> residuals_;
  std::size_t row_count_ = 0;
  // Of each column's residuals.
  std::vector<IntegerRange> ranges_;
  std::vector<Packing> packings_;
  // Those with a step above one.
  std::vector<std::size_t> scaled_columns_;
  SizeFormula formula_;
  // With the proposed row.
  std::vector<IntegerRange> proposed_ranges_;
  std::vector<Packing> proposed_packings_;
  SizeFormula proposed_formula_;
  bool is_proposal_wider_ = false;
};

class IntegerColumnsReader {
 public:
  // Consumes a matrix, after which the input must have 8 more readable bytes. Stores the constant
  // columns in `values`, which has one element per column. Throws DecodeError.
  void open_matrix(Decoder& decoder, std::size_t row_count, std::span<std::uint64_t> values);
  // Stores the other columns in the same `values`.
  void read_row(std::size_t row_index, std::uint64_t* values) const {
    values[row_index_column] = row_index;
    for (const Column& column : columns_) {
      values[column.index] =
          column.base +
          column.step * (load_bits(column.step_counts, row_index * column.bit_width) & column.mask);
    }
    add_predictions(predictions_, values);
  }
  // No row has a greater value in the column. `initial_value` is what open_matrix() has stored.
  [[nodiscard]] std::uint64_t get_upper_bound(std::size_t column,
                                              std::uint64_t initial_value) const;
  // Until the next matrix, read_row() stores only these columns and their sources, which it adds.
  void select_columns(std::span<bool> is_selected);

 private:
  struct Column {
    const char* step_counts;
    std::uint64_t base;
    std::uint64_t step;
    std::uint64_t mask;
    std::uint32_t index;
    std::uint32_t bit_width;
  };

  absl::InlinedVector<Column, 12> columns_;
  absl::InlinedVector<Prediction, 4> predictions_;
};

}  // namespace quorate::tables
