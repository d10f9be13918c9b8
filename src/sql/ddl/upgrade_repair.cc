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
constexpr std::string_view rescan_key_prefix = "\001v";
constexpr Oid end_oid = UINT32_MAX;
constexpr Duration max_step_duration = std::chrono::milliseconds(100);
// A step loses to a writer of any row that it repairs.
constexpr std::size_t max_step_write_size = std::size_t{64} << 10U;
constexpr ReadMode probe_mode{ReadIntent::uncertified, Visibility::latest};
// A step reads the RescanRequest that it has just written or removed.
constexpr ReadMode request_mode{ReadIntent::certified, Visibility::latest};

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

// Nodes' logs begin at different commits. A step that lacks a row's commit stores this, and nodes
// that have the commit scan the table again. The pass does not wait for them.
struct RescanRequest {
  // The latest commit that the previous scan lacked. Only a node that has it runs a step.
  SequenceNumber required_commit;
  // The latest commit that this scan has lacked. Zero if none.
  SequenceNumber missing_commit;
  RepairPosition position;

  void serialize(auto& archive) { archive(required_commit, missing_commit, position); }
};

std::string make_rescan_key(Oid table_oid) {
  return std::string(rescan_key_prefix) + encode(table_oid);
}

class TableRepair {
 public:
  TableRepair(StatementContext& context, const Relation& table, CommitTimeCache& commit_times,
              std::optional<SequenceNumber> last_unchecked_commit, SequenceNumber& missing_commit)
      : context_(context),
        transaction_(*context.transaction),
        table_(table),
        commit_times_(commit_times),
        missing_commit_(missing_commit),
        descriptor_version_(transaction_.read_committed_version(make_descriptor_key(table.oid))),
        last_unchecked_commit_(last_unchecked_commit.value_or(descriptor_version_)),
        decoder_(table, list_all_columns(table)),
        row_(table.columns.size()) {
    for (const Index& index : std::span(table.indexes).subspan(1)) {
      if (encoders_.emplace_back(table, index, context).depends_on_settings()) {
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
    if (table_.expiry && !has_ttl_column() && !has_logged_start_times()) {
      missing_commit_ = std::max(missing_commit_, descriptor_version_);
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
  [[nodiscard]] WallTime correct_deadline(const Cursor& cursor) {
    const WallTime deadline = cursor.get_expiry();
    if (has_ttl_column()) {
      return is_early_deadline(deadline) ? compute_row_deadline(table_.expiry, row_, context_)
                                         : deadline;
    }
    const SequenceNumber commit = cursor.get_sequence_number();
    if (!table_.expiry || commit > last_unchecked_commit_) {
      return deadline;
    }
    // The commit's time replaces the statement's, which is not stored.
    const Duration ttl = table_.expiry->duration;
    const Duration resolution = ttl / 1000;
    const std::optional<WallTime> estimate =
        commit_times_.estimate_time(commit, descriptor_version_, resolution);
    if (!estimate) {
      missing_commit_ = std::max(missing_commit_, commit);
      return deadline;
    }
    if (deadline - ttl >= *estimate) {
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
  SequenceNumber& missing_commit_;
  // Later rows were written under the current ttl.
  const SequenceNumber descriptor_version_;
  // Not after descriptor_version_. Later rows need no new deadline.
  const SequenceNumber last_unchecked_commit_;
  const RowDecoder decoder_;
  const MonotonicTime end_time_ = SystemClock().get_monotonic_time() + max_step_duration;
  std::vector<IndexEntryEncoder> encoders_;
  // The indexes whose entries may differ from their rows.
  std::set<Oid> dependent_oids_;
  Row row_;
  std::string entry_key_;
};

// Returns false once the table is complete. Raises `missing_commit` to the latest commit that the
// step needed and this node's log lacks. A rescan passes `last_unchecked_commit`.
bool repair_table(StatementContext& context, const Relation& table, CommitTimeCache& commit_times,
                  RepairPosition& position, SequenceNumber& missing_commit,
                  std::optional<SequenceNumber> last_unchecked_commit = std::nullopt) try {
  context.transaction->certify_key(make_descriptor_key(table.oid));
  context.role_oid = table.access.owner;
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
  return TableRepair(context, table, commit_times, last_unchecked_commit, missing_commit)
      .advance_position(position);
} catch (const SqlError& error) {
  spdlog::warn("the upgrade cannot repair table={:?} error={:?}", table.name, error.message);
  context.transaction->roll_back_to({});
  return false;
}

void request_rescan(Transaction& transaction, const Relation& table,
                    SequenceNumber missing_commit) {
  const std::string key = make_rescan_key(table.oid);
  std::string value;
  if (transaction.get(key, value, request_mode) &&
      decode<RescanRequest>(value).required_commit >= missing_commit) {
    return;
  }
  const RepairPosition position{.table_oid = table.oid,
                                .table_storage_id = table.get_clustered_index().storage_id};
  transaction.put(key,
                  encode(RescanRequest{.required_commit = missing_commit, .position = position}));
}

void warn_of_unchecked_rows(const Relation& table) {
  spdlog::warn(
      "the upgrade cannot check the deadlines of rows whose commits this node's log lacks; unless "
      "a node logs that it has checked them, RESET and SET a ttl that release 0.1 lengthened: "
      "table={:?}",
      table.name);
}

// Returns a request that this node can serve, for a table that precedes `end_table_oid`.
std::optional<RescanRequest> find_rescan_request(Transaction& transaction, Oid end_table_oid,
                                                 CommitTimeCache& commit_times) {
  const std::string prefix(rescan_key_prefix);
  Cursor cursor =
      transaction.scan({prefix, get_prefix_end(prefix)}, ScanDirection::forward, probe_mode);
  while (cursor.next()) {
    auto request = decode<RescanRequest>(cursor.get_value());
    if (request.position.table_oid < end_table_oid &&
        commit_times.read_time(request.required_commit)) {
      return request;
    }
  }
  return std::nullopt;
}

// `table` is null if it has been dropped.
void commit_rescan_step(StatementContext& context, const Relation* table,
                        CommitTimeCache& commit_times, RescanRequest request) {
  Transaction& transaction = *context.transaction;
  const std::string key = make_rescan_key(request.position.table_oid);
  if (table != nullptr &&
      table->get_clustered_index().storage_id != request.position.table_storage_id) {
    // A rewrite has given the unchecked rows later commits.
    request.required_commit = transaction.read_committed_version(make_descriptor_key(table->oid));
  }
  const bool is_complete =
      table == nullptr || !repair_table(context, *table, commit_times, request.position,
                                        request.missing_commit, request.required_commit);
  const bool has_unchecked_rows = request.missing_commit != SequenceNumber{};
  transaction.certify_key(key);
  if (is_complete) {
    transaction.remove(key);
  } else {
    transaction.put(key, encode(request));
  }
  if (!is_complete || table == nullptr) {
    transaction.commit();
    return;
  }
  // Each rescan requires an earlier commit than the previous one, so they end.
  if (has_unchecked_rows && request.missing_commit < request.required_commit) {
    request_rescan(transaction, *table, request.missing_commit);
  }
  transaction.commit();
  if (has_unchecked_rows) {
    warn_of_unchecked_rows(*table);
  } else {
    spdlog::info("the upgrade has checked the remaining deadlines: table={:?}", table->name);
  }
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
  const std::optional<RescanRequest> request =
      find_rescan_request(transaction, position.table_oid, commit_times);
  if (position.table_oid == end_oid && !request) {
    return false;
  }
  if (transaction.get_cluster_version() < ClusterVersion::v3 || !read_catalog_header(transaction)) {
    throw NotSyncedError();
  }
  StandaloneContext standalone(service, std::move(check_interrupts));
  standalone.context.transaction = &transaction;
  standalone.session.refresh_catalog();
  const auto catalog = standalone.session.get_uncertified_catalog();
  if (request) {
    commit_rescan_step(standalone.context, catalog->find_relation(request->position.table_oid),
                       commit_times, *request);
    return true;
  }
  const Relation* table = nullptr;
  for (const auto& [oid, relation] : catalog->get_relations()) {
    if (oid >= position.table_oid && (table == nullptr || oid < table->oid) &&
        (relation->expiry || std::ranges::any_of(relation->indexes, &Index::has_expressions))) {
      table = relation.get();
    }
  }
  bool has_unchecked_rows = false;
  if (table == nullptr) {
    position = {.table_oid = end_oid};
  } else {
    SequenceNumber missing_commit;
    const bool is_complete =
        !repair_table(standalone.context, *table, commit_times, position, missing_commit);
    if (missing_commit != SequenceNumber{}) {
      request_rescan(transaction, *table, missing_commit);
    }
    if (is_complete) {
      position = {.table_oid = table->oid + 1};
      has_unchecked_rows = transaction.get(make_rescan_key(table->oid), value, request_mode);
    }
  }
  transaction.put(position_key, encode(position));
  transaction.commit();
  if (has_unchecked_rows) {
    warn_of_unchecked_rows(*table);
  }
  return true;
}

}  // namespace quorate::sql
