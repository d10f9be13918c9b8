#include "sql/executor/token_scan.h"

#include "sql/executor/sorter.h"
#include "sql/table/index_entry.h"
#include "sql/table/token_index.h"

namespace quorate::sql {
namespace {

// Each open cursor holds blocks of the table files. Further tokens are sorted instead.
constexpr std::size_t max_cursor_count = 64;

struct EntrySource {
  PlanInstance& instance;
  const Index& index;
  ReadMode mode;

  [[nodiscard]] Cursor open_cursor(const std::string& prefix,
                                   std::string_view first_row_key = {}) const {
    constexpr std::uint32_t seek_step_count = 4;
    instance.get_context().check_interrupts(seek_step_count);
    instance.storage_work += seek_step_count;
    return instance.get_context().transaction->scan(
        {std::string(prefix).append(first_row_key), get_prefix_end(prefix)}, ScanDirection::forward,
        mode);
  }
  bool read_entry(Cursor& cursor) const {
    instance.get_context().check_interrupts();
    ++instance.storage_work;
    return cursor.next();
  }
};

// The rows that have one token. What it skips is not certified, which is safe: for each skipped
// row, another stream has certified that the row lacks a token that it needs.
class TokenStream final : public RowKeyStream {
 public:
  TokenStream(EntrySource source, std::string prefix)
      : source_(source), prefix_(std::move(prefix)) {}

  std::string_view seek_key(std::string_view target) override {
    // About as many as a new cursor costs.
    constexpr int max_step_count = 64;
    for (int step_count = 0; !cursor_ || (!key_.empty() && key_ < target); ++step_count) {
      if (!cursor_ || step_count == max_step_count) {
        cursor_.emplace(source_.open_cursor(prefix_, target));
      }
      key_ = source_.read_entry(*cursor_) ? cursor_->get_key().substr(prefix_.size()) : "";
    }
    return key_;
  }

 private:
  EntrySource source_;
  std::string prefix_;
  std::optional<Cursor> cursor_;
  std::string_view key_;
};

// The rows that have at least `min_count` entries in some ranges.
class SortedStream final : public RowKeyStream {
 public:
  SortedStream(EntrySource source, std::span<const std::string> prefixes, std::size_t min_count)
      : context_(source.instance.get_context()), sorter_(source.instance), min_count_(min_count) {
    for (const std::string& prefix : prefixes) {
      for (Cursor cursor = source.open_cursor(prefix); source.read_entry(cursor);) {
        sorter_.add_row(get_clustered_key(source.index, cursor.get_key(), {}), {});
      }
    }
    sorter_.sort();
  }

  std::string_view seek_key(std::string_view target) override {
    while (has_keys_ && (key_ < target || count_ < min_count_)) {
      context_.check_interrupts();
      has_keys_ = sorter_.next();
      const std::string_view key = has_keys_ ? sorter_.get_key() : "";
      count_ = key == key_ ? count_ + 1 : 1;
      key_ = key;
    }
    return key_;
  }

 private:
  StatementContext& context_;
  Sorter sorter_;
  std::size_t min_count_;
  bool has_keys_ = true;
  std::string key_;
  std::size_t count_ = 0;
};

// The rows that are in at least `min_count` of the inputs.
class CombinedStream final : public RowKeyStream {
 public:
  CombinedStream(std::vector<std::unique_ptr<RowKeyStream>> inputs, std::size_t min_count)
      : inputs_(std::move(inputs)), min_count_(min_count) {}

  std::string_view seek_key(std::string_view target) override {
    for (key_ = std::max<std::string_view>(key_, target);;) {
      input_keys_.clear();
      for (const std::unique_ptr<RowKeyStream>& input : inputs_) {
        const std::string_view key = input->seek_key(key_);
        if (!key.empty()) {
          input_keys_.push_back(key);
        }
        if (min_count_ == inputs_.size()) {
          if (key.empty()) {
            return {};
          }
          key_ = key;
        }
      }
      if (input_keys_.size() < min_count_) {
        return {};
      }
      // Too few inputs have any key below this one.
      const auto pivot = input_keys_.begin() + static_cast<std::ptrdiff_t>(min_count_) - 1;
      std::ranges::nth_element(input_keys_, pivot);
      key_ = *pivot;
      if (std::count(input_keys_.begin(), pivot, key_) == pivot - input_keys_.begin()) {
        return key_;
      }
    }
  }

