#include "sql/functions/text_search/trigrams.h"

#include <algorithm>

#include <absl/container/flat_hash_map.h>

#include "sql/functions/text_search/registration.h"
#include "sql/types/collation.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

Trigram make_trigram(std::string_view characters) {
  if (characters.size() > 3) {
    return __builtin_bswap32(compute_lexeme_checksum(characters)) >> 8U;
  }
  return static_cast<Trigram>(characters[0] * 0x1'0000 + characters[1] * 0x100 + characters[2]);
}

// Calls visit(trigram, starts_word, ends_word) in the order of the text.
void visit_trigrams(std::string_view text, CollationId character_rules, const auto& visit) {
  const auto is_word_character = [&](std::size_t offset) {
    const char byte = text[offset];
    return is_letter(byte) || is_digit(byte) ||
           (character_rules && static_cast<unsigned char>(byte) >= 0x80 &&
            is_unicode_letter(decode_code_point(text.substr(offset))));
  };
  std::string word;
  StepCounter steps;
  for (std::size_t start = 0, end = 0; start < text.size();
       start = end = std::max(end, start + get_character_size(text[start]))) {
    for (steps.count_step(); end < text.size() && is_word_character(end); steps.count_step()) {
      end += get_character_size(text[end]);
    }
    if (end == start) {
      continue;
    }
    word.assign(start > 0 && text[start - 1] == trigram_wildcard ? 0 : 2, ' ');
    word += convert_case(text.substr(start, end - start), LetterCase::lower, character_rules);
    word.append(end < text.size() && text[end] == trigram_wildcard ? 0 : 1, ' ');
    // The offsets of the last three characters.
    std::array<std::size_t, 3> offsets{};
    for (std::size_t offset = 0, count = 1; offset < word.size(); ++count, steps.count_step()) {
      offsets = {offsets[1], offsets[2], offset};
      offset += get_character_size(word[offset]);
      if (count >= 3) {
        visit(make_trigram(std::string_view(word).substr(offsets[0], offset - offsets[0])),
              count == 3, offset == word.size());
      }
    }
  }
}

// The numbers of distinct trigrams in a text, and of those that the pattern has too.
struct TrigramCounts {
  std::size_t total = 0;
  std::size_t shared = 0;

  [[nodiscard]] float compute_similarity(std::size_t pattern_count) const {
    return shared == 0
               ? 0
               : static_cast<float>(shared) / static_cast<float>(pattern_count + total - shared);
  }
};

float compute_similarity(std::string_view pattern, std::string_view text,
                         CollationId character_rules) {
  const std::vector<Trigram> pattern_trigrams = collect_trigrams(pattern, character_rules);
  std::vector<Trigram> trigrams = collect_trigrams(text, character_rules);
  return TrigramCounts{trigrams.size(), std::erase_if(trigrams,
                                                      [&](Trigram trigram) {
                                                        return std::ranges::binary_search(
                                                            pattern_trigrams, trigram);
                                                      })}
      .compute_similarity(pattern_trigrams.size());
}

// The greatest similarity to a run of the text's trigrams, which are whole words if `is_strict`. As
// in PostgreSQL, the start of the run only moves forward, so the result can be below the optimum.
template <bool is_strict>
float compute_word_similarity(std::string_view pattern, std::string_view text,
                              CollationId character_rules) {
  struct Item {
    bool is_shared = false;
    bool can_start_run = false;
    // No later item is the same trigram.
    bool is_latest = true;
  };
  const std::vector<Trigram> pattern_trigrams = collect_trigrams(pattern, character_rules);
  std::vector<Item> items;
  absl::flat_hash_map<Trigram, std::size_t> latest_indexes;
  std::size_t start = 0;
  TrigramCounts counts;
  float best_similarity = 0;
  StepCounter steps;
  visit_trigrams(text, character_rules, [&](Trigram trigram, bool starts_word, bool ends_word) {
    const bool is_shared = std::ranges::binary_search(pattern_trigrams, trigram);
    if (!is_strict && !is_shared && items.empty()) {
      return;
    }
    if (const auto entry = latest_indexes.find(trigram);
        entry != latest_indexes.end() && entry->second >= start) {
      items[entry->second].is_latest = false;
    } else {
      counts = {counts.total + 1, counts.shared + (is_shared ? 1 : 0)};
    }
    latest_indexes[trigram] = items.size();
    items.push_back({is_shared, starts_word || !is_strict});
    if (!(is_strict ? ends_word : is_shared)) {
      return;
    }
    TrigramCounts shortened = counts;
    for (std::size_t index = start; index < items.size() && shortened.shared > 0; ++index) {
      steps.count_step();
      if (items[index].can_start_run && shortened.compute_similarity(pattern_trigrams.size()) >
                                            counts.compute_similarity(pattern_trigrams.size())) {
        counts = shortened;
        start = index;
      }
      if (items[index].is_latest) {
        shortened = {shortened.total - 1, shortened.shared - (items[index].is_shared ? 1 : 0)};
      }
    }
    best_similarity = std::max(best_similarity, counts.compute_similarity(pattern_trigrams.size()));
  });
  return best_similarity;
}

// In the order of ValueSettings::similarity_thresholds.
constexpr std::array measures = {compute_similarity, compute_word_similarity<false>,
                                 compute_word_similarity<true>};

template <std::size_t measure, std::size_t pattern_index>
float measure_arguments(const Call& call) {
  return measures[measure](call.get_string(pattern_index), call.get_string(1 - pattern_index),
                           call.function.locale.character_rules);
}

template <std::size_t measure, std::size_t pattern_index>
void add_similarity_operators(FunctionRegistry& registry, const char* test_symbol,
                              const char* distance_symbol, const char* function_name = nullptr) {
  const std::vector parameters = {types::text, types::text};
  registry.add_operator(
      test_symbol, parameters, types::boolean,
      [](const Call& call) {
        return Value::from_bool(measure_arguments<measure, pattern_index>(call) >=
                                call.context.get_settings().similarity_thresholds[measure]);
      },
      stable_options);
  registry.add_operator(
      distance_symbol, parameters, types::float4,
      [](const Call& call) {
        return Value::from_double(1 - measure_arguments<measure, pattern_index>(call));
      },
      text_search_options);
  if (function_name != nullptr) {
    registry.add_function(
        function_name, parameters, types::float4,
        [](const Call& call) {
          return Value::from_double(measure_arguments<measure, pattern_index>(call));
        },
        text_search_options);
  }
}

Value show_trigrams(const Call& call) {
  std::vector<Trigram> trigrams =
      collect_trigrams(call.get_string(0), call.function.locale.character_rules);
  // As signed bytes.
  std::ranges::sort(trigrams, {}, [](Trigram trigram) { return trigram ^ 0x80'8080U; });
  std::vector<Value> texts;
  for (const Trigram trigram : trigrams) {
    const std::string text = {static_cast<char>(trigram >> 16U), static_cast<char>(trigram >> 8U),
                              static_cast<char>(trigram)};
    const bool is_printable = std::ranges::all_of(
        text, [](char byte) { return is_letter(byte) || is_digit(byte) || is_whitespace(byte); });
    texts.push_back(Value::from_string(is_printable ? text : fmt::format("0x{:06x}", trigram)));
  }
  return Value::from_array(std::move(texts));
}

}  // namespace

std::vector<Trigram> collect_trigrams(std::string_view text, CollationId character_rules) {
  std::vector<Trigram> trigrams;
  trigrams.reserve(std::min(text.size() + 8, EvaluationScope::large_value_size));
  std::size_t distinct_count = 0;
  const auto remove_duplicates = [&] {
    std::ranges::sort(trigrams);
    trigrams.erase(std::ranges::unique(trigrams).begin(), trigrams.end());
    distinct_count = trigrams.size();
  };
  visit_trigrams(text, character_rules,
                 [&](Trigram trigram, bool /*starts_word*/, bool /*ends_word*/) {
                   trigrams.push_back(trigram);
                   if (trigrams.size() > 2 * distinct_count + EvaluationScope::large_value_size) {
                     remove_duplicates();
                   }
                 });
  remove_duplicates();
  return trigrams;
}

void register_trigram_functions(FunctionRegistry& registry) {
  add_similarity_operators<0, 0>(registry, "%", "<->", "similarity");
  add_similarity_operators<1, 0>(registry, "<%", "<<->", "word_similarity");
  add_similarity_operators<1, 1>(registry, "%>", "<->>");
  add_similarity_operators<2, 0>(registry, "<<%", "<<<->", "strict_word_similarity");
  add_similarity_operators<2, 1>(registry, "%>>", "<->>>");
  registry.add_function("show_trgm", {types::text}, types::text_array, show_trigrams,
                        text_search_options);
  registry.add_function(
      "show_limit", {}, types::float4,
      [](const Call& call) {
        return Value::from_double(
            static_cast<float>(call.context.get_settings().similarity_thresholds[0]));
      },
      stable_options);
}

}  // namespace quorate::sql
