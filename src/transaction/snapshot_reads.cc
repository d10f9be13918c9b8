#include "transaction/snapshot_reads.h"

#include <algorithm>
#include <cerrno>
#include <deque>
#include <optional>

#include <absl/cleanup/cleanup.h>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <unistd.h>

#include "runtime/fiber.h"
#include "runtime/offload.h"
#include "runtime/read_ring.h"
#include "runtime/thread_name.h"
#include "runtime/wait_event.h"
#include "storage/nonblocking_scope.h"
#include "transaction/disk_read_waits.h"
#include "transaction/errors.h"
#include "transaction/interruptible_wait.h"

namespace quorate {
namespace {

// The process's blocking disk reads in flight.
constexpr std::size_t reader_thread_count = 32;

// That of the running fiber's read, or null.
constinit thread_local TransactionClient* reading_client = nullptr;

// Admits one fiber of a thread at a time, in arrival order. A buffer becomes resident as it is
// filled, before its statement can be refused, so concurrent wide reads would exceed memory_budget.
class WideReadLock {
 public:
  explicit WideReadLock(TransactionClient* client) {
    if (client != nullptr) {
      client->admit_wide_read();
    }
    get_queue().push_back(&granted_);
    if (get_queue().size() > 1 && !wait_unless_interrupted(granted_, client, Duration::zero()) &&
        get_queue().front() != &granted_) {
      std::erase(get_queue(), &granted_);
      client->throw_interruption();
    }
  }
  WideReadLock(const WideReadLock&) = delete;
  WideReadLock& operator=(const WideReadLock&) = delete;
  ~WideReadLock() {
    get_queue().pop_front();
    if (!get_queue().empty()) {
      get_queue().front()->signal();
    }
  }

 private:
  static std::deque<OneShotEvent*>& get_queue() {
    thread_local std::deque<OneShotEvent*> queue;
    return queue;
  }

  OneShotEvent granted_;
};

void perform_file_reads(std::span<FileRead> reads, TransactionClient* client) {
  std::optional<WideReadLock> lock;
  if (std::ranges::any_of(reads, [](const FileRead& read) {
        return read.buffer.size() > NonblockingScope::max_narrow_read_size;
      })) {
    lock.emplace(client);
  }
  const absl::Cleanup record_wait = [&lock, start_time = SystemClock().get_monotonic_time()] {
    if (!lock) {
      record_disk_read_wait(SystemClock().get_monotonic_time() - start_time);
    }
  };
  if (try_read_through_ring(reads, client)) {
    return;
  }
  run_on_reader_thread([reads] {
    for (FileRead& read : reads) {
      const ssize_t size = pread(read.descriptor, read.buffer.data(), read.buffer.size(),
                                 static_cast<off_t>(read.offset));
      read.result = size < 0 ? -errno : size;
    }
  });
}

void read_files(std::span<FileRead> reads) {
  const WaitScope wait(WaitEvent::disk_read);
  TransactionClient* const client = reading_client;
  const absl::Cleanup restore_client = [client] { reading_client = client; };
  const auto perform_reads = [&] { perform_file_reads(reads, client); };
  client != nullptr ? client->wait_for_disk(perform_reads) : perform_reads();
}

auto read_without_blocking(TransactionClient* client, const auto& read, bool is_prefetch = false) {
  if (get_current_fiber() == nullptr) {
    return read();
  }
  reading_client = client;
  const NonblockingScope scope(read_files, is_prefetch);
  return read();
}

void require_success(const absl::Status& status) {
  if (!status.ok()) [[unlikely]] {
    throw StorageReadError(std::string(status.message()));
  }
}

}  // namespace

void post_to_reader_thread(Task task) {
  static boost::asio::thread_pool pool(reader_thread_count);
  boost::asio::post(pool, [task = std::move(task)]() mutable {
    [[maybe_unused]] thread_local const bool is_named = (set_thread_name("storage-read"), true);
    task();
  });
}

void run_on_reader_thread(absl::FunctionRef<void()> work) {
  if (get_current_fiber() == nullptr) {
    work();
  } else {
    run_offloaded(post_to_reader_thread, work);
  }
}

RowVersion read_row(const Snapshot& snapshot, std::string_view key, std::string* value,
                    TransactionClient* client) {
  const absl::StatusOr<RowVersion> version =
      read_without_blocking(client, [&] { return snapshot.get(key, value); });
  require_success(version.status());
  return *version;
}

void prefetch_row(const Snapshot& snapshot, std::string_view key) {
  std::ignore = read_without_blocking(
      nullptr, [&] { return snapshot.get(key, nullptr); }, /*is_prefetch=*/true);
}

void prefetch_first_row(RowIterator& rows) {
  std::ignore = read_without_blocking(nullptr, [&] { return rows.read_batch(1); });
}

std::span<const StoredRow> read_next_rows(RowIterator& rows, std::size_t max_row_count,
                                          TransactionClient* client) {
  std::span<const StoredRow> batch =
      read_without_blocking(client, [&] { return rows.read_batch(max_row_count); });
  if (batch.empty() && absl::IsUnavailable(rows.get_status())) [[unlikely]] {
    run_on_reader_thread([&] { batch = rows.read_batch(max_row_count); });
  }
  if (batch.empty()) {
    require_success(rows.get_status());
  }
  return batch;
}

}  // namespace quorate
