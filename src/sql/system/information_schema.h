#pragma once

// Shared by the sources of information_schema's rows.

#include <optional>

#include "sql/system/system_tables.h"

namespace quorate::sql {

// What the standard reports about a type and its modifier.
struct TypeDimensions {
  std::optional<std::int32_t> character_length;
  std::optional<std::int32_t> octet_length;
  std::optional<std::int32_t> precision;
  std::optional<std::int32_t> radix;
  std::optional<std::int32_t> scale;
  std::optional<std::int32_t> time_precision;
  // Such as "DAY TO SECOND".
  std::optional<std::string> interval_type;
};

[[nodiscard]] TypeDimensions get_type_dimensions(Type type);

// Sets data_type, and the columns `name_prefix` followed by "_catalog", "_schema" and "_name".
void set_type_columns(SystemScan& scan, Type type, const std::string& name_prefix = "udt");
// Sets character_maximum_length and the other columns of TypeDimensions.
void set_dimension_columns(SystemScan& scan, Type type);

// The bits of pg_relation_is_updatable().
inline constexpr unsigned update_command_bit = 4;
inline constexpr unsigned insert_command_bit = 8;
inline constexpr unsigned delete_command_bit = 16;
// The commands that can write the relation, or only `column` of it.
[[nodiscard]] unsigned get_write_command_mask(StatementContext& context, const Relation& relation,
                                              bool includes_triggers = false,
                                              std::optional<ColumnIndex> column = std::nullopt);
[[nodiscard]] inline bool is_updatable(unsigned command_mask) {
  return (command_mask & update_command_bit) != 0 && (command_mask & delete_command_bit) != 0;
}

// The standard shows a role only the tables and views on which it has some privilege.
[[nodiscard]] bool is_shown(const SystemScan& scan, const Relation& relation);

}  // namespace quorate::sql
