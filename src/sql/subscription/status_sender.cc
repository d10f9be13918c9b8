#include "sql/subscription/status_sender.h"

#include "runtime/thread_name.h"
#include "sql/feed/wire_fields.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

constexpr Duration status_interval = std::chrono::milliseconds(500);

}  // namespace

StatusSender::StatusSender(SourceConnection& source)
    : source_(source), thread_([this] { repeat_status(); }) {}

StatusSender::~StatusSender() {
  stop_event_.signal();
  thread_.join();
}

void StatusSender::send_status(Lsn received_lsn, Lsn committed_lsn, bool requests_reply) {
  received_lsn_ = received_lsn;
  committed_lsn_ = committed_lsn;
  write_status(requests_reply);
}

void StatusSender::repeat_status() try {
  set_thread_name("feed-status");
  while (!stop_event_.wait_for(status_interval)) {
    // The reply shows the worker that an idle source is alive.
    write_status(/*requests_reply=*/true);
  }
} catch (const SqlError&) {
  // The worker's next read fails too.
  return;
}

void StatusSender::write_status(bool requests_reply) {
  const Lsn committed_lsn = committed_lsn_;
  std::string message;
  append_fields(message, 'r', received_lsn_.load(), committed_lsn, committed_lsn,
                convert_to_timestamp(SystemClock().get_wall_time()),
                static_cast<char>(requests_reply));
  source_.write_copy_data(message);
}

}  // namespace quorate::sql