 private:
  std::vector<std::unique_ptr<RowKeyStream>> inputs_;
  std::size_t min_count_;
  std::string key_;
  std::vector<std::string_view> input_keys_;
};

class StreamBuilder {
 public:
  explicit StreamBuilder(EntrySource source) : source_(source) {}

  // Returns null to accept every row.
  std::unique_ptr<RowKeyStream> build_stream(const TokenQuery& query, std::size_t key_position) {
    const std::span<const TokenQuery> leaves = query.token ? std::span(&query, 1) : query.operands;
    const bool needs_all = query.min_count == leaves.size();
    if (query.accepts_every_row()) {
      return nullptr;
    }
    if (query.token && !query.is_prefix && cursor_count_ < max_cursor_count) {
      ++cursor_count_;
      return std::make_unique<TokenStream>(source_, make_prefix(query, key_position));
    }
    if (query.token || (!needs_all && cursor_count_ + leaves.size() > max_cursor_count &&
                        std::ranges::all_of(leaves, [](const TokenQuery& leaf) {
                          return leaf.token.has_value();
                        }))) {
      std::vector<std::string> prefixes;
      for (const TokenQuery& leaf : leaves) {
        prefixes.push_back(make_prefix(leaf, key_position));
      }
      return std::make_unique<SortedStream>(source_, prefixes, query.min_count);
    }
    std::vector<std::unique_ptr<RowKeyStream>> inputs;
    for (const TokenQuery& operand : query.operands) {
      // That many tokens already leave few candidates.
      const bool is_skipped = needs_all && !inputs.empty() && cursor_count_ == max_cursor_count;
      inputs.push_back(is_skipped ? nullptr : build_stream(operand, key_position));
    }
    return combine_streams(std::move(inputs), query.min_count);
  }

  static std::unique_ptr<RowKeyStream> combine_streams(
      std::vector<std::unique_ptr<RowKeyStream>> inputs, std::size_t min_count) {
    min_count -= std::min(min_count, std::erase(inputs, nullptr));
    if (min_count == 0 || (min_count == 1 && inputs.size() == 1)) {
      return min_count == 0 ? nullptr : std::move(inputs[0]);
    }
    return std::make_unique<CombinedStream>(std::move(inputs), min_count);
  }

 private:
  [[nodiscard]] std::string make_prefix(const TokenQuery& leaf, std::size_t key_position) const {
    std::string prefix;
    assign_token_prefix(prefix, source_.index, key_position, leaf.token.value());
    prefix.resize(prefix.size() - (leaf.is_prefix ? 1 : 0));
    return prefix;
  }

  EntrySource source_;
  std::size_t cursor_count_ = 0;
};

}  // namespace

std::unique_ptr<RowKeyStream> open_token_stream(const ScanNode& scan, PlanInstance& instance,
                                                ReadMode mode) {
  const Index& index = *scan.index->index;
  StreamBuilder builder({instance, index, mode});
  std::vector<std::unique_ptr<RowKeyStream>> streams;
  for (const TokenCondition& condition : scan.token_conditions) {
    const Value operand = evaluate_expression(*condition.operand, instance.frame);
    const TokenKind kind = get_token_class(index, index.keys[condition.key_position]).kind;
    streams.push_back(builder.build_stream(
        operand.is_null() ? TokenQuery::require_count(1, {})
                          : make_token_query(kind, condition.operator_name, condition.function,
                                             operand, instance.frame.evaluation->get_settings()),
        condition.key_position));
  }
  return StreamBuilder::combine_streams(std::move(streams), scan.token_conditions.size());
}

}  // namespace quorate::sql
