#include "sql/ddl/upgrade_repair.h"

#include <spdlog/spdlog.h>

#include "sql/catalog/standalone_context.h"
#include "sql/ddl/table_elements.h"
#include "sql/table/index_entry.h"
#include "sql/table/index_zones.h"
#include "sql/table/row_codec.h"
#include "sql/table/row_expiry.h"
#include "storage/expiry_history.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

constexpr std::string_view position_key = "\001u";
constexpr Oid end_oid = UINT32_MAX;
constexpr Duration max_step_duration = std::chrono::milliseconds(100);
// A step loses to a writer of any row that it repairs.
constexpr std::size_t max_step_write_size = std::size_t{64} << 10U;
constexpr ReadMode probe_mode{ReadIntent::uncertified, Visibility::latest};

// Tables and their indexes are visited by OID. A table's rows come last, because a stale entry must
// be gone before another row can have its key.
struct RepairPosition {
  Oid table_oid = 0;
  // The clustered index's. If it has changed, the table's pass starts again.
  StorageId table_storage_id;
  // The secondary index whose entries are visited. Zero for the rows.
  Oid index_oid = 0;
  std::string next_key;

  void serialize(auto& archive) { archive(table_oid, table_storage_id, index_oid, next_key); }
};

bool depends_on_settings(const Relation& table, const Index& index, StatementContext& context) {
  const auto is_dependent = [&](const std::string& text) {
    return !text.empty() &&
           bind_standalone_expression(text, context, {.table = &table}).volatility !=
               Volatility::immutable;
  };
  return is_dependent(index.predicate) ||
         std::ranges::any_of(index.keys, is_dependent, &IndexKey::expression);
}

class TableRepair {
 public:
  TableRepair(StatementContext& context, const Relation& table, CommitTimeCache& commit_times)
      : context_(context),
        transaction_(*context.transaction),
        table_(table),
        commit_times_(commit_times),
        descriptor_version_(transaction_.read_committed_version(make_descriptor_key(table.oid))),
        decoder_(table, list_all_columns(table)),
        row_(table.columns.size()) {
    for (const Index& index : std::span(table.indexes).subspan(1)) {
      encoders_.emplace_back(table, index, context);
      if (depends_on_settings(table, index, context)) {
        dependent_oids_.insert(index.oid);
      }
    }
  }

  // Returns false once the table is complete.
  bool advance_position(RepairPosition& position) {
    for (const Oid oid : dependent_oids_) {
      if (position.index_oid == 0 || oid < position.index_oid) {
        continue;
      }
      if (std::exchange(position.index_oid, oid) != oid) {
        position.next_key.clear();
      }
      const IndexEntryEncoder& encoder = *std::ranges::find(
          encoders_, oid, [](const IndexEntryEncoder& other) { return other.get_index().oid; });
      if (scan_index(encoder.get_index(), position.next_key,
                     [&](const Cursor& cursor) { remove_stale_entry(encoder, cursor); })) {
        return true;
      }
    }
    if (std::exchange(position.index_oid, 0) != 0) {
      position.next_key.clear();
    }
    return (has_ttl_column() || has_logged_start_times() || !dependent_oids_.empty()) &&
           scan_index(table_.get_clustered_index(), position.next_key,
                      [&](const Cursor& cursor) { repair_row(cursor); });
  }

 private:
  [[nodiscard]] bool has_ttl_column() const { return table_.expiry && table_.expiry->column; }
  // Whether the log may have the commit of a row that an earlier ttl gave its deadline.
  [[nodiscard]] bool has_logged_start_times() const {
    return table_.expiry && !has_ttl_column() && commit_times_.read_time(descriptor_version_);
  }

  // Returns whether entries remain, from `next_key` on.
  bool scan_index(const Index& index, std::string& next_key,
                  absl::FunctionRef<void(const Cursor&)> visit) {
    const std::string prefix = make_storage_prefix(index.storage_id);
    Cursor cursor = transaction_.scan({std::max(prefix, next_key), get_prefix_end(prefix)},
                                      ScanDirection::forward, probe_mode);
    for (std::size_t count = 1; cursor.next(); ++count) {
      if (transaction_.get_written_byte_count() > max_step_write_size ||
          (count % 64 == 0 && SystemClock().get_monotonic_time() > end_time_)) {
        next_key = cursor.get_key();
        return true;
      }
      context_.check_interrupts();
      visit(cursor);
    }
    return false;
  }

  void remove_stale_entry(const IndexEntryEncoder& encoder, const Cursor& cursor) {
    std::string_view clustered_key = strip_storage_prefix(cursor.get_key());
    for (const IndexKey& key : encoder.get_index().keys) {
      skip_key(clustered_key, key.order);
    }
    clustered_key = clustered_key.empty() ? cursor.get_value() : clustered_key;
    const std::string row_key =
        make_storage_prefix(table_.get_clustered_index().storage_id).append(clustered_key);
    if (std::string value; transaction_.get(row_key, value, probe_mode)) {
      decoder_.decode_row(row_key, value, row_);
      if (encoder.encode_key(entry_key_, row_, clustered_key, *context_.evaluation) !=
              EntryKind::absent &&
          entry_key_ == cursor.get_key()) {
        return;
      }
    }
    transaction_.certify_key(row_key);
    transaction_.remove(cursor.get_key());
  }

