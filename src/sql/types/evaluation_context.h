#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/effect_set.h"
#include "common/time.h"
#include "sql/types/session_variables.h"
#include "sql/types/sql_error.h"
#include "sql/types/time_zone.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace quorate::sql {

class AccessJournal;
class VolatileCallHandler;
struct RoutineReference;
struct TextEncoding;

struct EnumLabel {
  std::string name;
  // The stored value. It orders the labels and never changes, so leave gaps for ADD VALUE BEFORE.
  std::int64_t sort_key = 0;

  void serialize(auto& archive) { archive(name, sort_key); }
};

// The catalog look-ups that values need. No method has a default: an implementation that cannot
// answer must throw.
class TypeCatalog {
 public:
  virtual ~TypeCatalog() = default;
  // A user-defined type or its array type.
  [[nodiscard]] virtual std::optional<Type> find_type(Oid oid) const = 0;
  [[nodiscard]] virtual std::vector<Oid> list_routine_oids(
      const RoutineReference& reference) const = 0;
  // Call it in each function that returns what it has looked up, such as to_regclass().
  virtual void record_catalog_query() const = 0;
  // Null if there is no such composite type.
  [[nodiscard]] virtual RecordShape find_record_shape(Oid type_oid) const = 0;
  // Throws unless `value`, which may be NULL, satisfies the constraints of the domain.
  virtual void check_domain_value(const Value& value, Oid domain_oid) const = 0;
  // Ordered by sort_key; empty if there is no such enum. Valid until the statement ends.
  [[nodiscard]] virtual std::span<const EnumLabel> get_enum_labels(Oid enum_oid) const = 0;
  // `reference_type` is regclass, regtype (asked for enums only, not their arrays), regnamespace or
  // regrole. The result is quoted, and qualified unless it is on the search path.
  [[nodiscard]] virtual std::optional<std::string> find_object_name(Type reference_type,
                                                                    Oid oid) const = 0;
  // The inverse. The names are unquoted; `schema_name` is empty to use the search path.
  [[nodiscard]] virtual std::optional<Oid> find_object_oid(Type reference_type,
                                                           std::string_view schema_name,
                                                           std::string_view name) const = 0;
  // Whether a function of postgresql_objects.h is implemented.
  [[nodiscard]] virtual bool has_builtin_function(Oid oid) const = 0;
};

// Converts to a timestamptz value.
[[nodiscard]] constexpr std::int64_t convert_to_timestamp(WallTime time) {
  return time.time_since_epoch().count() - 946'684'800'000'000;
}
[[nodiscard]] constexpr WallTime convert_to_wall_time(std::int64_t timestamp) {
  return WallTime(Duration(timestamp + 946'684'800'000'000));
}

// The second half of DateStyle: MDY, DMY or YMD.
enum class DateOrder : std::uint8_t { month_first, day_first, year_first };

// The session settings on which a value can depend. Every such setting belongs here, so that
// ExpressionKind::with_default_settings covers it.
struct ValueSettings {
  TimeZone time_zone;  // UTC by default.
  int extra_float_digits = 1;
  bool prints_iso_intervals = false;
  DateOrder date_order = DateOrder::month_first;
  // default_text_search_config. Zero for "english".
  std::uint16_t search_configuration_oid = 0;
  // Those of pg_trgm, for similarity, word_similarity and strict_word_similarity.
  std::array<double, 3> similarity_thresholds = {0.3, 0.6, 0.5};
  // Also that of text in the binary formats. Null for UTF-8.
  const TextEncoding* client_encoding = nullptr;

  // Whether DateStyle, the client encoding or a setting of text search differs from its default.
  // Releases before 0.6 accept only the defaults.
  [[nodiscard]] bool has_custom_text_settings() const {
    return date_order != DateOrder::month_first || search_configuration_oid != 0 ||
           similarity_thresholds != std::array{0.3, 0.6, 0.5} || client_encoding != nullptr;
  }
  [[nodiscard]] ClusterVersion get_min_cluster_version() const {
    return has_custom_text_settings() ? ClusterVersion::v6 : ClusterVersion::v1;
  }
};

// Everything outside its arguments that a function, cast or input routine may use. A session keeps
// one and updates it per statement; a default-constructed one serves immutable expressions.
// Not thread-safe.
class EvaluationContext {
 public:
  // Read them through get_settings().
  ValueSettings settings;
  bool uses_default_settings = false;
  // Set while a CHECK constraint is evaluated, which keeps `settings`.
  bool is_in_check = false;
  // Differs whenever any setting of the session may differ.
  std::uint64_t settings_version = 0;
  WallTime transaction_time;
  WallTime statement_time;
  const TypeCatalog* catalog = nullptr;
  SessionVariables variables;
  // If set, count_access() within an EvaluationScope of this context only adds to it.
  AccessJournal* access_journal = nullptr;
  // If set, it makes every call of a volatile function.
  VolatileCallHandler* volatile_call_handler = nullptr;
  // Optional. Long-running functions call it periodically; it may suspend the fiber or throw.
  std::function<void()> check_interrupts;
  // Optional. A function calls it before an effect that no rollback undoes. For
  // Effect::sequence_assignment, it throws unless the transaction's reads are current.
  std::function<void(Effect)> record_effect;
  // Optional, and needs check_interrupts. Throws 53200 unless that many more bytes may be
  // allocated.
  std::function<void(std::size_t)> check_memory;
  // Set while an index entry is computed. It replaces the rules of a zone that a function is given.
  std::function<void(TimeZone&)> pin_zone_rules;

  [[nodiscard]] const ValueSettings& get_settings() const {
    static const ValueSettings default_settings;
    return uses_default_settings ? default_settings : settings;
  }

  // Whether an index expression, a generated column or a CHECK constraint is evaluated.
  [[nodiscard]] bool is_in_table_definition() const { return uses_default_settings || is_in_check; }

  // Makes `service`, which must outlive its use, available to the functions that another module
  // registers. Null removes it.
  template <typename Service>
  void set_service(Service* service) {
    for (auto& [key, pointer] : services_) {
      if (key == &ServiceKey<Service>::key) {
        pointer = service;
        return;
      }
    }
    services_.emplace_back(&ServiceKey<Service>::key, service);
  }

  // Null if the service is not set.
  template <typename Service>
  [[nodiscard]] Service* find_service() const {
    for (const auto& [key, pointer] : services_) {
      if (key == &ServiceKey<Service>::key) {
        return static_cast<Service*>(pointer);
      }
    }
    return nullptr;
  }
  // Throws 0A000 instead.
  template <typename Service>
  [[nodiscard]] Service& get_service() const {
    if (auto* service = find_service<Service>()) {
      return *service;
    }
    throw_unsupported_in_context("calling a session or catalog function in this context");
  }

 private:
  template <typename Service>
  struct ServiceKey {
    static inline char key = 0;
  };

  std::vector<std::pair<const void*, void*>> services_;
};

}  // namespace quorate::sql
