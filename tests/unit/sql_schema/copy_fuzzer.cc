// Checks that COPY input is split alike for every chunk size, and that output reads back.

#include <algorithm>
#include <cstdint>

#include "common/assert.h"
#include "sql/copy/copy_binary.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

using Record = std::vector<std::optional<std::string>>;

// Nullopt if the input is malformed.
std::optional<std::vector<Record>> read_records(std::string_view input, const CopyFormat& format,
                                                std::size_t chunk_size) {
  CopyReader reader(format, [&]() -> std::optional<std::string_view> {
    const std::string_view chunk = input.substr(0, chunk_size);
    input.remove_prefix(chunk.size());
    return chunk.empty() ? std::nullopt : std::optional(chunk);
  });
  CopyFieldSplitter splitter(format);
  std::vector<Record> records;
  try {
    while (reader.read_record()) {
      Record& record = records.emplace_back();
      for (const CopyField& field : splitter.split_fields(reader.get_record(), SIZE_MAX)) {
        record.push_back(field.is_null ? std::nullopt : std::optional<std::string>(field.text));
      }
    }
  } catch (const SqlError&) {
    return std::nullopt;
  }
  return records;
}

void check_input(std::string_view input, const CopyFormat& format) {
  const auto records = read_records(input, format, SIZE_MAX);
  QUORATE_ASSERT(records == read_records(input, format, 1), "the result depends on chunk_size");
  if (!records) {
    return;
  }
  std::string output;
  for (const Record& record : *records) {
    for (const std::optional<std::string>& field : record) {
      if (field) {
        append_copy_field(output, *field, format, *field == "\\.");
      } else {
        output += format.null_marker;
      }
      output.push_back(format.delimiter);
    }
    output.back() = '\n';
  }
  QUORATE_ASSERT(records == read_records(output, format, 7), "the output does not read back");
}

void read_binary_rows(std::string_view body) {
  std::vector<std::string_view> chunks = {body, binary_copy_header};
  BinaryCopyReader reader([&]() -> std::optional<std::string_view> {
    if (chunks.empty()) {
      return std::nullopt;
    }
    const std::string_view chunk = chunks.back();
    chunks.pop_back();
    return chunk;
  });
  try {
    while (reader.read_record(1)) {
      std::string_view record = reader.get_record();
      QUORATE_ASSERT(take_binary_field(record).value_or("").size() < body.size(),
                     "a field exceeds the input");
    }
  } catch (const SqlError& error) {
    QUORATE_ASSERT(error.sqlstate != SqlState::internal_error, "unexpected error: {}",
                   error.message);
  }
}

}  // namespace

}  // namespace quorate::sql

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  quorate::sql::read_binary_rows(input);
  quorate::sql::check_input(input, {});
  for (const char escape : {'"', '!'}) {
    quorate::sql::check_input(
        input, {.is_csv = true, .delimiter = ',', .null_marker = "", .escape = escape});
  }
  return 0;
}
