#include "sql/salvage/table_repair.h"

#include <algorithm>
#include <set>

#include "sql/catalog/catalog.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/salvage/offline_database.h"
#include "sql/salvage/row_file.h"
#include "sql/schema_change/change_supervisor.h"
#include "sql/table/index_entry.h"
#include "sql/table/row_codec.h"
#include "sql/table/table_parts.h"
#include "sql/types/key_encoding.h"
#include "storage/expiry_history.h"
#include "transaction/snapshot_reads.h"

namespace quorate::sql {
namespace {

// No staged transaction survives a recovery, so the fragments' keys can sort the lost ones.
constexpr KeyRange scratch_range{{&fragment_key_prefix, 1}, key_space_end};

void visit_rows(const Snapshot& snapshot, KeyRange range,
                absl::FunctionRef<void(const StoredRow&)> visit_row) {
  const auto rows = snapshot.scan(range, ScanDirection::forward);
  while (const StoredRow* row = read_next_row(*rows)) {
    visit_row(*row);
  }
}

// The keys of one index, and the lost ranges among them.
struct IndexDamage {
  IndexDamage(const Index& index, std::span<const LostRange> all_ranges)
      : IndexDamage(make_storage_prefix(index.storage_id),
                    get_prefix_end(make_storage_prefix(index.storage_id)), all_ranges) {}
  IndexDamage(std::string begin, std::string end, std::span<const LostRange> all_ranges)
      : prefix(std::move(begin)), prefix_end(std::move(end)) {
    for (const LostRange& range : all_ranges) {
      if (range.begin < prefix_end && prefix < range.end) {
        ranges.push_back({std::max(range.begin, prefix), std::min(range.end, prefix_end),
                          range.may_be_outdated});
      }
    }
    std::ranges::sort(ranges, {}, &LostRange::begin);
    for (const LostRange& range : ranges) {
      if (disjoint_ranges.empty() || disjoint_ranges.back().end < range.begin) {
        disjoint_ranges.push_back({range.begin});
      }
      disjoint_ranges.back().end = std::max(disjoint_ranges.back().end, range.end);
    }
  }

  [[nodiscard]] bool contains_key(std::string_view key) const {
    const auto range = std::ranges::upper_bound(disjoint_ranges, key, {}, &LostRange::end);
    return range != disjoint_ranges.end() && range->begin <= key;
  }

  std::string prefix;
  std::string prefix_end;
  std::vector<LostRange> ranges;
  // Their union, ascending.
  std::vector<LostRange> disjoint_ranges;
};

class TableRepair {
 public:
  TableRepair(OfflineDatabase& database, const Relation& table, std::span<const LostRange> ranges,
              std::filesystem::path report_directory)
      : database_(database),
        table_(table),
        all_ranges_(ranges),
        report_directory_(std::move(report_directory)) {}

  [[nodiscard]] bool has_lost_rows() const {
    return !row_damage_.ranges.empty() || has_incomplete_rows_;
  }

  [[nodiscard]] const std::set<Oid>& get_failed_index_oids() const { return failed_index_oids_; }

  // Returns the table's lines of the summary.
  std::string repair_table() {
    remove_outdated_rows();
    remove_incomplete_rows();
    remove_orphaned_values();
    describe_lost_ranges();
    for (const Index& index : std::span(table_.indexes).subspan(1)) {
      if (has_lost_rows()) {
        remove_dangling_entries(index);
      }
      try {
        rebuild_lost_entries(index);
      } catch (const SqlError& error) {
        if (!index.has_expressions()) {
          throw;
        }
        failed_index_oids_.insert(index.oid);
        summary_ += fmt::format("  index {:?} is dropped, because its expression fails: {:?}\n",
                                index.name, error.message);
      }
    }
    if (has_lost_rows()) {
      write_lost_keys();
    }
    return summary_;
  }

 private:
  RowFile make_row_file(std::string_view suffix, std::vector<ColumnIndex> columns) const {
    return {report_directory_ / fmt::format("{}-{}.csv", table_.oid, suffix), table_,
            std::move(columns), *context_.evaluation};
  }

  void record_lost_key(std::string_view clustered_key) {
    database_.write_key(std::string(scratch_range.begin).append(clustered_key), "");
  }

  // A value that is lost becomes NULL.
  void decode_row(const Snapshot& snapshot, const StoredRow& stored) {
    const auto read_value = [&](std::string_view key, std::string& buffer) -> std::string_view {
      // A later value belongs to a lost version of the row.
      if (const RowVersion version = read_row(snapshot, key, &buffer);
          !version.is_present() || version.sequence_number > stored.version.sequence_number) {
        buffer.clear();
        append_stored_value(buffer, Value());
      }
      return buffer;
    };
    decoder_.decode_row(stored.key, stored.value, row_, ValueSource(read_value));
  }

