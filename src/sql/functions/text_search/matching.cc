#include "sql/functions/text_search/matching.h"

#include <algorithm>

#include "sql/types/evaluation_scope.h"
#include "sql/types/stack_check.h"

namespace quorate::sql {
namespace {

using Kind = SearchQuery::Kind;

// The positions at which the matches of a part of a phrase end.
struct MatchSet {
  PositionList positions;
  // The set has all positions but those.
  bool is_complement = false;
  // From the first to the last word of a match.
  int width = 0;
  bool is_unknown = false;

  [[nodiscard]] bool is_empty() const { return positions.empty() && !is_complement && !is_unknown; }
  void shift_positions(int distance) {
    std::ranges::for_each(positions, [&](int& position) { position += distance; });
  }
  MatchSet& invert_set() {
    is_complement = !is_complement;
    return *this;
  }
};

MatchSet intersect_sets(const MatchSet& left, const MatchSet& right) {
  MatchSet result{.is_complement = left.is_complement && right.is_complement};
  const auto output = std::back_inserter(result.positions);
  if (result.is_complement) {
    std::ranges::set_union(left.positions, right.positions, output);
  } else if (left.is_complement) {
    std::ranges::set_difference(right.positions, left.positions, output);
  } else if (right.is_complement) {
    std::ranges::set_difference(left.positions, right.positions, output);
  } else {
    std::ranges::set_intersection(left.positions, right.positions, output);
  }
  return result;
}

class QueryMatcher {
 public:
  explicit QueryMatcher(LexemeFinder find_lexeme) : find_lexeme_(find_lexeme) {}

  bool test_node(const SearchQuery& node) {
    steps_.count_step();
    switch (node.kind) {
      case Kind::lexeme:
        return find_lexeme_(node, nullptr) != Occurrence::absent;
      case Kind::negation:
        return !test_node(node.operands[0]);
      case Kind::conjunction:
        return test_node(node.operands[0]) && test_node(node.operands[1]);
      case Kind::disjunction:
        return test_node(node.operands[0]) || test_node(node.operands[1]);
      case Kind::phrase: {
        const MatchSet matches = find_matches(node);
        return !matches.is_unknown && !matches.is_empty();
      }
      default:
        return false;
    }
  }

 private:
  MatchSet find_matches(const SearchQuery& node) {
    steps_.count_step();
    if (node.kind == Kind::lexeme) {
      MatchSet result;
      result.is_unknown = find_lexeme_(node, &result.positions) == Occurrence::unknown;
      return result;
    }
    MatchSet left = find_matches(node.operands[0]);
    if (node.kind == Kind::negation) {
      return std::move(left.invert_set());
    }
    const bool is_union = node.kind == Kind::disjunction;
    if (!is_union && left.is_empty()) {
      return {};
    }
    MatchSet right = find_matches(node.operands[1]);
    if (right.is_empty() && (!is_union || left.is_empty())) {
      return {};
    }
    if (left.is_unknown || right.is_unknown) {
      return {.is_unknown = true};
    }
    left.width = left.is_empty() ? 0 : left.width;
    right.width = right.is_empty() ? 0 : right.width;
    // No match is wider than a document.
    const int width = std::min(node.kind == Kind::phrase ? left.width + node.distance + right.width
                                                         : std::max(left.width, right.width),
                               1 << 20);
    left.shift_positions(width - left.width);
    right.shift_positions(node.kind == Kind::phrase ? 0 : width - right.width);
    MatchSet result = is_union ? intersect_sets(left.invert_set(), right.invert_set()).invert_set()
                               : intersect_sets(left, right);
    result.width = width;
    return result;
  }

  LexemeFinder find_lexeme_;
  StepCounter steps_;
};

}  // namespace

bool test_search_query(const SearchQuery& query, LexemeFinder find_lexeme) {
  check_stack_space();
  return QueryMatcher(find_lexeme).test_node(query);
}

bool test_search_query(const SearchQuery& query, const Value& vector) {
  const LexemeViews lexemes = view_lexemes(vector);
  StepCounter steps;
  return test_search_query(query, [&](const SearchQuery& operand, PositionList* positions) {
    for (const LexemeView& lexeme : find_lexemes(lexemes, operand.text, operand.is_prefix)) {
      if (lexeme.count_positions() == 0) {
        return Occurrence::unknown;
      }
      for (std::size_t index = 0; index < lexeme.count_positions(); ++index) {
        steps.count_step();
        if (const auto [position, weight] = lexeme.get_position(index);
            operand.accepts_weight(weight)) {
          if (positions == nullptr) {
            return Occurrence::present;
          }
          positions->push_back(position);
        }
      }
    }
    if (positions == nullptr || positions->empty()) {
      return Occurrence::absent;
    }
    std::ranges::sort(*positions);
    positions->erase(std::ranges::unique(*positions).begin(), positions->end());
    return Occurrence::present;
  });
}

std::shared_ptr<const SearchQuery> decode_cached_query(const Value& value) {
  check_stack_space();
  constexpr std::size_t max_cached_size = 4096;
  thread_local std::string cached_bytes;
  thread_local std::shared_ptr<const SearchQuery> cached_query;
  if (value.get_string().size() > max_cached_size) {
    return std::make_shared<SearchQuery>(decode_search_query(value));
  }
  if (value.get_string() != cached_bytes) {
    cached_query = std::make_shared<SearchQuery>(decode_search_query(value));
    cached_bytes = value.get_string();
  }
  return cached_query;
}

}  // namespace quorate::sql
