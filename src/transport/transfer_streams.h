#pragma once

// The transfer channel over parallel TLS connections. Each has its own thread, so a transfer
// neither is limited by one processor nor delays the datagrams of commits. See
// journal/transfer-transport.md.

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include <boost/asio/io_context.hpp>

#include "common/shared_bytes.h"
#include "transport/tls_connection.h"

namespace quorate {

inline constexpr std::size_t transfer_stream_count = 4;

// Runs `task` on the thread of `io_context`. An exception ends the process.
void spawn_task(boost::asio::io_context& io_context, boost::asio::awaitable<void> task);

// The threads that encrypt and decrypt bulk data.
class StreamThreads {
 public:
  StreamThreads();
  ~StreamThreads() { stop_threads(); }

  void stop_threads();
  [[nodiscard]] boost::asio::io_context& get_context(std::size_t index) {
    return contexts_[index % contexts_.size()];
  }

 private:
  std::array<boost::asio::io_context, transfer_stream_count> contexts_;
  std::vector<std::jthread> threads_;
};

// Sends messages on the connections in turn. If one connection fails or is idle, all are closed and
// the unsent messages are lost. Must be owned by a shared_ptr. Thread-safe.
class StreamSender : public std::enable_shared_from_this<StreamSender> {
 public:
  explicit StreamSender(std::size_t queue_byte_limit) : queue_byte_limit_(queue_byte_limit) {}

  // Takes over transfer_stream_count connections that have exchanged their hellos.
  void start_streams(std::vector<std::shared_ptr<TlsConnection>> connections,
                     StreamThreads& threads);
  // Returns false before start_streams() and after closing. A full queue drops the message.
  bool send_message(const SharedBytes& message);
  void close_streams();
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  struct Stream {
    boost::asio::io_context* io_context = nullptr;
    std::deque<SharedBytes> messages;
    // Set while the stream's coroutine runs, which waits on it. Only its thread uses it.
    boost::asio::steady_timer* idle_timer = nullptr;
  };

  boost::asio::awaitable<void> write_messages(std::shared_ptr<StreamSender> self, Stream* stream,
                                              std::shared_ptr<TlsConnection> connection);
  std::optional<SharedBytes> take_message(Stream& stream);
  void wake_stream(Stream& stream);

  const std::size_t queue_byte_limit_;
  std::atomic<bool> is_closed_ = false;
  std::mutex mutex_;
  std::vector<Stream> streams_;
  std::uint64_t message_count_ = 0;
  std::size_t queued_byte_count_ = 0;
};

// Restores the order of one StreamSender's messages. Thread-safe.
class StreamReceiver {
 public:
  // Returns false if the message must be offered again later. One thread at a time invokes it.
  using MessageHandler = std::function<bool(const SharedBytes&)>;

  StreamReceiver(std::size_t queue_byte_limit, MessageHandler deliver_message)
      : queue_byte_limit_(queue_byte_limit), deliver_message_(std::move(deliver_message)) {}

  // Reads the connection with `stream_index` until it fails.
  static boost::asio::awaitable<void> read_messages(std::shared_ptr<StreamReceiver> self,
                                                    std::size_t stream_index,
                                                    std::shared_ptr<TlsConnection> connection);

 private:
  void add_message(std::uint64_t number, SharedBytes message);
  // Returns whether the connection that brought message `number` may read another one.
  bool deliver_messages(std::uint64_t number);

  const std::size_t queue_byte_limit_;
  const MessageHandler deliver_message_;
  std::atomic<bool> has_failed_ = false;
  std::mutex mutex_;
  std::map<std::uint64_t, SharedBytes> messages_by_number_;
  std::uint64_t next_number_ = 0;
  std::size_t queued_byte_count_ = 0;
};

}  // namespace quorate
