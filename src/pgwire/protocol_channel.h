#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "pgwire/byte_stream.h"
#include "pgwire/message_reader.h"
#include "sql/session/client_channel.h"
#include "sql/session/session.h"

namespace quorate::pgwire {

// Rows and COPY data are flushed once this many bytes are buffered. An implicit transaction can be
// run again only while all of its output is buffered.
inline constexpr std::size_t flush_threshold = std::size_t{64} << 10U;

// Encodes and buffers the backend's messages, and reads the client's side of COPY.
class ProtocolChannel final : public sql::ClientChannel {
 public:
  ProtocolChannel(ByteStream& stream, MessageReader& reader,
                  std::function<void()> wake_connection = {})
      : stream_(stream), reader_(reader), wake_connection_(std::move(wake_connection)) {}

  void send_parameter_description(std::span<const sql::Type> parameter_types) override;
  void send_row_description(sql::RowFormat format) override;
  void send_no_data() override { send_empty_message('n'); }
  void send_row(std::span<const sql::Value> row, sql::RowFormat format,
                const sql::EvaluationContext& context) override;
  void send_command_complete(std::string_view tag) override;
  void send_portal_suspended() override { send_empty_message('s'); }
  void send_empty_query_response() override { send_empty_message('I'); }
  void send_error(const sql::SqlError& error) override { send_diagnostic('E', "ERROR", error); }
  void send_notice(std::string_view severity, const sql::SqlError& notice) override {
    send_diagnostic('N', severity, notice);
  }
  void flush_notices() override { flush_output_if_full(); }
  void send_parameter_status(std::string_view name, std::string_view value) override;
  void send_notification(std::int32_t process_id, std::string_view channel,
                         std::string_view payload) override;
  [[nodiscard]] std::function<void()> make_wake_function() override { return wake_connection_; }

  void begin_copy_in(std::size_t column_count, sql::ValueFormat format) override;
  std::optional<std::string_view> read_copy_data() override;
  void begin_copy_out(std::size_t column_count, sql::ValueFormat format) override;
  void send_copy_data(std::string_view data) override;
  void end_copy_out() override { send_empty_message('c'); }
  void begin_copy_both() override {
    has_begun_replication_ = true;
    send_copy_response('W', 0, sql::ValueFormat::text);
  }
  void set_blocked_output_handler(const std::function<void()>& handler) override {
    stream_.set_blocked_write_handler(handler);
  }
  [[nodiscard]] bool has_copy_input() override { return reader_.has_input(); }
  void preview_binds(absl::FunctionRef<bool(const sql::BindRequest&)> visit) override;
  void preview_executions(absl::FunctionRef<bool(const sql::BindRequest&)> visit) override;
  [[nodiscard]] std::uint64_t get_receive_count() const override {
    return reader_.get_receive_count();
  }
  [[nodiscard]] bool may_continue_pipeline() const override {
    return reader_.may_continue_pipeline();
  }

  [[nodiscard]] std::uint64_t get_output_position() const override {
    return flushed_position_ + output_.size();
  }
  [[nodiscard]] std::uint64_t get_flushed_position() const override { return flushed_position_; }
  std::string retract_output(std::uint64_t position) override;
  void restore_output(std::string_view messages) override { output_.append(messages); }

  void send_parse_complete() { send_empty_message('1'); }
  void send_bind_complete() { send_empty_message('2'); }
  void send_close_complete() { send_empty_message('3'); }
  void send_ready_for_query(sql::TransactionStatus status);
  void send_fatal_error(const sql::SqlError& error) { send_diagnostic('E', "FATAL", error); }
  void send_authentication_request(std::int32_t code, std::string_view data = {});
  void send_cancellation_key(sql::CancellationKey key);
  // Offers protocol 3.0 and refuses the named protocol options.
  void send_protocol_negotiation(std::span<const std::string_view> option_names);

  void flush_output() override;
  void flush_output_if_full() {
    if (output_.size() >= flush_threshold &&
        (may_flush == nullptr || (*may_flush)(output_.size()))) {
      flush_output();
    }
  }
  // An idle connection has no buffer, so each request gets one that the thread has just used.
  void reserve_output();
  void release_idle_memory();
  [[nodiscard]] MessageReader& get_reader() { return reader_; }
  [[nodiscard]] bool has_begun_replication() const { return has_begun_replication_; }

 private:
  std::size_t begin_message(char type);
  void finish_message(std::size_t length_offset);
  void append_int16(std::int64_t value);
  void append_int32(std::int64_t value);
  void append_string(std::string_view text);
  void overwrite_int32(std::size_t offset, std::size_t value);
  void send_empty_message(char type);
  void send_diagnostic(char type, std::string_view severity, const sql::SqlError& error);
  void send_copy_response(char type, std::size_t column_count, sql::ValueFormat format);

  ByteStream& stream_;
  MessageReader& reader_;
  std::string output_;
  std::uint64_t flushed_position_ = 0;
  std::function<void()> wake_connection_;
  bool has_begun_replication_ = false;
};

}  // namespace quorate::pgwire
