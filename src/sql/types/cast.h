#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace quorate::sql {

// Each context allows the casts of the contexts before it.
enum class CastContext : std::uint8_t { implicit, assignment, explicit_cast };

enum class Volatility : std::uint8_t {
  immutable,  // May be folded into a cached plan.
  // Immutable for given ValueSettings. As in PostgreSQL, an index or generated column may use it.
  setting_dependent,
  stable,         // Constant within a statement.
  volatile_call,  // Must be evaluated every time.
};

// A conversion chosen at bind time. It includes the coercion to target_type.typmod.
struct Cast {
  using Function = Value (*)(const Value& value, const Cast& cast,
                             const EvaluationContext& context);

  Type source_type;
  Type target_type;
  // Null if the representation does not change.
  Function function = nullptr;
  bool applies_typmod = false;
  // An explicit cast truncates a string that is too long; the others raise 22001.
  bool is_explicit = false;
  // The result, even NULL, must satisfy the domain of target_type.
  bool checks_domain = false;
  Volatility volatility = Volatility::immutable;

  // True for int4 to int8 or varchar to text: the planner can drop the cast and use an index.
  [[nodiscard]] bool is_identity() const {
    return function == nullptr && !applies_typmod && !checks_domain;
  }
  // NULL gives NULL.
  [[nodiscard]] Value apply(const Value& value, const EvaluationContext& context) const;
};

// types::unknown converts to every type by parsing its text.
[[nodiscard]] std::optional<Cast> find_cast(Type source_type, Type target_type,
                                            CastContext cast_context);
// Like find_cast(), but throws 42846.
[[nodiscard]] Cast resolve_cast(Type source_type, Type target_type, CastContext cast_context,
                                const TypeCatalog* catalog = nullptr);

// Rounds, pads or checks `value`, which is of type.oid, to fit type.typmod.
[[nodiscard]] Value apply_typmod(Value value, Type type, bool is_explicit);

// The result type of `construct` ("CASE", "UNION", "COALESCE", "VALUES", "ARRAY"). All unknown
// gives text. Keeps a modifier that all inputs share. Throws 42804 or 42846.
[[nodiscard]] Type select_common_type(std::span<const Type> input_types, std::string_view construct,
                                      const TypeCatalog* catalog = nullptr);
// Returns nothing instead of throwing, as IN lists need.
[[nodiscard]] std::optional<Type> find_common_type(std::span<const Type> input_types);

struct TypedValue {
  Value value;
  Type type;
};

// Types a numeric literal as the smallest of int4, int8 and numeric.
[[nodiscard]] TypedValue parse_number_literal(std::string_view text);

}  // namespace quorate::sql
