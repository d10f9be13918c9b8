#include "pgwire/protocol_channel.h"

#include <cstring>

#include <endian.h>
#include <fmt/format.h>

#include "common/prefetch.h"
#include "pgwire/bind_message.h"
#include "runtime/fiber.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::pgwire {
namespace {

constexpr std::size_t initial_capacity = 511;
constexpr std::size_t max_row_message_size = std::size_t{1} << 30U;

}  // namespace

// Returns the offset of the length field.
std::size_t ProtocolChannel::begin_message(char type) {
  const char header[5] = {type};
  output_.append(header, sizeof(header));
  return output_.size() - 4;
}

void ProtocolChannel::finish_message(std::size_t length_offset) {
  overwrite_int32(length_offset, output_.size() - length_offset);
}

void ProtocolChannel::append_int16(std::int64_t value) {
  const std::uint16_t bytes = htobe16(static_cast<std::uint16_t>(value));
  output_.append(reinterpret_cast<const char*>(&bytes), sizeof(bytes));
}

void ProtocolChannel::append_int32(std::int64_t value) {
  const std::uint32_t bytes = htobe32(static_cast<std::uint32_t>(value));
  output_.append(reinterpret_cast<const char*>(&bytes), sizeof(bytes));
}

// A zero byte quoted from a client's input would otherwise end the field early.
void ProtocolChannel::append_string(std::string_view text) {
  const std::size_t offset = output_.size();
  output_.append(text.substr(0, text.find('\0')));
  if (text_encoding != nullptr) [[unlikely]] {
    text_encoding->encode_suffix(output_, offset, /*is_lossy=*/true);
  }
  output_.push_back('\0');
}

void ProtocolChannel::overwrite_int32(std::size_t offset, std::size_t value) {
  const std::uint32_t bytes = htobe32(static_cast<std::uint32_t>(value));
  std::memcpy(&output_[offset], &bytes, sizeof(bytes));
}

void ProtocolChannel::send_empty_message(char type) {
  const char message[5] = {type, 0, 0, 0, 4};
  output_.append(message, sizeof(message));
}

void ProtocolChannel::send_parameter_description(std::span<const sql::Type> parameter_types) {
  const std::size_t offset = begin_message('t');
  append_int16(std::ssize(parameter_types));
  for (const sql::Type type : parameter_types) {
    append_int32(type.get_declared_oid());
  }
  finish_message(offset);
}

void ProtocolChannel::send_row_description(sql::RowFormat format) {
  const std::size_t offset = begin_message('T');
  append_int16(std::ssize(format.columns));
  for (std::size_t index = 0; index < format.columns.size(); ++index) {
    const sql::ResultColumn& column = format.columns[index];
    append_string(column.name);
    append_int32(column.table_oid);
    append_int16(column.column_number);
    append_int32(column.type.oid);
    append_int16(sql::get_type_length(column.type));
    append_int32(column.type.typmod);
    append_int16(static_cast<std::int64_t>(sql::get_format(format.formats, index)));
  }
  finish_message(offset);
}

void ProtocolChannel::send_row(std::span<const sql::Value> row, sql::RowFormat format,
                               const sql::EvaluationContext& context) {
  const std::size_t offset = begin_message('D');
  try {
    append_int16(std::ssize(row));
    for (std::size_t index = 0; index < row.size(); ++index) {
      append_int32(-1);
      if (row[index].is_null()) {
        continue;
      }
      const std::size_t value_offset = output_.size();
      if (sql::get_format(format.formats, index) == sql::ValueFormat::binary) {
        sql::append_binary_value(output_, row[index], format.columns[index].type, context);
      } else {
        sql::append_client_text(output_, row[index], format.columns[index].type, context);
      }
      overwrite_int32(value_offset - 4, output_.size() - value_offset);
      if (output_.size() - offset > max_row_message_size) [[unlikely]] {
        sql::throw_sql_error(sql::SqlState::program_limit_exceeded,
                             "result row exceeds the limit of {} bytes", max_row_message_size);
      }
    }
  } catch (...) {
    output_.resize(offset - 1);
    throw;
  }
  finish_message(offset);
  flush_output_if_full();
}

void ProtocolChannel::send_command_complete(std::string_view tag) {
  const std::size_t offset = begin_message('C');
  append_string(tag);
  finish_message(offset);
}

void ProtocolChannel::send_diagnostic(char type, std::string_view severity,
                                      const sql::SqlError& error) {
  const std::size_t offset = begin_message(type);
  const auto append_field = [this](char code, std::string_view value) {
    if (!value.empty()) {
      output_.push_back(code);
      append_string(sql::truncate_text(value, sql::SqlError::max_field_size));
    }
  };
  append_field('S', severity);
  append_field('V', severity);
  append_field('C', sql::format_sqlstate(error.sqlstate));
  append_field('M', error.message);
  append_field('D', error.detail);
  append_field('H', error.hint);
  append_field('P', error.position > 0 ? std::to_string(error.position) : "");
  append_field('W', error.context);
  append_field('s', error.schema_name);
  append_field('t', error.table_name);
  append_field('c', error.column_name);
  append_field('d', error.data_type_name);
  append_field('n', error.constraint_name);
  append_field('R', error.routine);
  output_.push_back('\0');
  finish_message(offset);
}

