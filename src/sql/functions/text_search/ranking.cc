// ts_rank() and ts_rank_cd(). They round to `float` wherever PostgreSQL does, so that results are
// equal and ties sort alike.

#include <algorithm>
#include <cmath>
#include <map>

#include <absl/container/flat_hash_map.h>

#include "sql/functions/text_search/matching.h"
#include "sql/functions/text_search/registration.h"

namespace quorate::sql {
namespace {

// The bits of the normalization argument: what the rank is divided by.
enum class Divisor : std::uint8_t {
  length_logarithm = 1,
  length = 2,
  cover_distance = 4,
  lexeme_count = 8,
  lexeme_count_logarithm = 16,
  rank_plus_one = 32,
};

std::array<float, 4> read_weights(const FunctionCall& call) {
  std::array weights = {0.1F, 0.2F, 0.4F, 1.0F};
  if (call[0].get_kind() != ValueKind::array) {
    return weights;
  }
  const std::span<const Value> elements = call[0].get_elements();
  if (call[0].is_multidimensional() || elements.size() < weights.size()) {
    throw SqlError(SqlState::array_subscript_error,
                   "the weights must be a one-dimensional array of 4 elements");
  }
  if (std::ranges::any_of(elements, &Value::is_null)) {
    throw SqlError(SqlState::null_value_not_allowed, "the array of weights has a NULL element");
  }
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const auto weight = static_cast<float>(elements[index].get_double());
    if (weight > 1) {
      throw_sql_error(SqlState::invalid_parameter_value, "weight {} is above 1", weight);
    }
    weights[index] = weight >= 0 ? weight : weights[index];
  }
  return weights;
}

class Ranker {
 public:
  explicit Ranker(const FunctionCall& call)
      : weights_(read_weights(call)),
        arguments_(call.arguments.subspan(call[0].get_kind() == ValueKind::array ? 1 : 0)),
        lexemes_(view_lexemes(arguments_[0])),
        query_(decode_cached_query(arguments_[1])),
        operands_(list_query_lexemes(*query_)) {}

  float rank_by_frequency() {
    if (lexemes_.empty() || operands_.empty()) {
      return 0;
    }
    // Of operands with the same text, the last one counts.
    std::map<std::string_view, const SearchQuery*> distinct_operands;
    for (const SearchQuery* operand : std::exchange(operands_, {})) {
      distinct_operands[operand->text] = operand;
    }
    for (const auto& [text, operand] : distinct_operands) {
      operands_.push_back(operand);
    }
    const bool needs_all =
        query_->kind == SearchQuery::Kind::conjunction || query_->kind == SearchQuery::Kind::phrase;
    const float rank = needs_all && operands_.size() > 1 ? rank_pairs() : rank_occurrences();
    return normalize_rank(rank < 0 ? 1e-20F : rank, std::log(2.0), 1);
  }

  float rank_by_covers() {
    const std::vector<Word> words = list_words();
    double rank = 0;
    double previous_center = 0;
    double inverse_distance_sum = 0;
    int cover_count = 0;
    for (std::span<const Word> rest = words, cover; !(cover = find_cover(rest)).empty();
         ++cover_count) {
      double inverse_weight_sum = 0;
      for (const Word& word : cover) {
        inverse_weight_sum += 1.0 / weights_[word.weight];
      }
      const auto gap_count = static_cast<int>(cover.size()) - 1;
      const int unmatched_count = cover.back().position - cover[0].position - gap_count;
      rank += (gap_count + 1) / inverse_weight_sum /
              (1 + (unmatched_count < 0 ? gap_count / 2 : unmatched_count));
      const double center = (cover.back().position + cover[0].position) / 2.0;
      inverse_distance_sum +=
          cover_count > 0 && center > previous_center ? 1 / (center - previous_center) : 0;
      previous_center = center;
      rest = {cover.begin() + 1, rest.end()};
    }
    return words.empty()
               ? 0
               : normalize_rank(rank, 1,
                                inverse_distance_sum > 0 ? cover_count / inverse_distance_sum : 1);
  }

