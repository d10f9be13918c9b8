#include "sql/table/index_zones.h"

#include <xxhash.h>

#include "common/codec.h"
#include "common/random.h"
#include "sql/table/index_entry.h"
#include "sql/types/zone_rules.h"
#include "transaction/schema_keys.h"

namespace quorate::sql {
namespace {

// Stored rules never change.
constexpr ReadMode zone_read_mode{ReadIntent::uncertified, Visibility::latest};

const ZoneRules& decode_zone_rules(std::string_view definition) {
  const ZoneRules* rules = parse_zone_rules(definition);
  if (rules == nullptr) {
    throw DecodeError("the time zone rules of an index are malformed");
  }
  return *rules;
}

}  // namespace

std::string make_index_zone_prefix(StorageId storage_id) {
  return std::string(index_zone_key_prefix) + encode(storage_id);
}

void pin_index_zone(Transaction& transaction, StorageId storage_id, TimeZone& zone) {
  const ZoneRules* host_rules = zone.find_rules();
  if (host_rules == nullptr) {
    return;
  }
  std::string key = make_index_zone_prefix(storage_id) + zone.get_name();
  std::string definition;
  if (!transaction.get(key, definition, zone_read_mode)) {
    key.push_back('\0');
    Cursor cursor = transaction.scan_prefix(key, ScanDirection::forward, zone_read_mode);
    definition = cursor.next() ? cursor.get_value() : std::string_view();
  }
  if (definition.empty()) {
    // Each first writer has a key of its own, among those of its rules.
    const std::string rules_prefix =
        key + encode(XXH3_64bits(host_rules->definition.data(), host_rules->definition.size()));
    transaction.certify_range({key, rules_prefix});
    transaction.certify_range({get_prefix_end(rules_prefix), get_prefix_end(key)});
    transaction.put(rules_prefix + encode(generate_random_id()), host_rules->definition);
  } else if (definition != host_rules->definition) {
    zone.set_rules(decode_zone_rules(definition));
  }
}

void pin_constant_zones(StatementContext& context, const Relation& table, const Index& index,
                        StorageId storage_id) try {
  for (TimeZone& zone : IndexEntryEncoder(table, index, context).list_constant_zones()) {
    pin_index_zone(*context.transaction, storage_id, zone);
    if (const ZoneRules* rules = zone.find_rules()) {
      context.transaction->put(make_index_zone_prefix(storage_id) + zone.get_name(),
                               rules->definition);
    }
  }
} catch (const SqlError& error) {
  // An index that cannot be bound, or names no known zone, gets no entries either.
  rethrow_if_interruption(error);
}

bool has_foreign_zone_rules(Transaction& transaction, const Index& index, ReadIntent intent) {
  if (!index.has_expressions()) {
    return false;
  }
  const std::string prefix = make_index_zone_prefix(index.storage_id);
  for (Cursor cursor =
           transaction.scan_prefix(prefix, ScanDirection::forward, {intent, Visibility::latest});
       cursor.next();) {
    const std::string_view name = cursor.get_key().substr(prefix.size());
    const ZoneRules* host_rules =
        find_host_zone_rules(std::string(name.substr(0, name.find('\0'))));
    if (host_rules == nullptr ||
        !host_rules->has_same_offsets(decode_zone_rules(cursor.get_value()))) {
      return true;
    }
  }
  return false;
}

}  // namespace quorate::sql
