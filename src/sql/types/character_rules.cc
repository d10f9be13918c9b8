// The case mappings and character classes of collation.h. ICU supplies those of C.utf8 too, so that
// they do not depend on the host's locale files.

#include <algorithm>
#include <mutex>

#include <absl/strings/ascii.h>
#include <unicode/bytestream.h>
#include <unicode/casemap.h>
#include <unicode/uchar.h>

#include "sql/types/collation.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

bool has_category(UChar32 character, std::uint32_t mask) {
  return (U_GET_GC_MASK(character) & mask) != 0;
}

bool is_alphanumeric(UChar32 character) {
  return (character >= '0' && character <= '9') || is_unicode_letter(character);
}

bool is_printable(UChar32 character) {
  return !has_category(character,
                       U_GC_CC_MASK | U_GC_CN_MASK | U_GC_CS_MASK | U_GC_ZL_MASK | U_GC_ZP_MASK);
}

bool is_graphic(UChar32 character) {
  return is_printable(character) && !is_unicode_space(character);
}

class CharacterClass {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): for the table of classes.
  CharacterClass(auto predicate) : predicate_(predicate) {}

  const CodePointRanges& get_ranges() {
    std::call_once(scan_flag_, [this] {
      for (char32_t code_point = 0; code_point <= UCHAR_MAX_VALUE; ++code_point) {
        if (!predicate_(static_cast<UChar32>(code_point))) {
          continue;
        }
        if (ranges_.empty() || ranges_.back().second + 1 != code_point) {
          ranges_.emplace_back(code_point, code_point);
        }
        ranges_.back().second = code_point;
      }
    });
    return ranges_;
  }

 private:
  std::function<bool(UChar32)> predicate_;
  std::once_flag scan_flag_;
  CodePointRanges ranges_;
};

// Maps one character at a time.
std::string convert_simple_case(std::string_view text, LetterCase letter_case, bool is_unicode) {
  std::string result;
  result.reserve(text.size());
  bool is_upper = letter_case != LetterCase::lower;
  for (StepCounter steps; !text.empty(); text.remove_prefix(get_character_size(text[0]))) {
    steps.count_step();
    bool is_in_word = absl::ascii_isalnum(text[0]);
    if (absl::ascii_isascii(text[0]) || !is_unicode) {
      result += is_upper ? absl::ascii_toupper(text[0]) : absl::ascii_tolower(text[0]);
      result += text.substr(1, get_character_size(text[0]) - 1);
    } else {
      const auto character = static_cast<UChar32>(decode_code_point(text));
      append_code_point(result, is_upper ? u_toupper(character) : u_tolower(character));
      is_in_word = letter_case == LetterCase::title && is_alphanumeric(character);
    }
    is_upper = letter_case == LetterCase::title ? !is_in_word : is_upper;
  }
  return result;
}

// Depends on the language and the neighbouring characters, and may change the length.
std::string convert_full_case(std::string_view text, LetterCase letter_case,
                              const std::string& locale) {
  EvaluationScope::check_allocation(3 * text.size());
  std::string result;
  icu::StringByteSink<std::string> sink(&result, static_cast<int>(text.size()));
  UErrorCode status = U_ZERO_ERROR;
  // ICU cannot be interrupted. No mapping depends on the characters beyond a space or line feed.
  for (std::string_view rest = text; !rest.empty() && U_SUCCESS(status) != 0;) {
    const std::string_view chunk =
        rest.substr(0, rest.find_first_of(" \n", EvaluationScope::large_value_size));
    if (letter_case == LetterCase::lower) {
      icu::CaseMap::utf8ToLower(locale.c_str(), 0, chunk, sink, nullptr, status);
    } else if (letter_case == LetterCase::upper) {
      icu::CaseMap::utf8ToUpper(locale.c_str(), 0, chunk, sink, nullptr, status);
    } else {
      icu::CaseMap::utf8ToTitle(locale.c_str(), 0, nullptr, chunk, sink, nullptr, status);
    }
    rest.remove_prefix(chunk.size());
    if (!rest.empty()) {
      EvaluationScope::check_interrupts();
    }
  }
  if (U_FAILURE(status) != 0) {
    throw_sql_error(SqlState::program_limit_exceeded, "case conversion of {} bytes failed: {}",
                    text.size(), u_errorName(status));
  }
  return result;
}

}  // namespace

