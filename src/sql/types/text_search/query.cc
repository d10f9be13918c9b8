// The trees of tsquery, and their stored and binary formats.

#include "sql/types/text_search/query.h"

#include "sql/types/binary_fields.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/stack_check.h"

namespace quorate::sql {
namespace {

using enum SearchQuery::Kind;

constexpr std::size_t max_query_text_size = (std::size_t{1} << 20U) - 1;
constexpr std::size_t header_size = 8;
// The stored tag of a node is this minus its kind.
constexpr unsigned lexeme_tag = 8;

SearchQuery check_depth(SearchQuery query) {
  for (const SearchQuery& operand : query.operands) {
    query.depth = std::max(query.depth, operand.depth + 1);
  }
  if (query.depth > max_query_depth) {
    throw_sql_error(SqlState::statement_too_complex, "a tsquery is nested over {} levels deep",
                    max_query_depth);
  }
  return query;
}

// The widths of the stop words that were removed at the ends of a phrase.
struct RemovedWidths {
  int left = 0;
  int right = 0;
};

RemovedWidths prune_query(SearchQuery& query) {
  if (query.operands.empty()) {
    return {};
  }
  const RemovedWidths first = prune_query(query.operands[0]);
  const bool lacks_left = query.operands[0].is_empty();
  if (query.kind == negation) {
    if (lacks_left) {
      query = {};
    }
    return first;
  }
  const RemovedWidths second = prune_query(query.operands[1]);
  const bool lacks_right = query.operands[1].is_empty();
  const bool is_phrase = query.kind == phrase;
  const int gap = first.right + query.distance + second.left;
  if (!lacks_left && !lacks_right) {
    query.distance = is_phrase ? std::min<int>(gap, INT16_MAX) : 0;
    return is_phrase ? RemovedWidths{first.left, second.right} : RemovedWidths();
  }
  query = SearchQuery(std::move(query.operands[lacks_left ? 1 : 0]));
  if (lacks_left && lacks_right) {
    const int width = is_phrase ? gap : std::max(first.left, second.left);
    return {width, width};
  }
  if (!is_phrase) {
    return lacks_left ? second : first;
  }
  return lacks_left ? RemovedWidths{gap, second.right} : RemovedWidths{first.left, gap};
}

struct QueryEncoder {
  void append_node(const SearchQuery& node) {
    write_integer<std::uint8_t>(node_flags, 2 * node.weights + (node.is_prefix ? 1 : 0));
    write_integer<std::uint8_t>(bytes, lexeme_tag - static_cast<unsigned>(node.kind));
    if (node.kind == lexeme) {
      text_size += node.text.size() + 1;
      if (node.text.size() > max_lexeme_size || text_size > max_query_text_size) {
        throw_sql_error(SqlState::program_limit_exceeded,
                        "a tsquery is limited to {} bytes per word and {} bytes in all",
                        max_lexeme_size, max_query_text_size);
      }
      write_integer<std::uint32_t>(bytes,
                                   compute_lexeme_checksum(node.text) ^ std::uint32_t{INT32_MAX});
      (bytes += node.text) += '\0';
    }
    std::for_each(node.operands.rbegin(), node.operands.rend(),
                  [this](const SearchQuery& operand) { append_node(operand); });
    if (node.kind == phrase) {
      write_integer<std::uint16_t>(bytes, UINT16_MAX - node.distance);
    }
  }

