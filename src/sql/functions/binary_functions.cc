// Hashes, encodings and byte access.

#include <memory>

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include "sql/functions/builtins.h"
#include "sql/types/binary_string.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/text.h"
#include "sql/types/text_encoding.h"

namespace quorate::sql {
namespace {

constexpr std::size_t base64_bytes_per_line = 57;

std::string compute_digest(std::string_view bytes, const EVP_MD* algorithm) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned digest_size = 0;
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> state(EVP_MD_CTX_new(),
                                                                      EVP_MD_CTX_free);
  bool is_valid = state != nullptr && EVP_DigestInit_ex(state.get(), algorithm, nullptr) == 1;
  EvaluationScope::visit_chunks(bytes, [&](std::string_view chunk) {
    is_valid = is_valid && EVP_DigestUpdate(state.get(), chunk.data(), chunk.size()) == 1;
  });
  if (!is_valid || EVP_DigestFinal_ex(state.get(), digest, &digest_size) != 1) {
    throw_sql_error(SqlState::internal_error, "could not compute the digest");
  }
  return {reinterpret_cast<const char*>(digest), digest_size};
}

Value compute_md5(const FunctionCall& call) {
  // Fetching the algorithm takes longer than hashing a short string.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "MD5", nullptr);
  std::string text;
  append_hex(text, compute_digest(call.get_string(0), algorithm));
  return Value::from_string(text);
}

template <const EVP_MD* (*get_algorithm)()>
Value compute_sha(const FunctionCall& call) {
  return Value::from_string(compute_digest(call.get_string(0), get_algorithm()));
}

[[noreturn]] void throw_unknown_encoding(std::string_view name) {
  throw_sql_error(SqlState::invalid_parameter_value, "unrecognized encoding: \"{}\"", name);
}

Value encode_bytes(const FunctionCall& call) {
  const std::string_view bytes = call.get_string(0);
  const std::string encoding = convert_to_lower_case(call.get_string(1));
  std::string text;
  if (encoding == "hex") {
    append_hex(text, bytes);
  } else if (encoding == "base64") {
    StepCounter steps;
    for (std::size_t offset = 0; offset < bytes.size(); offset += base64_bytes_per_line) {
      steps.count_step(text.size());
      const std::string line(bytes.substr(offset, base64_bytes_per_line));
      text.append(absl::Base64Escape(line))
          .append(line.size() == base64_bytes_per_line ? "\n" : "");
    }
  } else if (encoding == "escape") {
    for (StepCounter steps; const char byte : bytes) {
      steps.count_step(text.size());
      if (const auto code = static_cast<unsigned char>(byte); code == 0 || code >= 0x80) {
        text += fmt::format("\\{:03o}", code);
      } else {
        text.append(byte == '\\' ? 2 : 1, byte);
      }
    }
  } else {
    throw_unknown_encoding(call.get_string(1));
  }
  return Value::from_string(text);
}

Value decode_bytes(const FunctionCall& call) {
  const std::string encoding = convert_to_lower_case(call.get_string(1));
  if (encoding == "hex") {
    return Value::from_string(decode_hex(call.get_string(0)));
  }
  if (encoding == "escape") {
    return Value::from_string(decode_escaped_bytes(call.get_string(0)));
  }
  if (encoding != "base64") {
    throw_unknown_encoding(call.get_string(1));
  }
  std::string text(call.get_string(0));
  std::erase_if(text, is_whitespace);
  const std::size_t padding_offset = text.find('=');
  const bool has_padding = padding_offset != std::string::npos;
  std::ranges::replace(text, '=', 'A');
  std::string bytes;
  if (text.size() % 4 != 0 || (has_padding && padding_offset % 4 < 2) ||
      text.find('.') != std::string::npos || !absl::Base64Unescape(text, &bytes)) {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid base64 sequence");
  }
  // As in PostgreSQL, every group from the first padded one on has as many bytes as that one.
  if (has_padding) {
    const std::string padded_groups = bytes.substr(padding_offset / 4 * 3);
    bytes.resize(padding_offset / 4 * 3);
    for (std::size_t offset = 0; offset < padded_groups.size(); offset += 3) {
      bytes.append(padded_groups, offset, padding_offset % 4 - 1);
    }
  }
  return Value::from_string(bytes);
}

Value decode_bytes_to_text(const FunctionCall& call) {
  const TextEncoding* encoding = resolve_conversion(call.get_string(1));
  Value text =
      encoding != nullptr ? Value::from_string(encoding->decode_text(call.get_string(0))) : call[0];
  validate_utf8(text.get_string());
  return text;
}

// The last argument names the encoding. With three, the second names that of the first.
Value encode_text_to_bytes(const FunctionCall& call) {
  std::string bytes(
      (call.get_argument_count() > 2 ? decode_bytes_to_text(call) : call[0]).get_string());
  if (const TextEncoding* encoding = resolve_conversion(call.arguments.back().get_string())) {
    encoding->encode_suffix(bytes, 0);
  }
  return Value::from_string(bytes);
}

// Returns the byte offset of the unit that the second argument indexes.
std::size_t locate_unit(const FunctionCall& call, std::int64_t units_per_byte) {
  const std::int64_t unit_count = std::ssize(call.get_string(0)) * units_per_byte;
  const std::int64_t index = call.get_integer(1);
  if (index < 0 || index >= unit_count) {
    throw_sql_error(SqlState::array_subscript_error, "index {} out of valid range, 0..{}", index,
                    unit_count - 1);
  }
  return static_cast<std::size_t>(index / units_per_byte);
}

Value get_byte(const FunctionCall& call) {
  return Value::from_integer(call.get_string(0)[locate_unit(call, 1)] & 0xFF);
}

Value get_bit(const FunctionCall& call) {
  const char byte = call.get_string(0)[locate_unit(call, 8)];
  return Value::from_integer((byte >> (call.get_integer(1) % 8)) & 1);
}

Value set_byte(const FunctionCall& call) {
  std::string bytes(call.get_string(0));
  bytes[locate_unit(call, 1)] = static_cast<char>(call.get_integer(2));
  return Value::from_string(bytes);
}

Value set_bit(const FunctionCall& call) {
  std::string bytes(call.get_string(0));
  char& byte = bytes[locate_unit(call, 8)];
  if (call.get_integer(2) != 0 && call.get_integer(2) != 1) {
    throw_sql_error(SqlState::invalid_parameter_value, "new bit must be 0 or 1");
  }
  const int mask = 1 << (call.get_integer(1) % 8);
  byte = static_cast<char>(call.get_bool(2) ? byte | mask : byte & ~mask);
  return Value::from_string(bytes);
}

}  // namespace

