#include "sql/table/index_zones.h"

#include "common/codec.h"
#include "sql/types/zone_rules.h"

namespace quorate::sql {
namespace {

// Stored rules never change, and the write of new ones is certified.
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
  return "\001z" + encode(storage_id);
}

void pin_index_zone(Transaction& transaction, const Index& index, TimeZone& zone) {
  const ZoneRules* host_rules = zone.find_rules();
  if (host_rules == nullptr) {
    return;
  }
  const std::string key = make_index_zone_prefix(index.storage_id) + zone.get_name();
  if (std::string definition; !transaction.get(key, definition, zone_read_mode)) {
    transaction.put(key, host_rules->definition);
  } else if (definition != host_rules->definition) {
    zone.set_rules(decode_zone_rules(definition));
  }
}

bool has_foreign_zone_rules(Transaction& transaction, const Index& index) {
  if (!index.has_expressions()) {
    return false;
  }
  const std::string prefix = make_index_zone_prefix(index.storage_id);
  for (Cursor cursor = transaction.scan_prefix(prefix, ScanDirection::forward, zone_read_mode);
       cursor.next();) {
    const ZoneRules* host_rules =
        find_host_zone_rules(std::string(cursor.get_key().substr(prefix.size())));
    if (host_rules == nullptr ||
        !host_rules->has_same_offsets(decode_zone_rules(cursor.get_value()))) {
      return true;
    }
  }
  return false;
}

}  // namespace quorate::sql