void ProtocolChannel::send_parameter_status(std::string_view name, std::string_view value) {
  const std::size_t offset = begin_message('S');
  append_string(name);
  append_string(value);
  finish_message(offset);
}

void ProtocolChannel::send_notification(std::int32_t process_id, std::string_view channel,
                                        std::string_view payload) {
  const std::size_t offset = begin_message('A');
  append_int32(process_id);
  append_string(channel);
  append_string(payload);
  finish_message(offset);
  flush_output_if_full();
}

void ProtocolChannel::send_copy_response(char type, std::size_t column_count,
                                         sql::ValueFormat format) {
  const std::size_t offset = begin_message(type);
  output_.push_back(static_cast<char>(format));
  append_int16(static_cast<std::int64_t>(column_count));
  for (std::size_t index = 0; index < column_count; ++index) {
    append_int16(static_cast<std::int64_t>(format));
  }
  finish_message(offset);
}

void ProtocolChannel::begin_copy_in(std::size_t column_count, sql::ValueFormat format) {
  send_copy_response('G', column_count, format);
  flush_output();
}

std::optional<std::string_view> ProtocolChannel::read_copy_data() {
  while (true) {
    const Message message = reader_.wait_for_message();
    switch (message.type) {
      case 'd':
        return message.body;
      case 'c':
        return std::nullopt;
      case 'f':
        sql::throw_sql_error(sql::SqlState::query_canceled, "COPY from stdin failed: {}",
                             FieldReader(message.body).read_string());
      case 'H':
      case 'S':
        // Drivers send these after Execute without knowing that the statement is a COPY.
        break;
      default:
        throw FatalError(sql::SqlState::protocol_violation,
                         fmt::format("unexpected message type 0x{:02X} during COPY from stdin",
                                     static_cast<unsigned char>(message.type)));
    }
  }
}

void ProtocolChannel::begin_copy_out(std::size_t column_count, sql::ValueFormat format) {
  send_copy_response('H', column_count, format);
}

void ProtocolChannel::send_copy_data(std::string_view data) {
  const std::size_t offset = begin_message('d');
  output_.append(data);
  finish_message(offset);
  flush_output_if_full();
}

std::string ProtocolChannel::retract_output(std::uint64_t position) {
  std::string messages = output_.substr(position - flushed_position_);
  output_.resize(position - flushed_position_);
  return messages;
}

void ProtocolChannel::send_ready_for_query(sql::TransactionStatus status) {
  const char message[6] = {'Z', 0, 0, 0, 5, static_cast<char>(status)};
  output_.append(message, sizeof(message));
}

void ProtocolChannel::send_authentication_request(std::int32_t code, std::string_view data) {
  const std::size_t offset = begin_message('R');
  append_int32(code);
  output_.append(data);
  finish_message(offset);
}

void ProtocolChannel::send_cancellation_key(sql::CancellationKey key) {
  const std::size_t offset = begin_message('K');
  append_int32(key.process_id);
  append_int32(key.secret);
  finish_message(offset);
}

void ProtocolChannel::send_protocol_negotiation(std::span<const std::string_view> option_names) {
  const std::size_t offset = begin_message('v');
  append_int32(0x3'0000);
  append_int32(std::ssize(option_names));
  for (const std::string_view name : option_names) {
    append_string(name);
  }
  finish_message(offset);
}

void ProtocolChannel::preview_binds(absl::FunctionRef<bool(const sql::BindRequest&)> visit) {
  while (const std::optional<Message> message = reader_.preview_message()) {
    if (message->type == 'B' && !visit(BindMessage(message->body).get_request())) {
      return;
    }
  }
}

void ProtocolChannel::preview_executions(absl::FunctionRef<bool(const sql::BindRequest&)> visit) {
  reader_.read_ahead();
  std::string_view bytes = reader_.get_buffered_bytes();
  while (const std::optional<Message> bind = take_message(bytes)) {
    std::optional<Message> execute = take_message(bytes);
    if (execute && execute->type == 'D') {
      execute = take_message(bytes);
    }
    // Both begin with the name of their portal.
    if (bind->type != 'B' || !execute || execute->type != 'E' ||
        !execute->body.starts_with(bind->body.substr(0, bind->body.find('\0') + 1)) ||
        !visit(BindMessage(bind->body).get_request())) {
      return;
    }
  }
}

void ProtocolChannel::flush_output() {
  if (!output_.empty()) {
    stream_.write_all(output_);
    flushed_position_ += output_.size();
    output_.clear();
  }
}

void ProtocolChannel::reserve_output() {
  output_.reserve(initial_capacity);
  add_fiber_working_set(output_.data(), 2 * cache_line_size);
}

void ProtocolChannel::release_idle_memory() {
  if (output_.empty() || output_.capacity() > 2 * flush_threshold) {
    output_.shrink_to_fit();
  }
}

}  // namespace quorate::pgwire
