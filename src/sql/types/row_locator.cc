#include "sql/types/row_locator.h"

#include <atomic>
#include <charconv>

#include <fmt/format.h>

#include "common/random.h"
#include "sql/types/binary_fields.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// A handle is a block number of 32 bits and an offset of 16.
constexpr unsigned offset_width = 16;

// PostgreSQL reserves the offset zero, the highest offsets and the highest block. Low blocks are
// unused too, because programs guess them in order to divide a table.
std::uint64_t allocate_handle() {
  constexpr std::uint64_t first_block = std::uint64_t{1} << 28U;
  constexpr std::uint64_t block_count = UINT32_MAX - first_block;
  constexpr std::uint64_t offset_count = 65000;
  static std::atomic<std::uint64_t> next_number = generate_random_id() >> 1U;
  const std::uint64_t number = next_number++;
  return ((first_block + (number / offset_count % block_count)) << offset_width) |
         (1 + (number % offset_count));
}

std::string format_handle(std::uint64_t handle) {
  return fmt::format("({},{})", handle >> offset_width, handle & UINT16_MAX);
}

// Includes a list node, and two slots of hash tables that have just grown.
std::size_t estimate_entry_size(std::string_view locator) {
  return locator.size() + 192;
}

Value parse_locator(std::string_view text, Type, const EvaluationContext& context) {
  const auto parse_number = [&](std::string_view digits, auto number) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    if (error != std::errc() || end != digits.end()) {
      throw_invalid_input("tid", text);
    }
    return std::uint64_t{number};
  };
  const std::string_view pair = trim_whitespace(text);
  const std::size_t comma = pair.find(',');
  if (!pair.starts_with('(') || !pair.ends_with(')') || comma == pair.npos) {
    throw_invalid_input("tid", text);
  }
  const std::uint64_t block =
      parse_number(trim_whitespace(pair.substr(1, comma - 1)), std::uint32_t{});
  const std::uint64_t offset = parse_number(
      trim_whitespace(pair.substr(comma + 1, pair.size() - comma - 2)), std::uint16_t{});
  return Value::from_string(
      RowLocatorTable::from_context(context).resolve_handle((block << offset_width) | offset));
}

Value read_locator(std::string_view& input, Type, const EvaluationContext& context) {
  const std::uint64_t block = read_integer<std::uint32_t>(input);
  return Value::from_string(RowLocatorTable::from_context(context).resolve_handle(
      (block << offset_width) | read_integer<std::uint16_t>(input)));
}

}  // namespace

RowLocatorTable& RowLocatorTable::from_context(const EvaluationContext& context) {
  // A parallel worker has a copy of the context, and leaves its range to the session after an
  // error.
  auto* table = context.find_service<RowLocatorTable>();
  if (table == nullptr || &table->owner_ != &context || !context.record_effect) {
    throw_unsupported("the external form of a tid outside a session");
  }
  // The sequencer lacks the table, so it must not run the statement again.
  context.record_effect(Effect::outdated_view);
  return *table;
}

std::uint64_t RowLocatorTable::issue_handle(std::string_view locator) {
  if (const auto found = entries_by_locator_.find(locator); found != entries_by_locator_.end()) {
    entries_.splice(entries_.end(), entries_, found->second);
    return found->second->handle;
  }
  const std::size_t size = estimate_entry_size(locator);
  charge_memory_(static_cast<std::ptrdiff_t>(size));
  byte_count_ += size;
  const auto entry = entries_.insert(entries_.end(), {allocate_handle(), std::string(locator)});
  entries_by_locator_[entry->locator] = entries_by_handle_[entry->handle] = entry;
  return entry->handle;
}

std::string_view RowLocatorTable::resolve_handle(std::uint64_t handle) const {
  const auto found = entries_by_handle_.find(handle);
  if (found == entries_by_handle_.end()) {
    throw SqlError(
        SqlState::feature_not_supported,
        fmt::format("tid {} was not recently issued to this session", format_handle(handle)))
        .with_detail("Rows have no physical address, so a ctid is valid only where it was read.")
        .with_hint("Read ctid again in this transaction, or use the primary key.");
  }
  return found->second->locator;
}

void RowLocatorTable::evict_entries(std::size_t max_size) {
  const std::size_t old_byte_count = byte_count_;
  for (; byte_count_ > max_size; entries_.pop_front()) {
    const Entry& entry = entries_.front();
    byte_count_ -= estimate_entry_size(entry.locator);
    entries_by_locator_.erase(entry.locator);
    entries_by_handle_.erase(entry.handle);
  }
  if (byte_count_ < old_byte_count) {
    entries_by_locator_.rehash(0);
    entries_by_handle_.rehash(0);
    charge_memory_(-static_cast<std::ptrdiff_t>(old_byte_count - byte_count_));
  }
}

constexpr TextFormat text_formats::row_locator{
    parse_locator,
    [](std::string& output, const Value& value, Type, const EvaluationContext& context) {
      output +=
          format_handle(RowLocatorTable::from_context(context).issue_handle(value.get_string()));
    },
    /*is_input_context_dependent=*/true};

constexpr BinaryFormat binary_formats::row_locator{
    read_locator,
    [](std::string& output, const Value& value, Type, const EvaluationContext& context) {
      const std::uint64_t handle =
          RowLocatorTable::from_context(context).issue_handle(value.get_string());
      write_integer<std::uint32_t>(output, handle >> offset_width);
      write_integer<std::uint16_t>(output, handle);
    }};

}  // namespace quorate::sql