  std::string bytes;
  // One byte for each node.
  std::string node_flags;
  std::size_t text_size = 0;
};

SearchQuery read_stored_node(std::string_view& input, std::string_view& node_flags) {
  const auto flags = read_integer<std::uint8_t>(node_flags);
  const auto kind = static_cast<SearchQuery::Kind>(lexeme_tag - read_integer<std::uint8_t>(input));
  if (kind == lexeme) {
    read_integer<std::uint32_t>(input);
    const std::string_view text = read_bytes(input, input.find('\0'));
    input.remove_prefix(1);
    return {lexeme, std::string(text), static_cast<std::uint8_t>(flags / 2), flags % 2 != 0};
  }
  SearchQuery right = read_stored_node(input, node_flags);
  if (kind == negation) {
    return negate_query(std::move(right));
  }
  SearchQuery left = read_stored_node(input, node_flags);
  return combine_queries(kind, std::move(left), std::move(right),
                         kind == phrase ? UINT16_MAX - read_integer<std::uint16_t>(input) : 0);
}

constexpr char binary_lexeme_type = 1;
constexpr char binary_operator_type = 2;

SearchQuery read_binary_node(std::string_view& input, std::uint32_t& remaining_count, int depth,
                             const EvaluationContext& context) {
  if (remaining_count-- == 0) {
    throw_invalid_binary("an operator of a tsquery lacks an operand");
  }
  check_depth({.depth = depth});
  EvaluationScope::check_limits(0);
  const char type = read_integer<char>(input);
  const auto code = read_integer<std::uint8_t>(input);
  if (type == binary_lexeme_type && code < 16) {
    const bool is_prefix = read_integer<char>(input) != 0;
    return {lexeme, read_binary_lexeme(input, context), code, is_prefix};
  }
  const auto kind = static_cast<SearchQuery::Kind>(code);
  if (type != binary_operator_type || kind == lexeme || kind > phrase) {
    throw_invalid_binary("a node of a tsquery has an unknown type, operator or weight");
  }
  const int distance =
      kind == phrase ? check_phrase_distance(read_integer<std::int16_t>(input)) : 0;
  SearchQuery right = read_binary_node(input, remaining_count, depth + 1, context);
  return kind == negation
             ? negate_query(std::move(right))
             : combine_queries(kind, read_binary_node(input, remaining_count, depth + 1, context),
                               std::move(right), distance);
}

Value read_binary_query(std::string_view& input, Type /*type*/, const EvaluationContext& context) {
  check_stack_space();
  auto node_count = read_integer<std::uint32_t>(input);
  const SearchQuery query =
      node_count > 0 ? read_binary_node(input, node_count, 1, context) : SearchQuery();
  if (node_count > 0) {
    throw_invalid_binary("a tsquery has nodes outside its tree");
  }
  return encode_search_query(query);
}

void append_binary_node(std::string& output, const SearchQuery& node,
                        const EvaluationContext& context) {
  if (node.kind == lexeme) {
    output +=
        {binary_lexeme_type, static_cast<char>(node.weights), static_cast<char>(node.is_prefix)};
    append_binary_lexeme(output, node.text, context);
  } else if (!node.is_empty()) {
    output += {binary_operator_type, static_cast<char>(node.kind)};
  }
  if (node.kind == phrase) {
    write_integer<std::int16_t>(output, node.distance);
  }
  std::for_each(node.operands.rbegin(), node.operands.rend(),
                [&](const SearchQuery& operand) { append_binary_node(output, operand, context); });
}

}  // namespace

const BinaryFormat binary_formats::tsquery{
    read_binary_query,
    [](std::string& output, const Value& value, Type, const EvaluationContext& context) {
      write_integer<std::uint32_t>(output, count_query_nodes(value));
      append_binary_node(output, decode_search_query(value), context);
    }};

std::uint32_t compute_lexeme_checksum(std::string_view text) {
  std::uint32_t checksum = UINT32_MAX;
  for (const char byte : text) {
    std::uint32_t entry = (checksum >> 24U) ^ static_cast<unsigned char>(byte);
    for (int bit = 0; bit < 8; ++bit) {
      entry = (entry >> 1U) ^ (entry % 2 * 0xEDB8'8320);
    }
    checksum = entry ^ (checksum << 8U);
  }
  return ~checksum;
}

SearchQuery negate_query(SearchQuery operand) {
  SearchQuery result{.kind = negation};
  result.operands.push_back(std::move(operand));
  return check_depth(std::move(result));
}

SearchQuery combine_queries(SearchQuery::Kind kind, SearchQuery left, SearchQuery right,
                            int distance) {
  SearchQuery result{.kind = kind, .distance = kind == phrase ? distance : 0};
  result.operands.reserve(2);
  result.operands.push_back(std::move(left));
  result.operands.push_back(std::move(right));
  return check_depth(std::move(result));
}

SearchQuery remove_stop_words(SearchQuery query) {
  check_stack_space();
  prune_query(query);
  return query;
}

std::vector<const SearchQuery*> list_query_lexemes(const SearchQuery& query) {
  std::vector<const SearchQuery*> lexemes;
  const auto visit_node = [&](const auto& recurse, const SearchQuery& node) -> void {
    if (node.kind == lexeme) {
      lexemes.push_back(&node);
    }
    for (const SearchQuery& operand : node.operands) {
      recurse(recurse, operand);
    }
  };
  visit_node(visit_node, query);
  return lexemes;
}

int check_phrase_distance(std::int64_t distance) {
  if (distance < 0 || distance > max_phrase_distance) {
    throw_sql_error(
        SqlState::invalid_parameter_value,
        "distance in phrase operator must be an integer value between zero and {} inclusive",
        max_phrase_distance);
  }
  return static_cast<int>(distance);
}

Value encode_search_query(const SearchQuery& query) {
  check_stack_space();
  QueryEncoder encoder;
  if (!query.is_empty()) {
    encoder.append_node(query);
  }
  std::string bytes;
  write_integer<std::uint32_t>(bytes, encoder.node_flags.size());
  write_integer<std::uint32_t>(bytes, encoder.text_size);
  return Value::from_string(bytes + encoder.bytes + encoder.node_flags, ValueKind::search_query);
}

SearchQuery decode_search_query(const Value& value) {
  check_stack_space();
  const std::string_view tree_bytes = get_query_tree_bytes(value);
  std::string_view input = tree_bytes.substr(header_size);
  std::string_view node_flags = value.get_string().substr(tree_bytes.size());
  EvaluationScope::check_allocation(count_query_nodes(value) * sizeof(SearchQuery));
  return input.empty() ? SearchQuery() : read_stored_node(input, node_flags);
}

std::string_view get_query_tree_bytes(const Value& value) {
  return value.get_string().substr(0, value.get_string().size() - count_query_nodes(value));
}

std::uint32_t count_query_nodes(const Value& value) {
  std::string_view input = value.get_string();
  return read_integer<std::uint32_t>(input);
}

}  // namespace quorate::sql
