#include "sql/types/text_encoding.h"

#include <algorithm>
#include <map>
#include <memory>

#include <iconv.h>

#include "sql/types/evaluation_scope.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// iconv would compose the characters of WIN1255 and WIN1258, unlike PostgreSQL.
constexpr TextEncoding encodings[] = {{0, "SQL_ASCII"},
                                      {1, "EUC_JP"},
                                      {2, "EUC_CN"},
                                      {3, "EUC_KR"},
                                      {4, "EUC_TW"},
                                      {5, "EUC_JIS_2004"},
                                      {6, "UTF8"},
                                      {7, "MULE_INTERNAL"},
                                      {8, "LATIN1", "ISO-8859-1"},
                                      {9, "LATIN2", "ISO-8859-2"},
                                      {10, "LATIN3", "ISO-8859-3"},
                                      {11, "LATIN4", "ISO-8859-4"},
                                      {12, "LATIN5", "ISO-8859-9"},
                                      {13, "LATIN6", "ISO-8859-10"},
                                      {14, "LATIN7", "ISO-8859-13"},
                                      {15, "LATIN8", "ISO-8859-14"},
                                      {16, "LATIN9", "ISO-8859-15"},
                                      {17, "LATIN10", "ISO-8859-16"},
                                      {18, "WIN1256", "WINDOWS-1256"},
                                      {19, "WIN1258"},
                                      {20, "WIN866", "CP866"},
                                      {21, "WIN874", "WINDOWS-874"},
                                      {22, "KOI8R", "KOI8-R"},
                                      {23, "WIN1251", "WINDOWS-1251"},
                                      {24, "WIN1252", "WINDOWS-1252"},
                                      {25, "ISO_8859_5", "ISO-8859-5"},
                                      {26, "ISO_8859_6", "ISO-8859-6"},
                                      {27, "ISO_8859_7", "ISO-8859-7"},
                                      {28, "ISO_8859_8", "ISO-8859-8"},
                                      {29, "WIN1250", "WINDOWS-1250"},
                                      {30, "WIN1253", "WINDOWS-1253"},
                                      {31, "WIN1254", "WINDOWS-1254"},
                                      {32, "WIN1255"},
                                      {33, "WIN1257", "WINDOWS-1257"},
                                      {34, "KOI8U", "KOI8-U"},
                                      {35, "SJIS"},
                                      {36, "BIG5"},
                                      {37, "GBK"},
                                      {38, "UHC"},
                                      {39, "GB18030"},
                                      {40, "JOHAB"},
                                      {41, "SHIFT_JIS_2004"}};

constexpr const char* utf8_name = "UTF-8";

std::string normalize_name(std::string_view name) {
  std::string result = convert_to_lower_case(name);
  std::erase_if(result, [](char byte) { return !is_letter(byte) && !is_digit(byte); });
  return result;
}

iconv_t get_converter(const char* source_name, const char* target_name) {
  using Converter =
      std::unique_ptr<void, decltype([](iconv_t converter) { iconv_close(converter); })>;
  thread_local std::map<std::pair<const char*, const char*>, Converter> converters;
  Converter& converter = converters[{source_name, target_name}];
  if (converter == nullptr) {
    iconv_t opened = iconv_open(target_name, source_name);
    if (reinterpret_cast<std::intptr_t>(opened) == -1) {
      throw_unsupported(
          fmt::format("conversion from {} to {}, which this node's C library could not load,",
                      source_name, target_name));
    }
    converter.reset(opened);
  }
  return converter.get();
}

// Returns the input from the first character that cannot be converted.
std::string_view append_converted(std::string& output, std::string_view input,
                                  const char* source_name, const char* target_name) {
  std::array<char, 8192> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  char* next_input = const_cast<char*>(input.data());
  std::size_t input_size = input.size();
  for (bool is_buffer_full = !input.empty(); is_buffer_full;) {
    char* next_output = buffer.data();
    std::size_t free_size = buffer.size();
    is_buffer_full = iconv(get_converter(source_name, target_name), &next_input, &input_size,
                           &next_output, &free_size) == SIZE_MAX &&
                     errno == E2BIG;
    output.append(buffer.data(), next_output);
  }
  return {next_input, input_size};
}

SqlError make_conversion_error(std::string_view character, std::string_view source_name,
                               std::string_view target_name) {
  std::string bytes;
  for (const char byte : character) {
    bytes += fmt::format(" 0x{:02x}", static_cast<unsigned char>(byte));
  }
  return {
      SqlState::untranslatable_character,
      fmt::format(
          R"(character with byte sequence{} in encoding "{}" has no equivalent in encoding "{}")",
          bytes, source_name, target_name)};
}

}  // namespace

std::string_view TextEncoding::decode_prefix(std::string& output, std::string_view bytes) const {
  EvaluationScope::check_allocation(bytes.size());
  if (is_ascii_text(bytes)) {
    output += bytes;
    return {};
  }
  return append_converted(output, bytes, iconv_name, utf8_name);
}

SqlError TextEncoding::make_decoding_error(char byte) const {
  return make_conversion_error({&byte, 1}, name, "UTF8");
}

std::string TextEncoding::decode_text(std::string_view bytes) const {
  std::string text;
  if (const std::string_view rest = decode_prefix(text, bytes); !rest.empty()) {
    throw make_decoding_error(rest[0]);
  }
  return text;
}

void TextEncoding::encode_suffix(std::string& text, std::size_t offset, bool is_lossy) const {
  if (is_ascii_text(std::string_view(text).substr(offset))) {
    return;
  }
  const std::string source = text.substr(offset);
  text.resize(offset);
  for (std::string_view rest = source;
       !(rest = append_converted(text, rest, utf8_name, iconv_name)).empty();) {
    const std::string_view character = rest.substr(0, get_character_size(rest[0]));
    if (!is_lossy) {
      throw make_conversion_error(character, "UTF8", name);
    }
    text += '?';
    rest.remove_prefix(character.size());
  }
}

std::span<const TextEncoding> list_encodings() {
  return encodings;
}

const TextEncoding* find_encoding(std::string_view name) {
  static const auto encodings_by_name = [] {
    std::map<std::string, const TextEncoding*> result;
    for (const TextEncoding& encoding : encodings) {
      result[normalize_name(encoding.name)] = &encoding;
      result[normalize_name(encoding.iconv_name != nullptr ? encoding.iconv_name : encoding.name)] =
          &encoding;
    }
    for (const auto& [alias, original] : {std::pair("unicode", "utf8"),
                                          {"win", "win1251"},
                                          {"alt", "win866"},
                                          {"windows866", "win866"},
                                          {"koi8", "koi8r"}}) {
      result[alias] = result[original];
    }
    return result;
  }();
  const auto entry = encodings_by_name.find(normalize_name(name));
  return entry != encodings_by_name.end() ? entry->second : nullptr;
}

const TextEncoding* resolve_conversion(std::string_view name) {
  const TextEncoding* encoding = find_encoding(name);
  if (encoding == nullptr) {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid encoding name \"{}\"", name);
  }
  if (encoding->iconv_name == nullptr && encoding->name != "UTF8" &&
      encoding->name != "SQL_ASCII") {
    throw_unsupported(fmt::format("encoding \"{}\"", encoding->name));
  }
  if (encoding->iconv_name == nullptr) {
    return nullptr;
  }
  // An error message must not be the first text whose conversion fails.
  get_converter(utf8_name, encoding->iconv_name);
  return encoding;
}

}  // namespace quorate::sql
