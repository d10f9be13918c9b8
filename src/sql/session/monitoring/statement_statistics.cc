#include "sql/session/monitoring/statement_statistics.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>
#include <vector>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_normalized_character_count = 8192;
constexpr std::size_t max_stored_character_count = 2048;

enum class TokenKind : std::uint8_t { space, constant, other };

bool is_word_character(char character) {
  return absl::ascii_isalnum(character) || character == '_' || !absl::ascii_isascii(character);
}

// These return at most text.size().
std::size_t skip_past(std::string_view text, std::string_view delimiter, std::size_t offset) {
  offset = text.find(delimiter, offset);
  return offset == std::string_view::npos ? text.size() : offset + delimiter.size();
}

std::size_t skip_line_comment(std::string_view text) {
  return std::min(text.find_first_of("\r\n"), text.size());
}

std::size_t skip_block_comment(std::string_view text) {
  std::size_t offset = 2;
  for (int depth = 1; depth > 0 && offset < text.size();) {
    const std::string_view pair = text.substr(offset, 2);
    const int depth_change = pair == "/*" ? 1 : pair == "*/" ? -1 : 0;
    depth += depth_change;
    offset += depth_change != 0 ? 2 : 1;
  }
  return offset;
}

// A quote after the closing one continues the string, with the same escapes, also on a later line.
std::size_t skip_string(std::string_view text, bool has_escapes) {
  std::size_t offset = has_escapes ? 1 : 0;
  std::size_t end = 0;
  while (text.substr(offset).starts_with('\'')) {
    for (++offset; offset < text.size() && text[offset] != '\'';) {
      offset += has_escapes && text[offset] == '\\' ? 2 : 1;
    }
    offset = end = std::min(offset + 1, text.size());
    while (offset < text.size() &&
           (is_whitespace(text[offset]) || text.substr(offset).starts_with("--"))) {
      offset += text[offset] == '-' ? skip_line_comment(text.substr(offset)) : 1;
    }
  }
  return end;
}

// Returns the kind and size of the first token. The text may be truncated, and libpg_query's
// normalizer would parse each statement a second time.
std::pair<TokenKind, std::size_t> scan_token(std::string_view text) {
  const auto measure_run = [&](auto predicate) {
    return static_cast<std::size_t>(std::find_if_not(text.begin() + 1, text.end(), predicate) -
                                    text.begin());
  };
  if (text.starts_with("--") || text.starts_with("/*")) {
    return {TokenKind::space, text[0] == '-' ? skip_line_comment(text) : skip_block_comment(text)};
  }
  if (text[0] == '\'' || text.starts_with("E'") || text.starts_with("e'")) {
    return {TokenKind::constant, skip_string(text, text[0] != '\'')};
  }
  if (text[0] == '"') {
    return {TokenKind::other, skip_past(text, "\"", 1)};
  }
  if (is_digit(text[0])) {
    return {TokenKind::constant,
            measure_run([](char character) { return is_digit(character) || character == '.'; })};
  }
  if (text[0] != '$' && !is_word_character(text[0])) {
    return {is_whitespace(text[0]) || text[0] == ';' ? TokenKind::space : TokenKind::other, 1};
  }
  // An identifier may contain dollar signs, unlike the tag of a dollar quote.
  const std::size_t size = measure_run([&](char character) {
    return is_word_character(character) || (character == '$' && text[0] != '$');
  });
  if (text[0] == '$' && text.substr(size).starts_with('$')) {
    return {TokenKind::constant, skip_past(text, text.substr(0, size + 1), size + 1)};
  }
  return {TokenKind::other, size};
}

void visit_tokens(std::string_view text, const auto& visit) {
  while (!text.empty()) {
    const auto [kind, size] = scan_token(text);
    visit(kind, text.substr(0, size));
    text.remove_prefix(size);
  }
}

// Durations below 8 microseconds have a bucket each.
std::size_t get_bucket_index(Duration duration) {
  const auto count = static_cast<std::uint64_t>(std::max<Duration::rep>(duration.count(), 0));
  const auto shift = static_cast<unsigned>(std::bit_width(count >> 3U));
  return std::size_t{4} * shift + (count >> shift);
}

Duration get_bucket_maximum(std::size_t index) {
  const std::size_t shift = std::max<std::size_t>(index / 4, 1) - 1;
  return Duration(((index - 4 * shift + 1) << shift) - 1);
}

}  // namespace