 private:
  // An occurrence of a lexeme, with the operands that it matches.
  struct Word {
    int position = 0;
    std::uint8_t weight = 0;
    const LexemeView* lexeme = nullptr;
    absl::InlinedVector<const SearchQuery*, 1> operands;

    [[nodiscard]] auto get_key() const { return std::tuple(position, weight, lexeme); }
  };

  [[nodiscard]] std::span<const LexemeView> find_operand(const SearchQuery& operand) const {
    return find_lexemes(lexemes_, operand.text, operand.is_prefix);
  }
  // A lexeme without positions counts as one occurrence at the end.
  static std::size_t count_occurrences(const LexemeView& lexeme) {
    return std::max<std::size_t>(lexeme.count_positions(), 1);
  }
  LexemePosition get_occurrence(const LexemeView& lexeme, std::size_t index) {
    steps_.count_step();
    return lexeme.count_positions() > 0 ? lexeme.get_position(index)
                                        : LexemePosition{max_lexeme_position};
  }

  // Occurrence n contributes its weight over n², but the heaviest one counts in full.
  float rank_occurrences() {
    constexpr double sum_of_inverse_squares = 1.64493406685;
    float rank = 0;
    for (const SearchQuery* operand : operands_) {
      for (const LexemeView& lexeme : find_operand(*operand)) {
        float sum = 0;
        float max_weight = -1;
        float max_term = 0;
        for (std::size_t index = 0; index < count_occurrences(lexeme); ++index) {
          const float weight = weights_[get_occurrence(lexeme, index).weight];
          const float term = weight / static_cast<float>((index + 1) * (index + 1));
          sum += term;
          max_term = weight > max_weight ? term : max_term;
          max_weight = std::max(max_weight, weight);
        }
        rank = static_cast<float>(rank + (max_weight + sum - max_term) / sum_of_inverse_squares);
      }
    }
    return rank / static_cast<float>(operands_.size());
  }

  // Negative if no two operands occur.
  float rank_pairs() {
    float rank = -1;
    // The last lexeme of each earlier operand.
    std::vector<const LexemeView*> earlier_lexemes;
    for (const SearchQuery* operand : operands_) {
      const std::span<const LexemeView> matches = find_operand(*operand);
      for (const LexemeView& lexeme : matches) {
        for (const LexemeView* other : earlier_lexemes) {
          add_pair_ranks(rank, lexeme, *other);
        }
      }
      if (!matches.empty()) {
        earlier_lexemes.push_back(&matches.back());
      }
    }
    return rank;
  }

  void add_pair_ranks(float& rank, const LexemeView& lexeme, const LexemeView& other) {
    for (std::size_t index = 0; index < count_occurrences(lexeme); ++index) {
      for (std::size_t other_index = 0; other_index < count_occurrences(other); ++other_index) {
        const LexemePosition first = get_occurrence(lexeme, index);
        const LexemePosition second = get_occurrence(other, other_index);
        const int distance = std::abs(first.position - second.position);
        if (distance == 0 && lexeme.count_positions() > 0 && other.count_positions() > 0) {
          continue;
        }
        const float proximity =
            distance == 0 || distance > 100
                ? 1e-30F
                : static_cast<float>(1 / (1.005 + 0.05 * std::exp(distance / 1.5 - 2)));
        const float pair_rank =
            std::sqrt(weights_[first.weight] * weights_[second.weight] * proximity);
        rank = rank < 0 ? pair_rank : static_cast<float>(1 - (1.0 - rank) * (1.0 - pair_rank));
      }
    }
  }