  void remove_row(const Snapshot& snapshot, const StoredRow& stored, RowFile& file) {
    decode_row(snapshot, stored);
    file.append_row(row_);
    record_lost_key(strip_storage_prefix(stored.key));
    database_.write_key(stored.key, std::nullopt);
  }

  [[nodiscard]] std::vector<ColumnIndex> list_loadable_columns() const {
    std::vector<ColumnIndex> columns = list_all_columns(table_);
    std::erase_if(columns, [&](ColumnIndex column) {
      return !table_.columns[column].is_visible() ||
             table_.columns[column].generation == ColumnGeneration::stored;
    });
    return columns;
  }

  void remove_outdated_rows() {
    RowFile file = make_row_file("outdated-rows", list_loadable_columns());
    for (const LostRange& range : row_damage_.ranges) {
      const auto snapshot = database_.take_snapshot();
      visit_rows(*snapshot, {range.begin, range.end}, [&](const StoredRow& stored) {
        if (range.may_be_outdated(stored.key, stored.version.sequence_number)) {
          remove_row(*snapshot, stored, file);
        }
      });
    }
    if (const std::uint64_t row_count = file.close_file(); row_count > 0) {
      summary_ += fmt::format(
          "  {} rows are removed, because a lost update or deletion may have replaced them; {} has "
          "their last known versions\n",
          row_count, file.get_name());
    }
  }

  [[nodiscard]] bool is_value_lost(const Snapshot& snapshot, const StoredRow& stored,
                                   ValueReference reference) const {
    const std::string key = make_value_key(stored.key, reference.field);
    if (!value_damage_.contains_key(key)) {
      return false;
    }
    const RowVersion version = read_row(snapshot, key, nullptr);
    // A later write of the value would have written the row too.
    return !version.is_present() ||
           (version.sequence_number != stored.version.sequence_number &&
            std::ranges::any_of(value_damage_.ranges, [&](const LostRange& range) {
              return KeyRange{range.begin, range.end}.contains(key) &&
                     range.may_be_outdated(key, version.sequence_number);
            }));
  }

  void remove_incomplete_rows() {
    if (value_damage_.ranges.empty()) {
      return;
    }
    RowFile file = make_row_file("incomplete-rows", list_loadable_columns());
    const auto snapshot = database_.take_snapshot();
    visit_rows(*snapshot, {row_damage_.prefix, row_damage_.prefix_end}, [&](const StoredRow& row) {
      if (std::ranges::any_of(list_value_references(row.value), [&](ValueReference reference) {
            return is_value_lost(*snapshot, row, reference);
          })) {
        remove_row(*snapshot, row, file);
      }
    });
    if (const std::uint64_t row_count = file.close_file(); row_count > 0) {
      has_incomplete_rows_ = true;
      summary_ += fmt::format(
          "  {} rows are removed, because one of their large values is lost or may be outdated; {} "
          "has them with the last known value, or NULL\n",
          row_count, file.get_name());
    }
  }

  // Those of lost or removed rows, and those whose removal is lost.
  void remove_orphaned_values() {
    if (row_damage_.ranges.empty() && value_damage_.ranges.empty()) {
      return;
    }
    const auto snapshot = database_.take_snapshot();
    std::string row_value;
    visit_rows(*snapshot, {value_damage_.prefix, value_damage_.prefix_end},
               [&](const StoredRow& value) {
                 const std::string row_key = get_owning_row_key(value.key).value();
                 const auto is_own_reference = [&](ValueReference reference) {
                   return make_value_key(row_key, reference.field) == value.key;
                 };
                 const bool has_row = read_row(*snapshot, row_key, &row_value).is_present();
                 if (!has_row && row_damage_.contains_key(row_key)) {
                   record_lost_key(strip_storage_prefix(row_key));
                 }
                 if (!has_row ||
                     std::ranges::none_of(list_value_references(row_value), is_own_reference)) {
                   database_.write_key(value.key, std::nullopt);
                 }
               });
  }