std::string normalize_query(std::string_view text) {
  text = text.substr(0, find_character_offset(text, max_normalized_character_count));
  unsigned parameter_count = 0;
  if (text.find('$') != std::string_view::npos) {
    visit_tokens(text, [&](TokenKind, std::string_view token) {
      if (unsigned number = 0; token[0] == '$') {
        std::from_chars(token.data() + 1, token.data() + token.size(), number);
        parameter_count = std::max(parameter_count, number);
      }
    });
  }
  std::string query;
  query.reserve(text.size());
  visit_tokens(text, [&](TokenKind kind, std::string_view token) {
    if (kind == TokenKind::other) {
      query += token;
    } else if (kind == TokenKind::constant) {
      query.append("$").append(fmt::format_int(++parameter_count).c_str());
    } else if (!query.empty() && query.back() != ' ') {
      query += ' ';
    }
  });
  query.resize(query.find_last_not_of(' ') + 1);
  return query;
}

void StatementTotals::add_call(const StatementCall& call) {
  const Duration duration = call.usage.duration;
  usage += call.usage;
  peak_duration = std::max(peak_duration, duration);
  const std::size_t index = get_bucket_index(duration);
  duration_counts.resize(std::max(duration_counts.size(), index + 1));
  ++duration_counts[index];
  if (call.has_failed) {
    ++error_count;
    return;
  }
  ++call_count;
  row_count += call.row_count;
  total_duration += duration;
  min_duration = std::min(min_duration, duration);
  max_duration = std::max(max_duration, duration);
  const auto microseconds = static_cast<double>(duration.count());
  squared_duration_sum += microseconds * microseconds;
}

void StatementTotals::add_totals(const StatementTotals& other) {
  call_count += other.call_count;
  row_count += other.row_count;
  total_duration += other.total_duration;
  min_duration = std::min(min_duration, other.min_duration);
  max_duration = std::max(max_duration, other.max_duration);
  squared_duration_sum += other.squared_duration_sum;
  error_count += other.error_count;
  usage += other.usage;
  peak_duration = std::max(peak_duration, other.peak_duration);
  duration_counts.resize(std::max(duration_counts.size(), other.duration_counts.size()));
  std::ranges::transform(other.duration_counts, duration_counts, duration_counts.begin(),
                         std::plus());
}

Duration StatementTotals::estimate_quantile(double fraction) const {
  const double rank = std::ceil(fraction * static_cast<double>(call_count + error_count));
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < duration_counts.size(); ++index) {
    cumulative_count += duration_counts[index];
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::min(get_bucket_maximum(index), peak_duration);
    }
  }
  return peak_duration;
}

void StatementStatistics::record_call(const CompiledStatement& statement,
                                      const StatementCall& call) {
  const Key key(call.role_oid, call.database_oid, statement.query_id);
  const std::lock_guard lock(mutex_);
  auto position = entries_.find(key);
  if (position == entries_.end()) [[unlikely]] {
    if (entries_.size() >= max_entry_count) {
      evict_entries();
    }
    const std::string query = normalize_query(statement.get_redacted_text());
    position = entries_.try_emplace(key).first;
    position->second.query =
        query.substr(0, find_character_offset(query, max_stored_character_count));
  }
  position->second.add_call(call);
}

void StatementStatistics::record_rerun(const CompiledStatement& statement,
                                       const StatementCall& call) {
  const std::lock_guard lock(mutex_);
  if (const auto position =
          entries_.find(Key(call.role_oid, call.database_oid, statement.query_id));
      position != entries_.end()) {
    position->second.usage += call.usage;
  }
}

void StatementStatistics::evict_entries() {
  std::vector<std::pair<Duration, Key>> ranks;
  ranks.reserve(entries_.size());
  for (const auto& [key, totals] : entries_) {
    ranks.emplace_back(totals.usage.duration, key);
  }
  const auto end = ranks.begin() + std::ssize(ranks) / 4;
  std::ranges::nth_element(ranks, end);
  std::for_each(ranks.begin(), end, [this](const auto& rank) { entries_.erase(rank.second); });
}

void StatementStatistics::add_entries_to(std::map<Key, StatementTotals>& totals) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, entry] : entries_) {
    if (const auto [position, is_new] = totals.try_emplace(key, entry); !is_new) {
      position->second.add_totals(entry);
    }
  }
}

void StatementStatistics::remove_entries() {
  const std::lock_guard lock(mutex_);
  entries_.clear();
}

}  // namespace quorate::sql