  void repair_row(const Cursor& cursor) {
    decoder_.decode_row(cursor.get_key(), cursor.get_value(), row_);
    // A certified read also keeps a row that expires meanwhile from coming back.
    const auto certify_row = [&] {
      std::ignore = transaction_.contains(cursor.get_key(), {ReadIntent::certified});
    };
    const WallTime deadline = correct_deadline(cursor);
    const bool is_early = deadline != cursor.get_expiry();
    if (is_early) {
      certify_row();
      transaction_.put(cursor.get_key(), cursor.get_value(), deadline);
    }
    const std::string_view clustered_key = strip_storage_prefix(cursor.get_key());
    for (const IndexEntryEncoder& encoder : encoders_) {
      if (!is_early && !dependent_oids_.contains(encoder.get_index().oid)) {
        continue;
      }
      const EntryKind kind =
          encoder.encode_key(entry_key_, row_, clustered_key, *context_.evaluation);
      if (kind == EntryKind::absent) {
        continue;
      }
      const std::string_view value = get_entry_value(kind, clustered_key);
      std::string stored_value;
      const bool exists = transaction_.get(entry_key_, stored_value, probe_mode);
      if (exists && stored_value != value) {
        spdlog::warn(
            "a unique index lacks a duplicate row; remove it and create the index again: "
            "table={:?} index={:?}",
            table_.name, encoder.get_index().name);
      } else if (!exists || is_early) {
        certify_row();
        transaction_.put(entry_key_, value, deadline);
      }
    }
  }

  // Returns the deadline of row_, or a later one if the current ttl requires that.
  [[nodiscard]] WallTime correct_deadline(const Cursor& cursor) const {
    const WallTime deadline = cursor.get_expiry();
    if (has_ttl_column()) {
      return is_early_deadline(deadline) ? compute_row_deadline(table_.expiry, row_, context_)
                                         : deadline;
    }
    const SequenceNumber commit = cursor.get_sequence_number();
    if (!table_.expiry || commit > descriptor_version_) {
      return deadline;
    }
    // The commit's time replaces the statement's, which is not stored.
    const Duration ttl = table_.expiry->duration;
    const Duration resolution = ttl / 1000;
    const std::optional<WallTime> estimate =
        commit_times_.estimate_time(commit, descriptor_version_, resolution);
    if (!estimate || deadline - ttl >= *estimate) {
      return deadline;
    }
    return compute_stored_deadline(commit_times_.read_time(commit).value_or(*estimate + resolution),
                                   ttl);
  }

  // Whether it precedes the exact one. Rounding differs between releases, and only adds to that.
  [[nodiscard]] bool is_early_deadline(WallTime deadline) const {
    const Value& start = row_[*table_.expiry->column];
    return deadline != no_expiry &&
           (start.is_null() ||
            convert_to_timestamp(deadline - table_.expiry->duration) < start.get_integer());
  }

  StatementContext& context_;
  Transaction& transaction_;
  const Relation& table_;
  CommitTimeCache& commit_times_;
  // Later rows were written under the current ttl.
  const SequenceNumber descriptor_version_;
  const RowDecoder decoder_;
  const MonotonicTime end_time_ = SystemClock().get_monotonic_time() + max_step_duration;
  std::vector<IndexEntryEncoder> encoders_;
  // The indexes whose entries may differ from their rows.
  std::set<Oid> dependent_oids_;
  Row row_;
  std::string entry_key_;
};

// Returns false once the table is complete.
bool repair_table(StatementContext& context, const Relation& table, CommitTimeCache& commit_times,
                  RepairPosition& position) {
  if (!table.list_pending_oids().empty()) {
    // A copy or a pending index would miss the repairs.
    throw ConflictError({}, {}, {});
  }
  if (try_update_stored_ttl(context, table)) {
    return true;
  }
  const StorageId storage_id = table.get_clustered_index().storage_id;
  if (position.table_oid != table.oid || position.table_storage_id != storage_id) {
    position = {
        .table_oid = table.oid, .table_storage_id = storage_id, .index_oid = first_user_oid};
    for (const Index& index : table.indexes) {
      pin_constant_zones(context, table, index, index.storage_id);
    }
  }
  return TableRepair(context, table, commit_times).advance_position(position);
}

}  // namespace

void skip_upgrade_repair(Transaction& transaction) {
  transaction.put(position_key, encode(RepairPosition{.table_oid = end_oid}));
}

bool run_upgrade_repair_step(SchemaService& service, CommitTimeCache& commit_times,
                             std::function<void()> check_interrupts) {
  Transaction transaction = service.get_transaction_manager().begin();
  std::string value;
  auto position =
      transaction.get(position_key, value) ? decode<RepairPosition>(value) : RepairPosition{};
  if (position.table_oid == end_oid) {
    return false;
  }
  if (transaction.get_cluster_version() < ClusterVersion::v3 || !read_catalog_header(transaction)) {
    throw NotSyncedError();
  }
  StandaloneContext standalone(service, std::move(check_interrupts));
  standalone.context.transaction = &transaction;
  standalone.session.refresh_catalog();
  const Relation* table = nullptr;
  for (const auto& [oid, relation] :
       standalone.session.get_uncertified_catalog()->get_relations()) {
    if (oid >= position.table_oid && (table == nullptr || oid < table->oid) &&
        (relation->expiry || std::ranges::any_of(relation->indexes, &Index::has_expressions))) {
      table = relation.get();
    }
  }
  if (table == nullptr) {
    position = {.table_oid = end_oid};
  } else {
    transaction.certify_key(make_descriptor_key(table->oid));
    standalone.context.role_oid = table->access.owner;
    try {
      if (!repair_table(standalone.context, *table, commit_times, position)) {
        position = {.table_oid = table->oid + 1};
      }
    } catch (const SqlError& error) {
      spdlog::warn("the upgrade cannot repair table={:?} error={:?}", table->name, error.message);
      transaction.roll_back_to({});
      position = {.table_oid = table->oid + 1};
    }
  }
  transaction.put(position_key, encode(position));
  transaction.commit();
  return true;
}

}  // namespace quorate::sql
