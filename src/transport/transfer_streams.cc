#include "transport/transfer_streams.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "runtime/thread_name.h"
#include "transport/compression.h"
#include "transport/network.h"

namespace quorate {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;

// For one message to be written, and for the next one to be queued.
constexpr Duration send_timeout = 10s;
// Longer, so that a sender never writes to a connection that was closed for being idle.
constexpr Duration receive_timeout = 3 * send_timeout;
constexpr Duration delivery_retry_interval = 1ms;

}  // namespace

void spawn_task(asio::io_context& io_context, asio::awaitable<void> task) {
  asio::co_spawn(io_context, std::move(task), [](const std::exception_ptr& exception) {
    if (exception) {
      std::rethrow_exception(exception);
    }
  });
}

StreamThreads::StreamThreads() {
  for (asio::io_context& context : contexts_) {
    threads_.emplace_back([&context] {
      set_thread_name("peer-stream");
      const auto guard = asio::make_work_guard(context);
      context.run();
    });
  }
}

void StreamThreads::stop_threads() {
  std::ranges::for_each(contexts_, &asio::io_context::stop);
  threads_.clear();
}

void StreamSender::start_streams(std::vector<std::shared_ptr<TlsConnection>> connections,
                                 StreamThreads& threads) {
  const std::scoped_lock lock(mutex_);
  streams_.resize(connections.size());
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    asio::io_context& io_context = threads.get_context(index);
    streams_[index].io_context = &io_context;
    connections[index]->move_to_context(io_context);
    spawn_task(io_context,
               write_messages(shared_from_this(), &streams_[index], std::move(connections[index])));
  }
}

bool StreamSender::send_message(const SharedBytes& message) {
  const std::scoped_lock lock(mutex_);
  if (streams_.empty() || is_closed_) {
    return false;
  }
  if (queued_byte_count_ < queue_byte_limit_) {
    Stream& stream = streams_[message_count_++ % streams_.size()];
    queued_byte_count_ += message.size();
    stream.messages.push_back(message);
    wake_stream(stream);
  }
  return true;
}

void StreamSender::close_streams() {
  const std::scoped_lock lock(mutex_);
  if (!is_closed_.exchange(true)) {
    for (Stream& stream : streams_) {
      wake_stream(stream);
    }
  }
}

void StreamSender::wake_stream(Stream& stream) {
  asio::post(*stream.io_context, [self = shared_from_this(), &stream] {
    if (stream.idle_timer != nullptr) {
      stream.idle_timer->cancel();
    }
  });
}

std::optional<SharedBytes> StreamSender::take_message(Stream& stream) {
  const std::scoped_lock lock(mutex_);
  if (stream.messages.empty()) {
    return std::nullopt;
  }
  SharedBytes message = std::move(stream.messages.front());
  stream.messages.pop_front();
  queued_byte_count_ -= message.size();
  return message;
}

asio::awaitable<void> StreamSender::write_messages(std::shared_ptr<StreamSender> self,
                                                   Stream* stream,
                                                   std::shared_ptr<TlsConnection> connection) {
  asio::steady_timer idle_timer(*stream->io_context);
  stream->idle_timer = &idle_timer;
  try {
    for (bool is_idle = false; !is_idle && !is_closed_;) {
      if (const std::optional<SharedBytes> message = take_message(*stream)) {
        connection->set_timeout(send_timeout);
        co_await connection->write_frame(message->get_view());
        connection->cancel_timeout();
        continue;
      }
      boost::system::error_code cancellation;
      idle_timer.expires_after(send_timeout);
      co_await idle_timer.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
      is_idle = !cancellation;
    }
  } catch (const ConnectionError& error) {
    spdlog::debug("a transfer stream failed: reason={}", error.what());
  }
  stream->idle_timer = nullptr;
  self->close_streams();
}

asio::awaitable<void> StreamReceiver::read_messages(std::shared_ptr<StreamReceiver> self,
                                                    std::size_t stream_index,
                                                    std::shared_ptr<TlsConnection> connection) {
  asio::steady_timer retry_timer(co_await asio::this_coro::executor);
  try {
    for (std::uint64_t number = stream_index;; number += transfer_stream_count) {
      connection->set_timeout(receive_timeout);
      std::string frame = co_await connection->read_frame(max_message_byte_count);
      self->add_message(number, decompress_message(SharedBytes(std::move(frame))));
      while (!self->deliver_messages(number)) {
        if (self->has_failed_) {
          co_return;
        }
        retry_timer.expires_after(delivery_retry_interval);
        co_await retry_timer.async_wait(asio::use_awaitable);
      }
    }
  } catch (const ConnectionError&) {
    self->has_failed_ = true;
  } catch (const DecodeError& error) {
    spdlog::error("closing a transfer stream after a malformed message: error={}", error.what());
    self->has_failed_ = true;
  }
}

void StreamReceiver::add_message(std::uint64_t number, SharedBytes message) {
  const std::scoped_lock lock(mutex_);
  queued_byte_count_ += message.size();
  messages_by_number_.emplace(number, std::move(message));
}

bool StreamReceiver::deliver_messages(std::uint64_t number) {
  const std::scoped_lock lock(mutex_);
  for (; messages_by_number_.contains(next_number_); ++next_number_) {
    const SharedBytes& message = messages_by_number_.at(next_number_);
    if (!deliver_message_(message)) {
      return false;
    }
    queued_byte_count_ -= message.size();
    messages_by_number_.erase(next_number_);
  }
  return number < next_number_ || queued_byte_count_ < queue_byte_limit_;
}

}  // namespace quorate
