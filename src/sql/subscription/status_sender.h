#pragma once

#include <atomic>
#include <thread>

#include "runtime/one_shot_event.h"
#include "sql/catalog/publication.h"
#include "sql/feed/source_connection.h"

namespace quorate::sql {

// Reports a subscription's positions to its source. A thread repeats the last report, because the
// source ends the stream after wal_sender_timeout without one, however long a change takes here.
class StatusSender {
 public:
  // `source` is streaming, and must outlive the sender.
  explicit StatusSender(SourceConnection& source);
  StatusSender(const StatusSender&) = delete;
  StatusSender& operator=(const StatusSender&) = delete;
  ~StatusSender();

  // Throws SqlError.
  void send_status(Lsn received_lsn, Lsn committed_lsn, bool requests_reply);

 private:
  void repeat_status();
  void write_status(bool requests_reply);

  SourceConnection& source_;
  std::atomic<Lsn> received_lsn_ = 0;
  std::atomic<Lsn> committed_lsn_ = 0;
  OneShotEvent stop_event_;
  std::thread thread_;
};

}  // namespace quorate::sql