std::string convert_case(std::string_view text, LetterCase letter_case, CollationId collation) {
  require_determinate_collation(collation, "case conversion");
  const std::string_view name = collation.has_linguistic_order() ? collation.get_name() : "";
  // Only these languages map an ASCII letter to another alphabet's.
  const bool has_dotless_i = name.starts_with("tr") || name.starts_with("az");
  if (letter_case != LetterCase::title && !has_dotless_i &&
      (!collation.has_unicode_rules() || is_ascii_text(text))) {
    const absl::string_view bytes(text.data(), text.size());
    return letter_case == LetterCase::lower ? convert_to_lower_case(text)
                                            : absl::AsciiStrToUpper(bytes);
  }
  return name.empty() ? convert_simple_case(text, letter_case, collation.has_unicode_rules())
                      : convert_full_case(text, letter_case,
                                          std::string(name, 0, name.rfind(icu_collation_suffix)));
}

const CodePointRanges* find_unicode_class(std::string_view name, CollationId collation) {
  struct NamedClass {
    std::string_view name;
    CharacterClass c_utf8_class;
    CharacterClass icu_class;
  };
  static NamedClass classes[] = {
      {"alnum", is_alphanumeric, u_isalnum},
      {"alpha", is_unicode_letter, u_isalpha},
      {"digit", [](UChar32 character) { return character >= '0' && character <= '9'; }, u_isdigit},
      {"graph", is_graphic, u_isgraph},
      {"lower",
       [](UChar32 character) {
         return u_isULowercase(character) != 0 || u_toupper(character) != character;
       },
       u_islower},
      {"print", is_printable, u_isprint},
      {"punct",
       [](UChar32 character) { return is_graphic(character) && !is_alphanumeric(character); },
       u_ispunct},
      {"space", is_unicode_space, u_isspace},
      {"upper",
       [](UChar32 character) {
         return u_isUUppercase(character) != 0 || u_tolower(character) != character;
       },
       u_isupper},
      {"word", [](UChar32 character) { return character == '_' || is_alphanumeric(character); },
       [](UChar32 character) { return character == '_' || u_isalnum(character) != 0; }}};
  NamedClass* found = std::ranges::find(classes, name, &NamedClass::name);
  if (!collation.has_unicode_rules() || found == std::end(classes)) {
    return nullptr;
  }
  return &(collation.has_linguistic_order() ? found->icu_class : found->c_utf8_class).get_ranges();
}

void add_unicode_cases(CodePointRanges& ranges) {
  static CharacterClass cased_class([](UChar32 character) {
    return u_tolower(character) != character || u_toupper(character) != character;
  });
  const CodePointRanges& cased_ranges = cased_class.get_ranges();
  for (const auto& [first, last] : CodePointRanges(ranges)) {
    for (auto cased = std::ranges::lower_bound(cased_ranges, first, {},
                                               &CodePointRanges::value_type::second);
         cased != cased_ranges.end() && cased->first <= last; ++cased) {
      for (char32_t code_point = std::max(first, cased->first);
           code_point <= std::min(last, cased->second); ++code_point) {
        const auto character = static_cast<UChar32>(code_point);
        for (const UChar32 other : {u_tolower(character), u_toupper(character)}) {
          ranges.emplace_back(other, other);
        }
      }
    }
  }
}

bool is_unicode_letter(char32_t code_point) {
  // POSIX reserves the class "digit" for ASCII, so other digits count as letters.
  const auto character = static_cast<UChar32>(code_point);
  return u_isUAlphabetic(character) != 0 || (code_point > 0x7F && u_isdigit(character) != 0);
}

bool is_unicode_space(char32_t code_point) {
  return code_point < 0x80 ? is_whitespace(static_cast<char>(code_point))
                           : u_isWhitespace(static_cast<UChar32>(code_point)) != 0;
}

bool is_unicode_mark(char32_t code_point) {
  return has_category(static_cast<UChar32>(code_point), U_GC_M_MASK);
}

}  // namespace quorate::sql
