#include "sql/schema_change/change_supervisor.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "common/random.h"
#include "replication/status.h"
#include "runtime/thread_name.h"
#include "sql/catalog/standalone_context.h"
#include "sql/copy/load_storage.h"
#include "sql/schema_change/change_parts.h"
#include "sql/schema_change/online_change.h"
#include "sql/schema_change/provisional_index.h"
#include "sql/types/logged_error.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

constexpr Duration inspection_interval = std::chrono::milliseconds(500);
constexpr Duration stall_timeout = std::chrono::seconds(4);
// Takeovers in a row without progress. The change itself may be what stops the nodes.
constexpr std::uint32_t max_takeover_count = 2;

struct TakeoverRecord {
  std::uint32_t count = 0;
  // The result of read_progress() at the latest takeover.
  std::string progress;
  bool is_cancelled = false;

  void serialize(auto& archive) { archive(count, progress, is_cancelled); }
};

// The ValueSettings of the statement that started a change.
struct SettingsRecord {
  std::string time_zone_name;
  ValueSettings settings;

  void serialize(auto& archive) {
    archive(time_zone_name, settings.extra_float_digits, settings.prints_iso_intervals,
            settings.date_order, settings.search_configuration_oid);
    for (double& threshold : settings.similarity_thresholds) {
      auto bits = std::bit_cast<std::uint64_t>(threshold);
      archive(bits);
      threshold = std::bit_cast<double>(bits);
    }
  }
};

// These follow the keys of the partitions.
std::string make_heartbeat_key(Oid pending_oid) {
  return make_progress_key(pending_oid) + 'h';
}

std::string make_settings_key(Oid pending_oid) {
  return make_progress_key(pending_oid) + 's';
}

std::string make_takeover_key(Oid pending_oid) {
  return make_progress_key(pending_oid) + 't';
}

std::string concatenate_values(Cursor cursor) {
  std::string values;
  while (cursor.next()) {
    values += cursor.get_value();
  }
  return values;
}

// The stored partitions of the scan or, for a partitioned table, a hash of those of all parts.
std::string read_progress(Transaction& transaction, const Catalog& catalog, const Relation& table,
                          Oid pending_oid) {
  std::string progress;
  for (const ChangePart& part : list_change_parts(catalog, table, pending_oid)) {
    progress += concatenate_values(transaction.scan(
        {make_progress_key(part.pending_oid), make_heartbeat_key(part.pending_oid)}));
  }
  return table.partitioning ? encode(XXH3_64bits(progress.data(), progress.size())) : progress;
}

TakeoverRecord read_takeover_record(Transaction& transaction, Oid pending_oid) {
  std::string value;
  return transaction.get(make_takeover_key(pending_oid), value) ? decode<TakeoverRecord>(value)
                                                                : TakeoverRecord{};
}

ValueSettings read_change_settings(Transaction transaction, Oid pending_oid) {
  std::string value;
  if (!transaction.get(make_settings_key(pending_oid), value)) {
    return {};
  }
  auto record = decode<SettingsRecord>(value);
  const std::optional<TimeZone> time_zone = TimeZone::find_by_setting(record.time_zone_name);
  if (!time_zone) {
    throw_sql_error(SqlState::invalid_parameter_value, "time zone \"{}\" not recognized",
                    record.time_zone_name);
  }
  record.settings.time_zone = *time_zone;
  return record.settings;
}

// A replica runs only the changes of its own sessions.
bool is_on_voter(SchemaService& service) {
  return service.get_transaction_manager().get_node_kind() == NodeKind::voter;
}

void commit_heartbeat(Transaction& transaction, Oid table_oid, Oid pending_oid) {
  // The end of the change discards its rows, and none may follow.
  transaction.certify_key(make_descriptor_key(table_oid));
  transaction.put(make_heartbeat_key(pending_oid), encode(generate_random_id()));
  transaction.commit();
}

}  // namespace

