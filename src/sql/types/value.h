#pragma once

#include <atomic>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "sql/types/type.h"

namespace quorate::sql {

// The largest string, bytea or JSON value, in bytes, and the most elements in an array.
inline constexpr std::size_t max_value_size = std::size_t{256} << 20U;
inline constexpr std::size_t max_array_element_count = std::size_t{8} << 20U;

// The physical representation. It determines comparison, hashing and both encodings, so none of
// them takes a Type.
enum class ValueKind : std::uint8_t {
  null,
  // boolean (0 or 1), int2, int4, int8, oid, reg*, xid, "char" (0 to 255), enum (its sort key),
  // date (days since 2000-01-01), time (microseconds), timestamp[tz] (microseconds since 2000).
  integer,
  // float8, and float4 widened to double.
  floating,
  // text, varchar, name, unknown, json, bytea, uuid (16 bytes), pg_node_tree, aclitem, void.
  string,
  // char(n): trailing spaces do not take part in comparisons.
  padded_string,
  numeric,
  interval,
  jsonb,
  // Arrays, int2vector, oidvector, ranges and multiranges.
  array,
  record,
  // citext: the case of ASCII letters does not take part in comparisons.
  caseless_string,
  // tsquery: weights and prefix flags do not take part in comparisons.
  search_query,
  // Stands for a value of a row that has not been read (sql/table/external_values.h). It is only
  // copied and stored, and no expression receives it.
  reference,
};

struct Interval {
  std::int64_t microseconds = 0;
  std::int32_t days = 0;
  std::int32_t months = 0;
};

struct ArrayDimension {
  // Both fit 32 bits in a Value.
  std::int64_t lower_bound = 1;
  std::int64_t length = 0;

  [[nodiscard]] std::int64_t get_upper_bound() const { return lower_bound + length - 1; }
  friend bool operator==(const ArrayDimension&, const ArrayDimension&) = default;
  void serialize(auto& archive) { archive(lower_bound, length); }
};

struct RecordField {
  std::string name;
  Type type;
  // For a field of a row type, the column that it is in every version of that type. Neither stored
  // nor compared, so `relation_oid` is zero in a decoded value.
  Oid relation_oid = 0;
  std::uint16_t column_index = 0;

  friend bool operator==(const RecordField& left, const RecordField& right) {
    return left.name == right.name && left.type == right.type;
  }
};
using RecordShape = std::shared_ptr<const std::vector<RecordField>>;

// One SQL value or NULL, in 24 bytes. Scalars and strings of up to 22 bytes are stored inline;
// anything larger is immutable and reference-counted, so a copy never allocates. Copies may be used
// on different threads. A getter's precondition is the matching kind.
class Value {
 public:
  static constexpr std::size_t inline_capacity = 22;

  Value() = default;  // NULL
  Value(const Value& other) noexcept : state_(other.state_) { acquire_reference(); }
  Value(Value&& other) noexcept : state_(other.state_) { other.mark_null(); }
  Value& operator=(const Value& other) noexcept {  // NOLINT(bugprone-unhandled-self-assignment)
    const State state = other.state_;
    other.acquire_reference();
    release_reference();
    state_ = state;
    return *this;
  }
  Value& operator=(Value&& other) noexcept {
    const State state = other.state_;
    other.mark_null();
    release_reference();
    state_ = state;
    return *this;
  }
  ~Value() { release_reference(); }

  [[nodiscard]] static Value from_bool(bool value) { return from_integer(value ? 1 : 0); }
  [[nodiscard]] static Value from_integer(std::int64_t value) {
    return from_inline(ValueKind::integer, value);
  }
  [[nodiscard]] static Value from_double(double value) {
    return from_inline(ValueKind::floating, value);
  }
  [[nodiscard]] static Value from_interval(Interval value) {
    return from_inline(ValueKind::interval, value);
  }
  [[nodiscard]] static Value from_reference(std::size_t encoded_size) {
    return from_inline(ValueKind::reference, encoded_size);
  }
  // Copies `bytes`. Throws 54000 above max_value_size.
  [[nodiscard]] static Value from_string(std::string_view bytes,
                                         ValueKind kind = ValueKind::string) {
    Value result;
    if (bytes.size() <= inline_capacity) {
      bytes.copy(result.state_.payload, bytes.size());
      result.state_.inline_size = static_cast<std::uint8_t>(bytes.size());
    } else {
      result.allocate_string(bytes);
    }
    result.state_.kind = kind;
    return result;
  }
  // int2vector and oidvector have lower_bound 0. Throws 54000 above max_array_element_count.
  [[nodiscard]] static Value from_array(std::vector<Value> elements, std::int32_t lower_bound = 1);
  // `elements` are in row-major order. Precondition: they are none, or fill `dimensions`.
  [[nodiscard]] static Value from_array(std::vector<Value> elements,
                                        std::span<const ArrayDimension> dimensions);
  [[nodiscard]] static Value from_record(std::vector<Value> fields, RecordShape shape);
  template <typename Payload>
    requires(std::is_trivially_copyable_v<Payload> && sizeof(Payload) <= inline_capacity)
  [[nodiscard]] static Value from_inline(ValueKind kind, const Payload& payload) {
    Value result;
    std::memcpy(result.state_.payload, &payload, sizeof(payload));
    result.state_.kind = kind;
    return result;
  }

