#include "sql/types/collation.h"

#include <algorithm>
#include <array>
#include <map>
#include <mutex>

#include <unicode/ucol.h>
#include <unicode/uloc.h>
#include <unicode/unistr.h>
#include <unicode/uversion.h>

#include "sql/types/comparison.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/key_encoding.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// By CollationId::index.
constexpr std::array<std::string_view, 6> fixed_names = {"default",   "C",      "POSIX",
                                                         "ucs_basic", "C.utf8", "indeterminate"};

class IcuCollation {
 public:
  explicit IcuCollation(std::string_view name) : name_(name) {}

  [[nodiscard]] std::string_view get_name() const { return name_; }
  // Comparisons and sort keys may share it between threads.
  [[nodiscard]] const UCollator* get_collator() {
    std::call_once(open_flag_, [this] {
      const std::string locale = name_.substr(0, name_.rfind(icu_collation_suffix));
      collator_.adoptInstead(ucol_open(locale.c_str(), &status_));
    });
    if (U_FAILURE(status_) != 0) {
      throw_sql_error(SqlState::invalid_parameter_value, "could not open collation \"{}\": {}",
                      name_, u_errorName(status_));
    }
    return collator_.getAlias();
  }

 private:
  std::string name_;
  std::once_flag open_flag_;
  UErrorCode status_ = U_ZERO_ERROR;
  icu::LocalUCollatorPointer collator_;
};

// By CollationId::index. An element is assigned before its index is returned, and never freed.
std::array<IcuCollation*, UINT16_MAX> icu_collations;

const UCollator* get_collator(CollationId collation) {
  require_determinate_collation(collation, "string comparison");
  return icu_collations[collation.index]->get_collator();
}

int compare_strings(std::string_view left, std::string_view right, CollationId collation) {
  UErrorCode status = U_ZERO_ERROR;
  const int order =
      ucol_strcollUTF8(get_collator(collation), left.data(), static_cast<int>(left.size()),
                       right.data(), static_cast<int>(right.size()), &status);
  return order != 0 ? order : left.compare(right);
}

std::vector<CollationEntry> make_collation_entries() {
  std::vector<CollationEntry> entries = {
      {100, "default"}, {950, "C"}, {951, "POSIX"}, {962, "ucs_basic"}, {963, "C.utf8"}};
  const auto add_locale = [&](const std::string& tag) {
    constexpr Oid first_icu_oid = 11000;
    entries.push_back({first_icu_oid + static_cast<Oid>(entries.size()),
                       tag + std::string(icu_collation_suffix), tag});
  };
  add_locale("und");
  for (int index = 0; index < uloc_countAvailable(); ++index) {
    std::array<char, ULOC_FULLNAME_CAPACITY> tag{};
    UErrorCode status = U_ZERO_ERROR;
    uloc_toLanguageTag(uloc_getAvailable(index), tag.data(), tag.size() - 1, 1, &status);
    add_locale(tag.data());
  }
  return entries;
}

}  // namespace

CollationId CollationId::from_name(std::string_view name) {
  if (const auto* fixed = std::ranges::find(fixed_names, name); fixed != fixed_names.end()) {
    return {static_cast<std::uint16_t>(fixed - fixed_names.begin())};
  }
  static std::mutex mutex;
  static auto& ids = *new std::map<std::string_view, CollationId>();
  const std::scoped_lock lock(mutex);
  if (const auto entry = ids.find(name); entry != ids.end()) {
    return entry->second;
  }
  const std::size_t index = fixed_names.size() + ids.size();
  if (index == icu_collations.size()) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "this node has used {} different ICU locales since it started", ids.size());
  }
  icu_collations[index] = new IcuCollation(name);
  return ids[icu_collations[index]->get_name()] = {static_cast<std::uint16_t>(index)};
}

std::string_view CollationId::get_name() const {
  return index < fixed_names.size() ? fixed_names[index] : icu_collations[index]->get_name();
}

std::span<const CollationEntry> list_collations() {
  static const std::vector<CollationEntry> entries = make_collation_entries();
  return entries;
}

const CollationEntry* find_collation(std::string_view name) {
  const std::span<const CollationEntry> entries = list_collations();
  const auto entry = std::ranges::find(entries, name, &CollationEntry::name);
  return entry != entries.end() ? &*entry : nullptr;
}