  void describe_lost_ranges() {
    if (row_damage_.ranges.empty()) {
      return;
    }
    if (table_.find_primary_key() == nullptr) {
      summary_ += "  rows may be missing; the table has no primary key to name them\n";
      return;
    }
    const IndexEntryEncoder primary_key(table_, table_.get_clustered_index(), context_);
    const auto snapshot = database_.take_snapshot();
    const auto describe_first_row = [&](KeyRange range, ScanDirection direction,
                                        std::string_view otherwise) {
      const auto rows = snapshot->scan(range, direction);
      const StoredRow* stored = read_next_row(*rows);
      if (stored == nullptr) {
        return std::string(otherwise);
      }
      decode_row(*snapshot, *stored);
      return fmt::format("{:?}", primary_key.describe_key(row_, *context_.evaluation));
    };
    for (const LostRange& range : row_damage_.disjoint_ranges) {
      summary_ += fmt::format("  rows between {} and {} may be missing\n",
                              describe_first_row({row_damage_.prefix, range.begin},
                                                 ScanDirection::reverse, "the start"),
                              describe_first_row({range.end, row_damage_.prefix_end},
                                                 ScanDirection::forward, "the end"));
    }
  }

  void remove_dangling_entries(const Index& index) {
    const std::string prefix = make_storage_prefix(index.storage_id);
    const auto snapshot = database_.take_snapshot();
    visit_rows(*snapshot, {prefix, get_prefix_end(prefix)}, [&](const StoredRow& entry) {
      const std::string_view clustered_key = get_clustered_key(index, entry.key, entry.value);
      const std::string row_key = row_damage_.prefix + std::string(clustered_key);
      if ((has_incomplete_rows_ || row_damage_.contains_key(row_key)) &&
          !snapshot->get(row_key, nullptr).value().is_present()) {
        record_lost_key(clustered_key);
        database_.write_key(entry.key, std::nullopt);
      }
    });
  }

  void rebuild_lost_entries(const Index& index) {
    const IndexDamage damage(index, all_ranges_);
    if (damage.ranges.empty()) {
      are_all_keys_known_ |=
          index.is_ready && index.predicate.empty() && index.token_method.empty();
      return;
    }
    for (const LostRange& range : damage.disjoint_ranges) {
      database_.discard_range({range.begin, range.end});
    }
    // Its build is cancelled.
    if (!index.is_ready) {
      return;
    }
    const MaintenanceScope maintenance(context_, table_.access.owner);
    const IndexEntryEncoder encoder(table_, index, context_);
    std::string key;
    const auto snapshot = database_.take_snapshot();
    visit_rows(*snapshot, {row_damage_.prefix, row_damage_.prefix_end},
               [&](const StoredRow& stored) {
                 decode_row(*snapshot, stored);
                 const std::string_view clustered_key = strip_storage_prefix(stored.key);
                 encoder.visit_existing_entries(
                     key, row_, clustered_key, *context_.evaluation, [&](EntryKind kind) {
                       if (damage.contains_key(key)) {
                         database_.write_key(key, get_entry_value(kind, clustered_key),
                                             stored.version.expiry);
                       }
                     });
               });
    summary_ += fmt::format("  index {:?} is rebuilt from the rows\n", index.name);
  }

  void write_lost_keys() {
    std::vector<ColumnIndex> columns;
    for (const IndexKey& key : table_.get_clustered_index().keys) {
      if (is_key_decodable(key.type)) {
        columns.push_back(key.column.value());
      } else {
        summary_ +=
            fmt::format("  the lost keys omit column {:?}, whose values only the rows hold\n",
                        table_.columns[key.column.value()].name);
      }
    }
    RowFile file = make_row_file("lost-keys", columns);
    visit_rows(*database_.take_snapshot(), scratch_range, [&](const StoredRow& stored) {
      std::string_view bytes = stored.key.substr(scratch_range.begin.size());
      for (const IndexKey& key : table_.get_clustered_index().keys) {
        if (is_key_decodable(key.type)) {
          row_[key.column.value()] = read_key(bytes, key.order);
        } else {
          skip_key(bytes, key.order);
        }
      }
      file.append_row(row_);
    });
    database_.discard_range(scratch_range);
    const std::uint64_t key_count = file.close_file();
    if (key_count > 0) {
      summary_ +=
          fmt::format("  {} has the keys of {} lost or removed rows\n", file.get_name(), key_count);
    }
    if (row_damage_.ranges.empty()) {
      return;
    }
    summary_ += are_all_keys_known_ ? "  an intact index shows that no other row is missing\n"
                                    : "  no intact index shows which other rows are missing\n";
  }

