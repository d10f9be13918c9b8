#include "sql/catalog/session_merger.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>
#include <vector>

#include "common/codec.h"
#include "common/random.h"
#include "runtime/fiber.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/temporary_schema.h"
#include "transaction/catalog_merge.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_manager.h"
#include "transaction/workspace/workspace.h"

namespace quorate::sql {
namespace {

// Each reservation of a transaction, or of a session with temporary objects, doubles.
constexpr Oid min_reservation_size = 8;
constexpr Oid max_reservation_size = 256;

// By OID. The value of a removed descriptor is empty.
using EncodedDescriptors = std::map<Oid, std::string>;

EncodedDescriptors read_written_descriptors(const Workspace& workspace) {
  const std::string prefix(1, catalog_key_prefix);
  const std::string end = get_prefix_end(prefix);
  const auto rows =
      workspace.writes.scan({prefix, end}, ScanDirection::forward, workspace.writes.get_position());
  EncodedDescriptors descriptors;
  while (const StoredRow* row = rows ? read_next_row(*rows) : nullptr) {
    if (const auto oid = static_cast<Oid>(Decoder(row->key.substr(1)).read_varint());
        oid != catalog_header_oid) {
      descriptors[oid] = row->version.is_present() ? row->value : "";
    }
  }
  return descriptors;
}

// Reads `snapshot`, which must outlive the result.
Transaction begin_reader(SchemaService& service, const Snapshot& snapshot) {
  const std::shared_ptr<const Snapshot> borrowed(std::shared_ptr<const void>(), &snapshot);
  return service.get_transaction_manager().begin(
      {.starts_with_write = true, .imported_snapshot = &borrowed});
}

EncodedDescriptors list_changed_descriptors(const Catalog& original, const Catalog& later) {
  EncodedDescriptors changed;
  for (const Catalog* catalog : {&original, &later}) {
    const auto compare_descriptors = [&](const auto& descriptors) {
      for (const auto& [oid, descriptor] : descriptors) {
        // Versions share most descriptors, but need not.
        if (original.share_descriptor(oid) != later.share_descriptor(oid)) {
          if (const auto value = encode_descriptor(later, oid);
              value != encode_descriptor(original, oid)) {
            changed[oid] = value.value_or("");
          }
        }
        yield_if_time_slice_expired();
      }
    };
    compare_descriptors(catalog->get_schemas());
    compare_descriptors(catalog->get_relations());
    compare_descriptors(catalog->get_enums());
    compare_descriptors(catalog->get_roles());
    compare_descriptors(catalog->get_databases());
    compare_descriptors(catalog->get_routines());
    compare_descriptors(catalog->get_domains());
  }
  return changed;
}

// Calls `visit` with a superset of the OIDs in an encoded descriptor: the varint at each offset,
// and the integer of a stored constant (docs/formats/values.md). So no new field can be forgotten.
void visit_possible_oids(std::string_view bytes, absl::FunctionRef<void(Oid)> visit) {
  constexpr std::size_t max_size = sizeof(Oid) + 1;
  for (; !bytes.empty(); bytes.remove_prefix(1)) {
    std::uint64_t varint = 0;
    for (std::size_t index = 0; index < std::min(bytes.size(), max_size); ++index) {
      const auto byte = static_cast<std::uint8_t>(bytes[index]);
      varint |= std::uint64_t{byte & 0x7FU} << (7 * index);
      // A Type has flags above its OID.
      if (byte < 0x80 || index + 1 == max_size) {
        visit(static_cast<Oid>(varint));
        break;
      }
    }
    if (const std::size_t size = static_cast<std::uint8_t>(bytes[0]);
        size <= max_size && size < bytes.size()) {
      std::uint64_t integer = 0;
      std::memcpy(&integer, &bytes[1], size);
      visit(static_cast<Oid>(integer));
    }
  }
}

// Whether one of `sources` may need one of `targets`, directly or through descriptors of `catalog`.
bool may_depend_on(const EncodedDescriptors& sources, const EncodedDescriptors& targets,
                   const Catalog& catalog) {
  std::set<Oid> visited_oids;
  std::vector<Oid> pending_oids;
  const auto add_references = [&](std::string_view value) {
    visit_possible_oids(value, [&](Oid oid) {
      const Relation* table = catalog.find_table_of_index(oid);
      for (const Oid referenced : {oid, table != nullptr ? table->oid : get_defining_oid(oid)}) {
        if (visited_oids.insert(referenced).second) {
          pending_oids.push_back(referenced);
        }
      }
    });
    yield_if_time_slice_expired();
  };
  for (const auto& [oid, value] : sources) {
    add_references(value);
  }
  while (!pending_oids.empty()) {
    const Oid oid = pending_oids.back();
    pending_oids.pop_back();
    if (targets.contains(oid)) {
      return true;
    }
    // An object does not need what its roles or its database refer to.
    const bool is_leaf = oid < first_user_oid || sources.contains(oid) ||
                         catalog.find_role(oid) != nullptr || catalog.find_database(oid) != nullptr;
    if (const auto value = is_leaf ? std::nullopt : encode_descriptor(catalog, oid)) {
      add_references(*value);
    }
  }
  return false;
}

// For the dependencies that no OID in a descriptor expresses.
struct ChangeSummary {
  [[nodiscard]] bool may_affect(const ChangeSummary& other) const {
    return (has_database && other.has_permanent_object) ||
           (has_routine_input && other.has_key_expression);
  }