void store_change_settings(Transaction& transaction, Oid pending_oid,
                           const ValueSettings& settings) {
  transaction.put(make_settings_key(pending_oid),
                  encode(SettingsRecord{settings.time_zone.get_name(), settings}));
}

ChangeSupervisor::ChangeSupervisor(SchemaService& service)
    : service_(service),
      thread_([this] { supervise_changes(); }),
      cleanup_thread_([this] { drop_temporary_schemas(); }) {}

void ChangeSupervisor::add_local_change(Oid pending_oid) {
  const std::lock_guard lock(mutex_);
  local_oids_.insert(pending_oid);
}

void ChangeSupervisor::remove_local_change(Oid pending_oid) {
  const std::lock_guard lock(mutex_);
  local_oids_.erase(local_oids_.find(pending_oid));
}

bool ChangeSupervisor::is_local_change(Oid pending_oid) {
  const std::lock_guard lock(mutex_);
  return local_oids_.contains(pending_oid);
}

void ChangeSupervisor::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_requested_.notify_all();
  if (thread_.joinable()) {
    thread_.join();
    cleanup_thread_.join();
  }
  takeovers_.clear();
}

bool ChangeSupervisor::wait_unless_stopping(Duration duration) {
  std::unique_lock lock(mutex_);
  return !stop_requested_.wait_for(lock, duration, [&] { return is_stopping_.load(); });
}

void ChangeSupervisor::throw_if_stopping() const {
  if (is_stopping_) {
    throw NotSyncedError();
  }
}

void ChangeSupervisor::supervise_changes() {
  set_thread_name("supervisor");
  for (std::uint64_t count = 1; wait_unless_stopping(inspection_interval); ++count) {
    takeovers_.remove_if([](const std::future<void>& takeover) {
      return takeover.wait_for(Duration::zero()) == std::future_status::ready;
    });
    try {
      inspect_changes();
      if (count % (stall_timeout / inspection_interval) == 0 && is_on_voter(service_)) {
        drop_abandoned_loads(service_.get_transaction_manager());
      }
    } catch (const ConflictError&) {
      continue;
    } catch (const TransactionError&) {
      observations_.clear();  // The node cannot commit now; the changes stay pending.
    } catch (const std::exception& error) {
      spdlog::warn("the supervision of online schema changes failed: error={}", error.what());
    }
  }
}

void ChangeSupervisor::drop_temporary_schemas() {
  set_thread_name("temp-cleanup");
  while (wait_unless_stopping(inspection_interval)) {
    try {
      temporary_schemas.drop_abandoned_schemas(service_, [this] { throw_if_stopping(); });
    } catch (const TransactionError&) {
      continue;  // The node cannot commit now, or has lost a conflict.
    } catch (const std::exception& error) {
      spdlog::warn("the removal of temporary schemas failed: error={}", error.what());
    }
  }
}

void ChangeSupervisor::inspect_changes() {
  std::map<Oid, Observation> previous_observations = std::exchange(observations_, {});
  Transaction transaction = service_.get_transaction_manager().begin();
  const std::shared_ptr<const Catalog> catalog = service_.get_catalog(transaction);
  const auto has_expiry = [](const auto& entry) {
    return entry.second->expiry || entry.second->pending_expiry;
  };
  if (std::ranges::none_of(catalog->get_relations(), has_expiry)) {
    service_.get_transaction_manager().record_catalog_without_expiry(
        transaction.get_catalog_version().value());
  }
  for (const auto& [table_oid, table] : catalog->get_relations()) {
    for (const Oid oid : table->list_pending_oids()) {
      if (is_inherited_change(*catalog, *table, oid)) {
        continue;
      }
      try {
        inspect_change(table_oid, oid, observations_[oid] = std::move(previous_observations[oid]));
      } catch (const ConflictError&) {
        continue;  // The next inspection sees what has changed.
      }
    }
  }
}