  [[nodiscard]] ValueKind get_kind() const { return state_.kind; }
  [[nodiscard]] bool is_null() const { return state_.kind == ValueKind::null; }
  [[nodiscard]] bool is_reference() const { return state_.kind == ValueKind::reference; }
  // For a boolean or NULL: the test that WHERE applies.
  [[nodiscard]] bool is_true() const { return !is_null() && get_bool(); }
  [[nodiscard]] bool is_inline() const { return state_.inline_size != heap_marker; }

  [[nodiscard]] bool get_bool() const { return get_integer() != 0; }
  [[nodiscard]] std::int64_t get_integer() const { return get_inline<std::int64_t>(); }
  [[nodiscard]] double get_double() const { return get_inline<double>(); }
  [[nodiscard]] Interval get_interval() const { return get_inline<Interval>(); }
  [[nodiscard]] std::size_t get_referenced_size() const { return get_inline<std::size_t>(); }
  // Valid until this Value is moved, assigned or destroyed.
  [[nodiscard]] std::string_view get_string() const {
    if (is_inline()) {
      return {state_.payload, state_.inline_size};
    }
    const HeapHeader* header = get_heap_header();
    return {reinterpret_cast<const char*>(header + 1), header->byte_count};
  }
  // The elements of an array or the fields of a record.
  [[nodiscard]] std::span<const Value> get_elements() const;
  // That of the first dimension.
  [[nodiscard]] std::int32_t get_lower_bound() const;
  [[nodiscard]] bool is_multidimensional() const;
  // None for an empty array or NULL.
  [[nodiscard]] std::vector<ArrayDimension> list_dimensions() const;
  [[nodiscard]] const RecordShape& get_record_shape() const;
  // Replaces an element or a field, or appends an element if `index` is their count. Takes constant
  // amortized time unless the value has copies, which stay unchanged.
  void set_element(std::size_t index, Value element);
  template <typename Payload>
  [[nodiscard]] Payload get_inline() const {
    Payload payload;
    std::memcpy(static_cast<void*>(&payload), state_.payload, sizeof(payload));
    return payload;
  }

  // Bytes held outside the Value itself, for memory accounting.
  [[nodiscard]] std::size_t get_heap_size() const {
    return is_inline() ? 0 : sizeof(HeapHeader) + get_heap_header()->byte_count;
  }

 private:
  static constexpr std::uint8_t heap_marker = 0xFF;

  struct HeapHeader {
    std::atomic<std::size_t> reference_count;
    std::size_t byte_count;
  };
  struct Composite;
  struct alignas(8) State {
    char payload[inline_capacity] = {};
    std::uint8_t inline_size = 0;
    ValueKind kind = ValueKind::null;
  };

  [[nodiscard]] HeapHeader* get_heap_header() const {
    return static_cast<HeapHeader*>(get_inline<void*>());
  }
  void set_heap_header(HeapHeader* header);
  void mark_null() {
    state_.inline_size = 0;
    state_.kind = ValueKind::null;
  }
  void acquire_reference() const {
    if (!is_inline()) {
      get_heap_header()->reference_count.fetch_add(1, std::memory_order_relaxed);
    }
  }
  void release_reference() {
    if (!is_inline()) {
      release_heap_reference();
    }
  }
  void release_heap_reference() noexcept;
  void allocate_string(std::string_view bytes);
  [[nodiscard]] static Value from_composite(ValueKind kind, std::vector<Value> elements,
                                            std::int32_t lower_bound, RecordShape shape);

  State state_;
};

static_assert(sizeof(Value) == 24);

// Throws 54000 if `byte_count` exceeds max_value_size. Call it before building a large result.
// It also applies the limits of the EvaluationScope, so it may suspend the fiber.
void check_value_size(std::size_t byte_count);

}  // namespace quorate::sql
