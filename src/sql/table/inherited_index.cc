#include "sql/table/inherited_index.h"

#include <xxhash.h>

#include "sql/catalog/catalog.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/table/pending_change_wait.h"

namespace quorate::sql {
namespace {

// Per statement and table.
constexpr std::size_t max_scanned_row_count = 100'000;
constexpr ReadMode probe_mode{ReadIntent::uncertified, Visibility::latest};

// Two whole keys could exceed the limit on one.
void append_key_hash(std::string& output, std::string_view key) {
  const XXH128_hash_t hash = XXH3_128bits(key.data(), key.size());
  Encoder(output).write_fixed(hash.high64);
  Encoder(output).write_fixed(hash.low64);
}

}  // namespace

InheritedIndex::InheritedIndex(const Relation& table, const IndexEntryEncoder& encoder,
                               StatementContext& context)
    : table_(table),
      encoder_(encoder),
      context_(context),
      row_prefix_(make_storage_prefix(table.get_clustered_index().storage_id)),
      decoder_(table, encoder.get_columns()),
      row_(table.columns.size()) {}

EntryKind InheritedIndex::compute_entry(const Cursor& row, std::string& entry_key) {
  decoder_.decode_row(row, row_);
  return encode_entry(row.get_key(), entry_key);
}

EntryKind InheritedIndex::encode_entry(std::string_view row_key, std::string& entry_key) {
  try {
    return encoder_.encode_existing_key(entry_key, row_, strip_storage_prefix(row_key),
                                        *context_.evaluation);
  } catch (const SqlError& error) {
    if (!format_sqlstate(error.sqlstate).starts_with("22")) {
      throw;
    }
    return EntryKind::absent;
  }
}

bool InheritedIndex::has_entry(std::string_view row_key, std::string_view entry_key) {
  return encode_entry(row_key, computed_key_) != EntryKind::absent && computed_key_ == entry_key;
}

bool InheritedIndex::is_entry_of_row(std::string_view entry_key, std::string_view clustered_key,
                                     ReadIntent intent) {
  const std::string row_key = row_prefix_ + std::string(clustered_key);
  return decoder_.read_row(*context_.transaction, row_key, {intent, Visibility::latest}, row_) &&
         has_entry(row_key, entry_key);
}

std::string InheritedIndex::make_duplicate_prefix(std::string_view entry_key) const {
  std::string prefix = make_duplicate_row_prefix(encoder_.get_index().storage_id);
  append_key_hash(prefix, entry_key);
  return prefix;
}

void InheritedIndex::record_duplicate(std::string_view entry_key, std::string_view clustered_key) {
  std::string key = make_duplicate_prefix(entry_key);
  append_key_hash(key, clustered_key);
  context_.transaction->put(key, clustered_key);
}

// Only the entry and a matching row are certified: whoever gives a row this key writes the entry.
std::optional<std::string> InheritedIndex::find_row(std::string_view entry_key,
                                                    std::string_view own_clustered_key,
                                                    std::size_t& scanned_row_count) {
  Transaction& transaction = *context_.transaction;
  const auto is_match = [&](std::string_view clustered_key) {
    return clustered_key != own_clustered_key && is_entry_of_row(entry_key, clustered_key);
  };
  if (std::string clustered_key;
      transaction.get(entry_key, clustered_key, constraint_read_mode) && is_match(clustered_key)) {
    return clustered_key;
  }
  for (Cursor duplicates = transaction.scan_prefix(make_duplicate_prefix(entry_key),
                                                   ScanDirection::forward, probe_mode);
       duplicates.next();) {
    if (is_match(duplicates.get_value())) {
      return std::string(duplicates.get_value());
    }
  }
  const auto is_unverified = [&](Transaction& reader) {
    return reader.contains(make_unverified_index_key(encoder_.get_index().storage_id), probe_mode);
  };
  // The catalog lists an index over a routine if the routine's results may have changed.
  const bool are_entries_current =
      encoder_.calls_routine() && !context_.catalog->is_index_unverified(encoder_.get_index().oid);
  if (are_entries_current || !is_unverified(transaction)) {
    return std::nullopt;
  }
  for (Cursor rows = transaction.scan({row_prefix_, row_prefix_ + value_key_marker},
                                      ScanDirection::forward, probe_mode);
       rows.next(); context_.check_interrupts()) {
    if (++scanned_row_count > max_scanned_row_count) {
      retry_after_background_work(context_, table_, is_unverified,
                                  "A unique index of an earlier release is being verified.");
    }
    const std::string_view clustered_key = strip_storage_prefix(rows.get_key());
    decoder_.decode_row(rows, row_);
    if (has_entry(rows.get_key(), entry_key) && is_match(clustered_key)) {
      return std::string(clustered_key);
    }
  }
  return std::nullopt;
}

}  // namespace quorate::sql
