#include "sql/feed/replication_slots.h"

#include "common/random.h"
#include "locking/lock_queues.h"
#include "sql/feed/wire_fields.h"
#include "storage/staged_mutations.h"
#include "transaction/commit/staged_change_keys.h"

namespace quorate::sql {
namespace {

constexpr std::string_view slot_key_prefix = "\001fs";
constexpr std::string_view slot_lock_prefix = "\001fl";
constexpr std::size_t max_slot_name_size = 63;

void validate_slot_name(std::string_view name) {
  if (name.size() > max_slot_name_size) {
    throw_sql_error(SqlState::name_too_long, "replication slot name \"{}\" is too long", name);
  }
  if (name.empty() ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") != std::string_view::npos) {
    throw_sql_error(
        SqlState::invalid_name,
        "replication slot name \"{}\" must consist of lower-case letters, digits and underscores",
        name);
  }
}

struct VersionedKey {
  std::string key;
  SequenceNumber sequence_number;
};

std::optional<VersionedKey> find_first_key(Transaction& transaction, KeyRange range) {
  Cursor cursor = transaction.scan(range, ScanDirection::forward, {ReadIntent::uncertified});
  if (!cursor.next()) {
    return std::nullopt;
  }
  return VersionedKey{std::string(cursor.get_key()), cursor.get_sequence_number()};
}

std::optional<VersionedKey> find_first_key(const Snapshot& snapshot, KeyRange range) {
  const auto rows = snapshot.scan(range, ScanDirection::forward);
  const StoredRow* row = rows->read_next();
  if (row == nullptr) {
    return std::nullopt;
  }
  return VersionedKey{std::string(row->key), row->version.sequence_number};
}

// For each staged commit without an outcome, the entry before its first fragment. It sends its rows
// before its change records, so that precedes them. `source` is a Transaction or a Snapshot.
std::vector<SequenceNumber> list_open_stage_positions(auto& source) {
  // fragment_key_prefix and the 16 digits of a stage_id.
  constexpr std::size_t stage_prefix_size = 17;
  std::vector<SequenceNumber> positions;
  std::string begin(1, fragment_key_prefix);
  while (const std::optional<VersionedKey> fragment = find_first_key(source, {begin})) {
    positions.push_back(fragment->sequence_number - 1);
    begin = get_prefix_end(fragment->key.substr(0, stage_prefix_size));
  }
  return positions;
}

SequenceNumber find_required_position_in(auto& source, const ReplicationSlot& slot) {
  std::string begin = make_staged_change_key(slot.restart_entry);
  const std::string end = make_staged_change_key(slot.confirmed_entry + 1);
  while (const std::optional<VersionedKey> commit =
             find_first_key(source, {begin, std::max(begin, end)})) {
    if (commit->sequence_number > slot.confirmed_entry) {
      return read_staged_change_entry(commit->key) - 1;
    }
    begin = commit->key + '\0';
  }
  return slot.confirmed_entry;
}

// Omits those that a damaged storage cannot read.
std::vector<ReplicationSlot> read_slots(const Snapshot& snapshot) {
  std::vector<ReplicationSlot> slots;
  const auto rows =
      snapshot.scan({slot_key_prefix, get_prefix_end(slot_key_prefix)}, ScanDirection::forward);
  while (const StoredRow* row = rows->read_next()) {
    slots.push_back(decode<ReplicationSlot>(row->value));
  }
  return slots;
}

}  // namespace

SequenceNumber find_restart_entry(Transaction& transaction) {
  SequenceNumber entry = transaction.get_snapshot_sequence_number();
  for (const SequenceNumber position : list_open_stage_positions(transaction)) {
    entry = std::min(entry, position);
  }
  return entry;
}

std::vector<ReplicationSlot> read_slots(Transaction& transaction) {
  std::vector<ReplicationSlot> slots;
  for (Cursor cursor = transaction.scan_prefix(slot_key_prefix, ScanDirection::forward,
                                               {ReadIntent::uncertified});
       cursor.next();) {
    slots.push_back(decode<ReplicationSlot>(cursor.get_value()));
  }
  return slots;
}

std::optional<ReplicationSlot> read_slot(Transaction& transaction, std::string_view name) {
  std::string value;
  return transaction.get(std::string(slot_key_prefix).append(name), value, {ReadIntent::certified})
             ? std::optional(decode<ReplicationSlot>(value))
             : std::nullopt;
}

std::map<std::string, std::int32_t> list_slot_users(TransactionManager& manager,
                                                    TransactionClient* client) {
  std::map<std::string, std::int32_t> users;
  for (const QueuedLock& lock : manager.list_locks(client)) {
    if (const std::string& key = lock.request.intervals.front().begin;
        lock.is_granted() && key.starts_with(slot_lock_prefix)) {
      users[key.substr(slot_lock_prefix.size())] = lock.request.process_id;
    }
  }
  return users;
}

SequenceNumber find_required_position(Transaction& transaction, const ReplicationSlot& slot) {
  return find_required_position_in(transaction, slot);
}

std::vector<SequenceNumber> list_retention_positions(const Snapshot& snapshot,
                                                     std::uint64_t history_id) {
  std::vector<SequenceNumber> positions;
  std::optional<std::vector<SequenceNumber>> stage_positions;
  for (const ReplicationSlot& slot : read_slots(snapshot)) {
    // A temporary slot's row outlasts a session whose node has failed.
    if (slot.is_temporary || slot.history_id != history_id) {
      continue;
    }
    positions.push_back(slot.confirmed_entry);
    if (slot.restart_entry >= slot.confirmed_entry) {
      continue;
    }
    positions.insert(positions.end(),
                     {slot.restart_entry, find_required_position_in(snapshot, slot)});
    if (!stage_positions) {
      stage_positions = list_open_stage_positions(snapshot);
    }
    std::ranges::copy_if(*stage_positions, std::back_inserter(positions),
                         [&](SequenceNumber position) { return position > slot.restart_entry; });
  }
  return positions;
}

AcquiredSlot::AcquiredSlot(TransactionManager& manager, std::string_view name,
                           TransactionClient& client)
    : manager_(manager),
      client_(client),
      key_(std::string(slot_key_prefix).append(name)),
      slot_{std::string(name)},
      lock_(client.get_process_id()) {
  validate_slot_name(name);
  if (manager.begin().get_cluster_version() < ClusterVersion::v6) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   "replication slots are unavailable until every node is upgraded");
  }
  if (!lock_.try_acquire_lock(manager, std::string(slot_lock_prefix).append(name))) {
    throw_sql_error(SqlState::object_in_use, "replication slot \"{}\" is active for PID {}", name,
                    list_slot_users(manager, &client)[slot_.name]);
  }
}