void register_binary_functions(FunctionRegistry& registry) {
  using namespace types;
  registry.add_function("md5", {text}, text, compute_md5);
  registry.add_function("md5", {bytea}, text, compute_md5);
  registry.add_function("sha224", {bytea}, bytea, compute_sha<EVP_sha224>);
  registry.add_function("sha256", {bytea}, bytea, compute_sha<EVP_sha256>);
  registry.add_function("sha384", {bytea}, bytea, compute_sha<EVP_sha384>);
  registry.add_function("sha512", {bytea}, bytea, compute_sha<EVP_sha512>);
  registry.add_function("encode", {bytea, text}, text, encode_bytes);
  registry.add_function("decode", {text, text}, bytea, decode_bytes);
  registry.add_function("convert_from", {bytea, name}, text, decode_bytes_to_text, stable_options);
  registry.add_function("convert", {bytea, name, name}, bytea, encode_text_to_bytes, stable_options)
      .min_cluster_version = ClusterVersion::v6;
  registry.add_function("convert_to", {text, name}, bytea, encode_text_to_bytes, stable_options);
  registry.add_function(
      "length", {bytea, name}, int4,
      [](const FunctionCall& call) {
        return Value::from_integer(
            static_cast<std::int64_t>(count_characters(decode_bytes_to_text(call).get_string())));
      },
      stable_options);
  registry.add_function("get_byte", {bytea, int4}, int4, get_byte);
  registry.add_function("get_bit", {bytea, int8}, int4, get_bit);
  registry.add_function("set_byte", {bytea, int4, int4}, bytea, set_byte);
  registry.add_function("set_bit", {bytea, int8, int4}, bytea, set_bit);
}

}  // namespace quorate::sql
