#pragma once

// The parts of a Database that define its change feeds. See docs/formats/change-feed.md.

#include <algorithm>
#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

// The values are bits.
enum class ChangeKind : std::uint8_t { insert = 1, update = 2, remove = 4, truncate = 8 };
inline constexpr std::uint8_t all_change_kinds = 15;

[[nodiscard]] constexpr bool has_change_kind(unsigned kinds, ChangeKind kind) {
  return (kinds & static_cast<unsigned>(kind)) != 0;
}

// Of one database. It also limits the subscriptions.
inline constexpr std::size_t max_publication_count = 64;

// The tables that it names have a PublicationMember.
struct Publication {
  Oid oid = 0;
  std::string name;
  AccessControl access;
  bool has_all_tables = false;
  // By schema, the OID of its row in pg_publication_namespace.
  std::map<Oid, Oid> schemas;
  std::uint8_t change_kinds = all_change_kinds;
  // The option skip_expiry.
  bool skips_expiry = false;
  std::string comment;
  // The option publish_via_partition_root.
  bool publishes_via_root = false;
  // Set, instead of `name`, if it exists only to record the changes that this slot decodes.
  std::string slot_name;

  void serialize(auto& archive) {
    archive(oid, name, access, has_all_tables, schemas, change_kinds, skips_expiry, comment,
            publishes_via_root, slot_name);
  }
};

// A position in the change feed of this cluster or of a subscription's source.
using Lsn = std::uint64_t;

[[nodiscard]] inline std::string format_lsn(Lsn lsn) {
  return fmt::format("{:X}/{:X}", lsn >> 32U, lsn & UINT32_MAX);
}

struct Subscription {
  Oid oid = 0;
  std::string name;
  AccessControl access;
  std::string connection_string;
  std::vector<std::string> publication_names;
  // Empty for slot_name = NONE.
  std::string slot_name;
  bool is_enabled = true;
  bool is_binary = false;
  bool disables_on_error = false;
  // The commit LSN of a source transaction that is not applied.
  Lsn skip_lsn = 0;
  // By table, the position of the source at which it was copied, or nullopt until then. Dropped
  // tables stay until the next refresh.
  std::map<Oid, std::optional<Lsn>> tables;
  std::string comment;
  // The cluster's history when it was created or last enabled. In another history, the slot may
  // belong to the cluster of which this one is a restored copy.
  std::uint64_t history_id = 0;

  void serialize(auto& archive) {
    archive(oid, name, access, connection_string, publication_names, slot_name, is_enabled,
            is_binary, disables_on_error, skip_lsn, tables, comment, history_id);
  }
};

// Null if no element of `descriptors` has that OID.
template <typename Descriptors>
[[nodiscard]] auto* find_by_oid(Descriptors& descriptors, Oid oid) {
  const auto found =
      std::ranges::find_if(descriptors, [oid](const auto& other) { return other.oid == oid; });
  return found != descriptors.end() ? &*found : nullptr;
}

template <typename Descriptors>
[[nodiscard]] auto* find_by_name(Descriptors& descriptors, std::string_view name) {
  const auto found =
      std::ranges::find_if(descriptors, [name](const auto& other) { return other.name == name; });
  return found != descriptors.end() ? &*found : nullptr;
}

}  // namespace quorate::sql
