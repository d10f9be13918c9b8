#include "sql/types/value.h"

#include <new>
#include <utility>

#include "sql/types/evaluation_scope.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {

// Bounds the recursion of every function that visits a value, including its destructor.
constexpr std::uint32_t max_composite_depth = 1000;

struct Value::Composite : Value::HeapHeader {
  std::vector<Value> elements;
  std::int32_t lower_bound;
  std::uint32_t depth;
  RecordShape shape;
  // Null unless there are several.
  std::unique_ptr<std::vector<ArrayDimension>> dimensions;
};

void check_value_size(std::size_t byte_count) {
  if (byte_count > max_value_size) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "value of {} bytes exceeds the maximum of {} bytes", byte_count,
                    max_value_size);
  }
  EvaluationScope::check_allocation(byte_count);
}

void Value::set_heap_header(HeapHeader* header) {
  const void* pointer = header;
  std::memcpy(state_.payload, static_cast<const void*>(&pointer), sizeof(pointer));
  state_.inline_size = heap_marker;
}

void Value::allocate_string(std::string_view bytes) {
  check_value_size(bytes.size());
  auto* header =
      new (::operator new(sizeof(HeapHeader) + bytes.size())) HeapHeader{1, bytes.size()};
  bytes.copy(reinterpret_cast<char*>(header + 1), bytes.size());
  set_heap_header(header);
}

void Value::release_heap_reference() noexcept {
  HeapHeader* header = get_heap_header();
  // A sole owner cannot race with a copy, so it skips the atomic decrement.
  if (header->reference_count.load(std::memory_order_acquire) != 1 &&
      header->reference_count.fetch_sub(1, std::memory_order_acq_rel) != 1) {
    return;
  }
  if (state_.kind == ValueKind::array || state_.kind == ValueKind::record) {
    delete static_cast<Composite*>(header);
  } else {
    ::operator delete(header);
  }
}

Value Value::from_composite(ValueKind kind, std::vector<Value> elements, std::int32_t lower_bound,
                            RecordShape shape) {
  std::size_t byte_count = sizeof(Composite);
  std::uint32_t depth = 1;
  for (const Value& element : elements) {
    byte_count += sizeof(Value) + element.get_heap_size();
    if (element.get_kind() == ValueKind::array || element.get_kind() == ValueKind::record) {
      depth = std::max(depth, static_cast<const Composite*>(element.get_heap_header())->depth + 1);
    }
  }
  if (depth > max_composite_depth) {
    throw_sql_error(SqlState::statement_too_complex,
                    "nesting depth of records and arrays exceeds the maximum of {}",
                    max_composite_depth);
  }
  check_value_size(byte_count);
  Value result;
  result.set_heap_header(
      new Composite{{1, byte_count}, std::move(elements), lower_bound, depth, std::move(shape)});
  result.state_.kind = kind;
  return result;
}

Value Value::from_array(std::vector<Value> elements, std::int32_t lower_bound) {
  if (elements.size() > max_array_element_count) {
    throw_sql_error(SqlState::program_limit_exceeded, "array size exceeds the maximum allowed ({})",
                    max_array_element_count);
  }
  const std::int32_t effective_lower_bound = elements.empty() ? 1 : lower_bound;
  return from_composite(ValueKind::array, std::move(elements), effective_lower_bound, nullptr);
}

Value Value::from_array(std::vector<Value> elements, std::span<const ArrayDimension> dimensions) {
  const bool is_empty = elements.empty();
  Value array = from_array(std::move(elements),
                           is_empty ? 1 : static_cast<std::int32_t>(dimensions[0].lower_bound));
  if (!is_empty && dimensions.size() > 1) {
    auto* composite = static_cast<Composite*>(array.get_heap_header());
    composite->dimensions =
        std::make_unique<std::vector<ArrayDimension>>(dimensions.begin(), dimensions.end());
    composite->byte_count += sizeof(std::vector<ArrayDimension>) + dimensions.size_bytes();
  }
  return array;
}

Value Value::from_record(std::vector<Value> fields, RecordShape shape) {
  return from_composite(ValueKind::record, std::move(fields), 1, std::move(shape));
}

std::span<const Value> Value::get_elements() const {
  return static_cast<const Composite*>(get_heap_header())->elements;
}

void Value::set_element(std::size_t index, Value element) {
  auto* composite = static_cast<Composite*>(get_heap_header());
  const bool is_deeper =
      (element.get_kind() == ValueKind::array || element.get_kind() == ValueKind::record) &&
      static_cast<const Composite*>(element.get_heap_header())->depth >= composite->depth;
  if (is_deeper || index >= max_array_element_count ||
      composite->reference_count.load(std::memory_order_acquire) != 1) {
    std::vector<Value> elements = composite->elements;
    (index < elements.size() ? elements[index] : elements.emplace_back()) = std::move(element);
    *this = get_kind() == ValueKind::array
                ? (is_multidimensional() ? from_array(std::move(elements), *composite->dimensions)
                                         : from_array(std::move(elements), composite->lower_bound))
                : from_record(std::move(elements), composite->shape);
    return;
  }
  std::vector<Value>& elements = composite->elements;
  const std::size_t old_size =
      index < elements.size() ? sizeof(Value) + elements[index].get_heap_size() : 0;
  const std::size_t byte_count =
      composite->byte_count - old_size + sizeof(Value) + element.get_heap_size();
  if (byte_count > max_value_size) {
    check_value_size(byte_count);
  }
  (index < elements.size() ? elements[index] : elements.emplace_back()) = std::move(element);
  composite->byte_count = byte_count;
}

std::int32_t Value::get_lower_bound() const {
  return static_cast<const Composite*>(get_heap_header())->lower_bound;
}

bool Value::is_multidimensional() const {
  return !is_null() && static_cast<const Composite*>(get_heap_header())->dimensions != nullptr;
}

std::vector<ArrayDimension> Value::list_dimensions() const {
  if (is_null() || get_elements().empty()) {
    return {};
  }
  return is_multidimensional()
             ? *static_cast<const Composite*>(get_heap_header())->dimensions
             : std::vector{ArrayDimension{get_lower_bound(), std::ssize(get_elements())}};
}

const RecordShape& Value::get_record_shape() const {
  return static_cast<const Composite*>(get_heap_header())->shape;
}

}  // namespace quorate::sql
