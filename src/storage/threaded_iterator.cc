#include "storage/threaded_iterator.h"

#include <array>
#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include <pthread.h>

namespace quorate {
namespace {

constexpr std::size_t max_batch_size = std::size_t{128} << 10U;
constexpr std::size_t max_batch_row_count = 2048;

struct Batch {
  // Returns false at the end of `source`. `row` is a row that the previous batch had no space for,
  // or null, and becomes the same for the next batch.
  bool read_rows(RowIterator& source, const StoredRow*& row) {
    rows.clear();
    is_borrowed = false;
    for (std::size_t size = 0; rows.size() < max_batch_row_count; row = nullptr) {
      row = row != nullptr ? row : source.read_next();
      if (row == nullptr) {
        return false;
      }
      if (row->key.size() + row->value.size() > max_batch_size - size) {
        is_borrowed = rows.empty();
        if (is_borrowed) {
          rows.push_back(*std::exchange(row, nullptr));
        }
        break;
      }
      const auto copy_bytes = [&](std::string_view original) {
        const std::string_view copy(&bytes[size], original.copy(&bytes[size], original.size()));
        size += copy.size();
        return copy;
      };
      rows.push_back({copy_bytes(row->key), copy_bytes(row->value), row->version});
    }
    return true;
  }

  std::vector<StoredRow> rows;
  std::unique_ptr<char[]> bytes = std::make_unique_for_overwrite<char[]>(max_batch_size);
  // The only row refers to the source, which must not move until the batch has been read.
  bool is_borrowed = false;
};

class ThreadedIterator final : public RowIterator {
 public:
  ThreadedIterator(std::unique_ptr<RowIterator> source, const char* thread_name)
      : source_(std::move(source)), thread_([this, thread_name](const std::stop_token& stop_token) {
          pthread_setname_np(pthread_self(), thread_name);
          fill_batches(stop_token);
        }) {}

  const StoredRow* read_next() override {
    while (unread_rows_.empty()) {
      std::unique_lock lock(mutex_);
      released_count_ = started_count_;
      changed_.notify_all();
      changed_.wait(lock, [this] { return started_count_ < filled_count_ || has_ended_; });
      if (started_count_ == filled_count_) {
        status_ = source_->get_status();
        return nullptr;
      }
      unread_rows_ = batches_[started_count_++ % batches_.size()].rows;
    }
    return std::exchange(unread_rows_, unread_rows_.subspan(1)).data();
  }
  [[nodiscard]] absl::Status get_status() const override { return status_; }

 private:
  void fill_batches(const std::stop_token& stop_token) {
    for (const StoredRow* row = nullptr; !has_ended_ && !stop_token.stop_requested();) {
      Batch& batch = batches_[filled_count_ % batches_.size()];
      const bool has_more_rows = batch.read_rows(*source_, row);
      std::unique_lock lock(mutex_);
      ++filled_count_;
      has_ended_ = !has_more_rows;
      changed_.notify_all();
      changed_.wait(lock, stop_token, [&] {
        return filled_count_ - released_count_ < (batch.is_borrowed ? 1 : batches_.size());
      });
    }
  }

  const std::unique_ptr<RowIterator> source_;
  std::array<Batch, 8> batches_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  // Batches since the start. Changed under mutex_.
  std::size_t filled_count_ = 0;
  std::size_t started_count_ = 0;
  std::size_t released_count_ = 0;
  bool has_ended_ = false;
  // Belong to the caller.
  std::span<const StoredRow> unread_rows_;
  absl::Status status_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<RowIterator> make_threaded_iterator(std::unique_ptr<RowIterator> source,
                                                    const char* thread_name) {
  return std::make_unique<ThreadedIterator>(std::move(source), thread_name);
}

}  // namespace quorate