void ChangeSupervisor::inspect_change(Oid table_oid, Oid pending_oid, Observation& observation) {
  Transaction transaction = service_.get_transaction_manager().begin();
  const std::shared_ptr<const Catalog> catalog = service_.get_catalog(transaction);
  const Relation* table = catalog->find_relation(table_oid);
  if (table == nullptr || std::ranges::count(table->list_pending_oids(), pending_oid) == 0) {
    return;
  }
  // A takeover certifies these rows, so it loses to a step, a heartbeat or another takeover.
  const std::string progress_key = make_progress_key(pending_oid);
  std::string stored_state = concatenate_values(transaction.scan_prefix(progress_key));
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  const bool has_moved = !observation.time || observation.stored_state != stored_state;
  if (has_moved) {
    observation = {std::move(stored_state), current_time};
  }
  const bool is_stalled = current_time - *observation.time >= stall_timeout;
  if (table->has_provisional_index(pending_oid)) {
    if (is_stalled && is_on_voter(service_)) {
      drop_abandoned_index(service_, table_oid, pending_oid);
    }
    return;
  }
  if (is_local_change(pending_oid)) {
    if (!has_moved) {
      commit_heartbeat(transaction, table_oid, pending_oid);
    }
    return;
  }
  TakeoverRecord record = read_takeover_record(transaction, pending_oid);
  if ((!is_stalled && !record.is_cancelled) || !is_on_voter(service_)) {
    return;
  }
  const std::string progress = read_progress(transaction, *catalog, *table, pending_oid);
  record.count = std::exchange(record.progress, progress) == progress ? record.count + 1 : 1;
  record.is_cancelled |= record.count > max_takeover_count;
  transaction.put(make_takeover_key(pending_oid), encode(record));
  commit_heartbeat(transaction, table_oid, pending_oid);
  takeovers_.push_back(std::async(std::launch::async, &ChangeSupervisor::run_takeover, this,
                                  table_oid, pending_oid, table->access.owner,
                                  record.is_cancelled));
}

void ChangeSupervisor::run_takeover(Oid table_oid, Oid pending_oid, Oid role_oid,
                                    bool is_cancelled) try {
  set_thread_name("schema-change");
  spdlog::info("{} online schema change table_oid={} oid={}",
               is_cancelled ? "removing" : "resuming", table_oid, pending_oid);
  StandaloneContext standalone(service_, [&] { throw_if_stopping(); }, {.role_oid = role_oid});
  if (is_cancelled) {
    remove_online_change(standalone.context, table_oid, pending_oid);
  } else {
    standalone.evaluation.settings =
        read_change_settings(service_.get_transaction_manager().begin(), pending_oid);
    run_online_change(standalone.context, table_oid, pending_oid, standalone.memory.get());
  }
} catch (const std::exception& error) {
  spdlog::warn("online schema change failed table_oid={} oid={} error={}", table_oid, pending_oid,
               format_logged_error(error));
}

void append_change_cancellations(std::string& mutations, const Snapshot& snapshot) {
  std::set<std::string> keys;
  const std::string prefix(1, catalog_key_prefix);
  const std::string prefix_end = get_prefix_end(prefix);
  const auto rows = snapshot.scan({prefix, prefix_end}, ScanDirection::forward);
  while (const StoredRow* row = read_next_row(*rows)) {
    if (!row->version.is_present() || row->key == make_descriptor_key(catalog_header_oid)) {
      continue;
    }
    const auto descriptor = decode<StoredDescriptor>(row->value);
    if (const auto* table = std::get_if<Relation>(&descriptor)) {
      for (const Oid oid : table->list_pending_oids()) {
        // A reclustering changes no result, and follows a primary key that is complete.
        if (oid != table->oid) {
          keys.insert(make_takeover_key(oid));
        }
      }
    }
  }
  const std::string value = encode(TakeoverRecord{.is_cancelled = true});
  for (const std::string& key : keys) {
    append_mutation(mutations, {MutationKind::put, key, value});
  }
}

}  // namespace quorate::sql