AcquiredSlot::~AcquiredSlot() {
  lock_.release_lock();
  manager_.wait_for_submissions(&client_);
}

void AcquiredSlot::require_lock() const {
  if (lock_.is_lost()) {
    throw_sql_error(SqlState::object_in_use, "the lock on replication slot \"{}\" was lost",
                    slot_.name);
  }
}

void AcquiredSlot::commit_edit(TransactionClient* client,
                               absl::FunctionRef<void(Transaction&)> edit) {
  while (true) {
    require_lock();
    try {
      Transaction transaction = manager_.begin({.starts_with_write = true, .client = client});
      edit(transaction);
      transaction.commit();
      return;
    } catch (const ConflictError&) {
      throw_if_interrupted(client);
    }
  }
}

void AcquiredSlot::create_slot(ReplicationSlot slot) {
  slot.name = slot_.name;
  slot.id = generate_random_id();
  commit_edit(&client_, [&](Transaction& transaction) {
    // After the snapshot, so that it has the lock of every slot there that is in use.
    const auto users = list_slot_users(manager_, &client_);
    std::size_t slot_count = 0;
    for (const ReplicationSlot& other : read_slots(transaction)) {
      if (other.is_temporary && (other.name == slot.name || !users.contains(other.name))) {
        transaction.remove(std::string(slot_key_prefix) + other.name);
      } else if (other.name == slot.name) {
        throw_sql_error(SqlState::duplicate_object, "replication slot \"{}\" already exists",
                        slot.name);
      } else if (++slot_count >= max_replication_slot_count) {
        throw_sql_error(SqlState::configuration_limit_exceeded,
                        "all {} replication slots are in use", max_replication_slot_count);
      }
    }
    transaction.put(key_, encode(slot));
  });
  slot_ = std::move(slot);
}

// The grant of the lock follows the commits of its previous holder.
void AcquiredSlot::load_slot() {
  std::string value;
  if (!manager_.begin().get(key_, value) || decode<ReplicationSlot>(value).is_temporary) {
    throw_sql_error(SqlState::undefined_object, "replication slot \"{}\" does not exist",
                    slot_.name);
  }
  slot_ = decode<ReplicationSlot>(value);
}

void AcquiredSlot::drop_slot() {
  commit_edit(&client_, [&](Transaction& transaction) { transaction.remove(key_); });
}

void AcquiredSlot::confirm_entry(SequenceNumber entry) {
  if (entry <= slot_.confirmed_entry) {
    return;
  }
  commit_edit(nullptr, [&](Transaction& transaction) {
    ReplicationSlot stored = read_slot(transaction, slot_.name).value_or(ReplicationSlot{});
    if (stored.id == slot_.id && std::exchange(stored.confirmed_entry, entry) < entry) {
      stored.restart_entry = std::max(
          stored.restart_entry,
          std::min(find_restart_entry(transaction), find_required_position(transaction, stored)));
      transaction.put(key_, encode(stored));
    }
  });
  slot_.confirmed_entry = entry;
}

void AcquiredSlot::require_valid_slot(const LogStatus& log, Oid database_oid) const {
  require_lock();
  if (slot_.database_oid != database_oid) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "replication slot \"{}\" was not created in this database", slot_.name);
  }
  if (slot_.history_id != log.history_id) {
    throw SqlError(
        SqlState::object_not_in_prerequisite_state,
        fmt::format("can no longer get changes from replication slot \"{}\"", slot_.name))
        .with_detail(
            "The cluster was restored or recovered, so the consumer may have changes that the "
            "cluster lacks.")
        .with_hint("Drop the slot, and copy the tables again.");
  }
}

void AcquiredSlot::throw_missing_log(SequenceNumber entry) const {
  throw SqlError(SqlState::object_not_in_prerequisite_state,
                 fmt::format("can no longer get changes from replication slot \"{}\"", slot_.name))
      .with_detail(fmt::format("No node that answered has position {}, which is beyond "
                               "max_slot_retention_size or before a state transfer.",
                               format_lsn(get_end_lsn(entry))))
      .with_hint(
          "If pg_replication_slots.wal_status is \"lost\" while all nodes are synced, drop the "
          "slot and copy the tables again.");
}

}  // namespace quorate::sql
