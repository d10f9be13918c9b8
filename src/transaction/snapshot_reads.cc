#include "transaction/snapshot_reads.h"

#include <algorithm>
#include <array>
#include <optional>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <unistd.h>

#include "runtime/fiber.h"
#include "runtime/offload.h"
#include "runtime/read_ring.h"
#include "runtime/thread_name.h"
#include "runtime/wait_event.h"
#include "storage/nonblocking_scope.h"
#include "transaction/errors.h"

namespace quorate {
namespace {

// The process's blocking disk reads in flight.
constexpr std::size_t reader_thread_count = 32;
// About one read of a solid-state disk.
constexpr Duration disk_read_delay{250};
// Enough for a filter, an index and a data block, and one of them being slow.
constexpr int max_retry_count = 4;

// Whether several other fibers of this thread have just waited for the disk. The event loop is then
// busy enough to notice a short timer, and a reader thread's two wake-ups cost more than the read.
// An otherwise idle loop would round each wait of a long query up to a millisecond.
bool is_loop_busy_with_disk_reads() {
  struct Miss {
    const Fiber* fiber = nullptr;
    MonotonicTime time;
  };
  constexpr Duration max_age = std::chrono::milliseconds(4);
  thread_local std::array<Miss, 3> recent_misses;
  const Miss miss{get_current_fiber(), SystemClock().get_monotonic_time()};
  const bool is_busy = std::ranges::all_of(recent_misses, [&](const Miss& earlier) {
    return earlier.fiber != miss.fiber && miss.time - earlier.time < max_age;
  });
  *std::shift_left(recent_misses.begin(), recent_misses.end(), 1) = miss;
  return is_busy;
}

void read_files(std::span<FileRead> reads) {
  const WaitScope wait(WaitEvent::disk_read);
  if (try_read_through_ring(reads)) {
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

// Calls `read` here, and if that would block, again later or `repeat` on a reader thread.
void run_read(const auto& read, const auto& repeat) {
  const auto read_without_blocking = [&] {
    const NonblockingScope scope(read_files);
    return read();
  };
  absl::Status status = get_current_fiber() == nullptr ? read() : read_without_blocking();
  const auto is_waiting_for_disk = [&] {
    return absl::IsUnavailable(status) && NonblockingScope::has_started_disk_read();
  };
  if (!status.ok() && is_waiting_for_disk() && is_loop_busy_with_disk_reads()) {
    for (int retry_count = 0; retry_count < max_retry_count && is_waiting_for_disk();
         ++retry_count) {
      sleep_for(disk_read_delay);
      status = read_without_blocking();
    }
  }
  if (!status.ok()) [[unlikely]] {
    if (absl::IsUnavailable(status)) {
      const WaitScope wait(WaitEvent::disk_read);
      run_on_reader_thread([&] { status = repeat(); });
    }
    if (!status.ok()) {
      throw StorageReadError(std::string(status.message()));
    }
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

RowVersion read_row(const Snapshot& snapshot, std::string_view key, std::string* value) {
  absl::StatusOr<RowVersion> version = RowVersion{};
  const auto read_into = [&](std::string* destination) {
    version = snapshot.get(key, destination);
    return version.status();
  };
  // `value` may be a buffer that the thread's other fibers use while this one is suspended.
  std::optional<std::string> private_value;
  run_read([&] { return read_into(value); }, [&] { return read_into(&private_value.emplace()); });
  if (value != nullptr && private_value) {
    value->assign(*private_value);
  }
  return *version;
}

const StoredRow* read_next_row(RowIterator& rows) {
  const StoredRow* row = nullptr;
  const auto read = [&] {
    row = rows.read_next();
    return row != nullptr ? absl::OkStatus() : rows.get_status();
  };
  run_read(read, read);
  return row;
}

}  // namespace quorate