  OfflineDatabase& database_;
  const Relation& table_;
  std::span<const LostRange> all_ranges_;
  std::filesystem::path report_directory_;
  StatementContext& context_ = database_.get_context();
  const KeyInterval row_keys_ = get_index_keys(table_.get_clustered_index());
  const IndexDamage row_damage_{row_keys_.begin, row_keys_.end, all_ranges_};
  const IndexDamage value_damage_{row_keys_.end, get_prefix_end(row_keys_.begin), all_ranges_};
  const RowDecoder decoder_{table_, list_all_columns(table_)};
  Row row_ = Row(table_.columns.size());
  bool are_all_keys_known_ = false;
  bool has_incomplete_rows_ = false;
  std::set<Oid> failed_index_oids_;
  std::string summary_;
};

// Returns the table's lines of the summary. A failed index becomes a build, which is then
// cancelled.
std::string invalidate_table_elements(OfflineDatabase& database, Relation table,
                                      const std::set<Oid>& incomplete_table_oids,
                                      const std::set<Oid>& failed_index_oids) {
  std::string summary;
  bool has_failed_index = false;
  for (Index& index : table.indexes) {
    if (failed_index_oids.contains(index.oid)) {
      index.is_ready = false;
      has_failed_index = true;
    }
  }
  for (Constraint& constraint : table.constraints) {
    if (constraint.is_validated &&
        incomplete_table_oids.contains(constraint.referenced_table_oid)) {
      constraint.is_validated = false;
      summary +=
          fmt::format("  foreign key {:?} is now NOT VALID, because rows may refer to lost ones\n",
                      constraint.name);
    }
  }
  if (!summary.empty() || has_failed_index) {
    database.write_key(make_descriptor_key(table.oid), encode(StoredDescriptor(table)));
  }
  return summary;
}

bool affects_catalog(const LostRange& range) {
  return range.begin < make_storage_prefix(StorageId{1}) ||
         (range.begin < scratch_range.begin &&
          range.end > std::string_view(&expiry_history_prefix, 1));
}

// Its second copy of the rows cannot be cancelled like other changes.
bool is_reclustering_affected(const Relation& table, std::span<const LostRange> ranges) {
  return std::ranges::count(table.list_pending_oids(), table.oid) > 0 &&
         std::ranges::any_of(table.indexes, [&](const Index& index) {
           return !IndexDamage(index, ranges).ranges.empty() ||
                  (index.next_storage_id &&
                   !IndexDamage({.storage_id = index.next_storage_id}, ranges).ranges.empty());
         });
}

}  // namespace

absl::StatusOr<std::string> repair_tables(Storage& storage, std::span<const LostRange> ranges,
                                          const std::filesystem::path& report_directory) {
  if (std::ranges::any_of(ranges, affects_catalog)) {
    return absl::DataLossError(
        "the damage affects the catalog, the sequences or the history of ttl changes, without "
        "which no row can be trusted; restore a backup");
  }
  OfflineDatabase database(storage);
  database.discard_range(scratch_range);
  const Catalog& catalog = *database.get_context().catalog;
  std::map<Oid, std::string> summaries;
  std::set<Oid> incomplete_table_oids;
  std::set<Oid> failed_index_oids;
  for (const auto& [oid, table] : catalog.get_relations()) {
    if (table->kind != RelationKind::table) {
      continue;
    }
    if (is_reclustering_affected(*table, ranges)) {
      return absl::DataLossError(fmt::format(
          "table {:?} was damaged while ADD PRIMARY KEY was rewriting it; restore a backup",
          table->name));
    }
    TableRepair repair(database, *table, ranges, report_directory);
    summaries[oid] = repair.repair_table();
    failed_index_oids.insert(repair.get_failed_index_oids().begin(),
                             repair.get_failed_index_oids().end());
    if (repair.has_lost_rows()) {
      incomplete_table_oids.insert(oid);
    }
  }
  std::string summary;
  for (auto& [oid, lines] : summaries) {
    const Relation& table = *catalog.find_relation(oid);
    lines += invalidate_table_elements(database, table, incomplete_table_oids, failed_index_oids);
    if (!lines.empty()) {
      summary += fmt::format("Table {:?}.{:?}:\n{}", catalog.find_schema(table.schema_oid)->name,
                             table.name, lines);
    }
  }
  // What an online change has built or checked so far may be lost.
  std::string cancellations;
  append_change_cancellations(cancellations, *database.take_snapshot());
  for (const Mutation mutation : MutationReader(cancellations)) {
    database.write_key(mutation.key, mutation.value);
  }
  std::ignore = database.take_snapshot();
  return summary.empty() ? "No row is lost.\n" : summary;
}

}  // namespace quorate::sql