CollationId resolve_icu_locale(std::string_view locale) {
  UErrorCode status =
      locale.size() < ULOC_FULLNAME_CAPACITY ? U_ZERO_ERROR : U_ILLEGAL_ARGUMENT_ERROR;
  const icu::LocalUCollatorPointer collator(ucol_open(std::string(locale).c_str(), &status));
  // For an unknown language, ICU would use the root order.
  if (U_FAILURE(status) != 0 ||
      find_collation(
          fmt::format("{}{}", convert_to_lower_case(locale.substr(0, locale.find_first_of("-_@."))),
                      icu_collation_suffix)) == nullptr) {
    throw SqlError(SqlState::invalid_parameter_value,
                   fmt::format("invalid ICU locale \"{}\"", locale))
        .with_hint("Use a language tag such as de-DE, or und for the root order.");
  }
  return CollationId::from_name(fmt::format("{}{}", locale, icu_collation_suffix));
}

CollationId get_implicit_collation(Type type) {
  return !type.collation && (type.is(types::name) || type.is(types::name_array)) ? collations::c
                                                                                 : type.collation;
}

const std::string& get_text_library_version() {
  static const std::string version = [] {
    UVersionInfo icu_version;
    u_getVersion(icu_version);
    return fmt::format("ICU {}.{} and Snowball {}", icu_version[0], icu_version[1],
                       QUORATE_STEMMER_VERSION);
  }();
  return version;
}

CollationId get_element_collation(const Value& container, std::size_t index,
                                  CollationId collation) {
  if (container.get_kind() != ValueKind::record) {
    return collation;
  }
  const Type type = get_scalar_type((*container.get_record_shape())[index].type);
  if (const CollationId own_collation = get_implicit_collation(type)) {
    return own_collation;
  }
  // Values of uuid, bytea and others are strings too.
  return is_collatable_type(type) || is_row_type(type) || type.is(types::jsonb) ? collation
                                                                                : CollationId();
}

int compare_collated(const Value& left, const Value& right, CollationId collation) {
  const ValueKind kind = left.get_kind() == right.get_kind() ? left.get_kind() : ValueKind::null;
  if (kind == ValueKind::array || kind == ValueKind::record) {
    const std::span<const Value> left_elements = left.get_elements();
    const std::span<const Value> right_elements = right.get_elements();
    const auto [left_element, right_element] =
        std::ranges::mismatch(left_elements, right_elements, are_values_equal);
    if (left_element != left_elements.end() && right_element != right_elements.end()) {
      return compare_collated(
          *left_element, *right_element,
          get_element_collation(left, left_element - left_elements.begin(), collation));
    }
  }
  switch (collation.has_linguistic_order() ? kind : ValueKind::null) {
    case ValueKind::string:
      return compare_strings(left.get_string(), right.get_string(), collation);
    case ValueKind::padded_string:
      return compare_strings(trim_padding(left.get_string()), trim_padding(right.get_string()),
                             collation);
    case ValueKind::caseless_string:
    case ValueKind::jsonb: {
      std::string left_key;
      std::string right_key;
      append_key(left_key, left, {.collation = collation});
      append_key(right_key, right, {.collation = collation});
      return left_key.compare(right_key);
    }
    default:
      return compare_values(left, right);
  }
}

std::string make_sort_key(std::string_view text, CollationId collation) {
  const UCollator* collator = get_collator(collation);
  EvaluationScope::check_allocation(5 * text.size());
  const icu::UnicodeString units = icu::UnicodeString::fromUTF8(text);
  std::string key(3 * text.size() + 8, '\0');
  while (true) {
    // It includes the final zero byte, which is the only one.
    const auto size = static_cast<std::size_t>(
        ucol_getSortKey(collator, units.getBuffer(), units.length(),
                        reinterpret_cast<std::uint8_t*>(key.data()), static_cast<int>(key.size())));
    const bool is_complete = size <= key.size();
    check_value_size(size == 0 ? max_value_size + 1 : size);
    key.resize(size);
    if (is_complete) {
      key += text;
      return key;
    }
  }
}

void require_determinate_collation(CollationId collation, std::string_view operation) {
  if (collation == collations::indeterminate) {
    throw SqlError(SqlState::indeterminate_collation,
                   fmt::format("could not determine which collation to use for {}", operation))
        .with_hint("Use the COLLATE clause to set the collation explicitly.");
  }
}

}  // namespace quorate::sql