  std::vector<Word> list_words() {
    std::vector<Word> matches;
    for (const SearchQuery* operand : operands_) {
      for (const LexemeView& lexeme : find_operand(*operand)) {
        for (std::size_t index = 0; index < lexeme.count_positions(); ++index) {
          if (const auto [position, weight] = get_occurrence(lexeme, index);
              operand->accepts_weight(weight)) {
            matches.push_back({position, weight, &lexeme, {operand}});
          }
        }
      }
    }
    std::ranges::sort(matches, [this](const Word& left, const Word& right) {
      steps_.count_step();
      return left.get_key() < right.get_key();
    });
    std::vector<Word> words;
    for (Word& match : matches) {
      if (!words.empty() && words.back().get_key() == match.get_key()) {
        words.back().operands.push_back(match.operands[0]);
      } else {
        words.push_back(std::move(match));
      }
    }
    return words;
  }

  // The fewest words from one end of `words` that satisfy the query, or zero.
  std::size_t count_needed_words(std::span<const Word> words, bool is_backward) {
    absl::flat_hash_map<const SearchQuery*, PositionList> seen;
    const auto find_lexeme = [&](const SearchQuery& operand, PositionList* positions) {
      steps_.count_step();
      const auto entry = seen.find(&operand);
      if (entry != seen.end() && positions != nullptr) {
        *positions = entry->second;
      }
      return entry != seen.end() ? Occurrence::present : Occurrence::absent;
    };
    for (std::size_t count = 1; count <= words.size(); ++count) {
      const Word& word = words[is_backward ? words.size() - count : count - 1];
      for (const SearchQuery* operand : word.operands) {
        PositionList& positions = seen[operand];
        if (!std::ranges::binary_search(positions, word.position)) {
          positions.insert(is_backward ? positions.begin() : positions.end(), word.position);
        }
      }
      if (test_search_query(*query_, find_lexeme)) {
        return count;
      }
    }
    return 0;
  }

  std::span<const Word> find_cover(std::span<const Word> words) {
    words = words.first(count_needed_words(words, /*is_backward=*/false));
    return words.last(count_needed_words(words, /*is_backward=*/true));
  }

  template <typename Float>
  [[nodiscard]] float normalize_rank(Float rank, double length_logarithm_unit,
                                     double cover_distance) const {
    const auto flags =
        static_cast<unsigned>(arguments_.size() > 2 ? arguments_[2].get_integer() : 0);
    const auto divide_rank = [&](Divisor flag, double divisor) {
      rank = (flags & static_cast<unsigned>(flag)) != 0 ? static_cast<Float>(rank / divisor) : rank;
    };
    double length = 0;
    for (const LexemeView& lexeme : lexemes_) {
      length += static_cast<double>(count_occurrences(lexeme));
    }
    const auto lexeme_count = static_cast<double>(lexemes_.size());
    divide_rank(Divisor::length_logarithm, std::log(length + 1) / length_logarithm_unit);
    divide_rank(Divisor::length, length);
    divide_rank(Divisor::cover_distance, cover_distance);
    divide_rank(Divisor::lexeme_count, lexeme_count);
    divide_rank(Divisor::lexeme_count_logarithm, std::log(lexeme_count + 1) / std::log(2.0));
    divide_rank(Divisor::rank_plus_one, rank + 1);
    return static_cast<float>(rank);
  }

  std::array<float, 4> weights_;
  std::span<const Value> arguments_;
  LexemeViews lexemes_;
  std::shared_ptr<const SearchQuery> query_;
  std::vector<const SearchQuery*> operands_;
  StepCounter steps_;
};

template <auto method>
Value compute_rank(const FunctionCall& call) {
  return Value::from_double((Ranker(call).*method)());
}

}  // namespace

void register_ranking_functions(FunctionRegistry& registry) {
  using namespace types;
  for (const std::vector<Type>& parameters :
       {std::vector{tsvector, tsquery, int4}, {float4_array, tsvector, tsquery, int4}}) {
    registry.add_function("ts_rank", parameters, float4, compute_rank<&Ranker::rank_by_frequency>,
                          one_optional_parameter);
    registry.add_function("ts_rank_cd", parameters, float4, compute_rank<&Ranker::rank_by_covers>,
                          one_optional_parameter);
  }
}

}  // namespace quorate::sql