  bool has_permanent_object = false;
  // Its publications can include tables that it does not name.
  bool has_database = false;
  // A routine, schema or enum, which the body of an indexed function may name.
  bool has_routine_input = false;
  bool has_key_expression = false;
};

ChangeSummary summarize_changes(const EncodedDescriptors& changes, const Catalog& original) {
  const std::shared_ptr<Catalog> changed = original.make_shared_copy();
  for (const auto& [oid, value] : changes) {
    if (!value.empty()) {
      add_descriptor(*changed, decode<StoredDescriptor>(value));
    }
    yield_if_time_slice_expired();
  }
  ChangeSummary summary;
  for (const auto& [oid, value] : changes) {
    if (const Relation* table = value.empty() ? nullptr : changed->find_relation(oid)) {
      summary.has_key_expression |= table->has_key_expressions();
    }
    for (const Catalog* catalog : {&original, &std::as_const(*changed)}) {
      if (catalog->share_descriptor(oid) != nullptr && !is_temporary_object(*catalog, oid)) {
        summary.has_permanent_object = true;
        summary.has_database |= catalog->find_database(oid) != nullptr;
        summary.has_routine_input |= catalog->find_routine(oid) != nullptr ||
                                     original.find_schema(oid) != nullptr ||
                                     original.find_enum(oid) != nullptr;
      }
    }
  }
  return summary;
}

}  // namespace

std::set<Oid> list_written_oids(const Workspace& workspace) {
  std::set<Oid> oids;
  for (const auto& [oid, value] : read_written_descriptors(workspace)) {
    oids.insert(oids.end(), oid);
  }
  return oids;
}

bool is_temporary_object(const Catalog& catalog, Oid oid) {
  return find_temporary_schema(catalog, oid) != nullptr;
}

Oid SessionMerger::allocate_oid(Transaction& transaction) {
  if (reservation_.next_oid == reservation_.end_oid) {
    reserve_identifiers(transaction);
  }
  return std::exchange(reservation_.next_oid, reservation_.next_oid + 2);
}

StorageId SessionMerger::allocate_storage_id(Transaction& transaction) {
  if (reservation_.next_storage_id == reservation_.end_storage_id) {
    reserve_identifiers(transaction);
  }
  return std::exchange(reservation_.next_storage_id, reservation_.next_storage_id + 1);
}

void SessionMerger::reserve_identifiers(Transaction& transaction) try {
  const Oid count =
      std::clamp(2 * reservation_.identifier_count, min_reservation_size, max_reservation_size);
  for (bool has_lost = false;; has_lost = true) {
    Transaction separate = service_.get_transaction_manager().begin(
        {.starts_with_write = true,
         .client = transaction.get_client(),
         .session_locks = &transaction.get_locks().get_session()});
    if (has_lost) {
      CatalogMerge(separate).lock_header(min_header_lock_lifetime);
      std::ignore = separate.refresh_snapshot();
    }
    CatalogHeader header = read_catalog_header(separate).value();
    Reservation reservation = reservation_;
    reservation.identifier_count = count;
    if (reservation.next_oid == reservation.end_oid) {
      header.raise_allocators({.next_oid = service_.min_free_oid});
      require_free_oids(header, 2 * count);
      reservation.next_oid = header.next_oid;
      reservation.end_oid = header.next_oid += 2 * count;
    }
    if (reservation.next_storage_id == reservation.end_storage_id) {
      reservation.next_storage_id = header.next_storage_id;
      reservation.end_storage_id = header.next_storage_id = header.next_storage_id + count / 2;
    }
    const std::uint64_t old_version = std::exchange(header.version, generate_random_id());
    write_catalog_header(separate, header);
    write_catalog_change(separate, {old_version, header.version});
    try {
      separate.commit();
      reservation_ = reservation;
      return;
    } catch (const ConflictError&) {
      continue;
    }
  }
} catch (const CommitOutcomeUnknownError&) {
  // The client's transaction has not committed.
  throw NotPrimaryError();
}

void SessionMerger::finish_transaction(SearchPath search_path) {
  has_listed_objects_ = false;
  if (reservation_.identifier_count > 0 &&
      std::ranges::none_of(search_path, is_temporary_schema_name)) {
    reservation_ = {};
  }
}

bool SessionMerger::can_merge_changes(const Workspace& workspace, const Snapshot& original,
                                      const Snapshot& later) {
  Transaction original_reader = begin_reader(service_, original);
  Transaction later_reader = begin_reader(service_, later);
  const std::shared_ptr<const Catalog> original_catalog = service_.get_catalog(original_reader);
  const std::shared_ptr<const Catalog> later_catalog = service_.get_catalog(later_reader);
  // The rules decide how a statement resolves names, and which indexes it may read.
  const CatalogHeader& original_header = original_catalog->get_header();
  const CatalogHeader& later_header = later_catalog->get_header();
  if (original_header.has_version_5_rules != later_header.has_version_5_rules ||
      original_header.unverified_index_oids != later_header.unverified_index_oids) {
    return false;
  }
  EncodedDescriptors other_changes = list_changed_descriptors(*original_catalog, *later_catalog);
  std::erase_if(other_changes, [&](const auto& entry) {
    return std::ranges::count(workspace.own_entries, later_reader.read_commit_sequence_number(
                                                         make_descriptor_key(entry.first))) != 0;
  });
  if (other_changes.empty()) {
    return true;
  }
  const EncodedDescriptors own_changes = read_written_descriptors(workspace);
  const ChangeSummary own = summarize_changes(own_changes, *original_catalog);
  const ChangeSummary other = summarize_changes(other_changes, *original_catalog);
  return !(has_listed_objects_ && other.has_permanent_object) && !own.may_affect(other) &&
         !other.may_affect(own) && !may_depend_on(own_changes, other_changes, *original_catalog) &&
         !may_depend_on(other_changes, own_changes, *later_catalog);
}

void SessionMerger::write_merged_summary(Transaction& transaction) {
  const CatalogMerge merge(transaction);
  Transaction committed = merge.fork_snapshot_reader();
  const CatalogHeader committed_header = read_catalog_header(committed).value();
  // A merging transaction changes only the allocators.
  CatalogHeader header = committed_header;
  header.raise_allocators(read_catalog_header(transaction).value());
  header.version = generate_random_id();
  write_catalog_header(transaction, header);
  const std::set<Oid> oids = list_written_oids(merge.get_workspace());
  write_catalog_change(transaction,
                       {committed_header.version, header.version, {oids.begin(), oids.end()}},
                       committed);
}

bool SessionMerger::has_permanent_changes(const Workspace& workspace) {
  Transaction reader = begin_reader(service_, *workspace.snapshot);
  return summarize_changes(read_written_descriptors(workspace), *service_.get_catalog(reader))
      .has_permanent_object;
}

}  // namespace quorate::sql
