#include "transaction/snapshot_reads.h"

#include <optional>

#include <absl/functional/function_ref.h>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "runtime/fiber.h"
#include "runtime/offload.h"
#include "runtime/thread_name.h"
#include "storage/nonblocking_scope.h"
#include "transaction/errors.h"

namespace quorate {
namespace {

// The process's disk reads in flight.
constexpr std::size_t reader_thread_count = 32;

absl::Status run_on_reader_thread(absl::FunctionRef<absl::Status()> read) {
  static boost::asio::thread_pool pool(reader_thread_count);
  absl::Status status;
  run_offloaded([](auto task) { boost::asio::post(pool, std::move(task)); },
                [&] {
                  [[maybe_unused]] thread_local const bool is_named =
                      (set_thread_name("storage-read"), true);
                  status = read();
                });
  return status;
}

// Calls `read` here, and if that would block, `repeat` on a reader thread.
void run_read(const auto& read, const auto& repeat) {
  absl::Status status;
  if (get_current_fiber() == nullptr) {
    status = read();
  } else {
    const NonblockingScope scope;
    status = read();
  }
  if (!status.ok()) [[unlikely]] {
    if (absl::IsUnavailable(status)) {
      status = run_on_reader_thread(repeat);
    }
    if (!status.ok()) {
      throw StorageReadError(std::string(status.message()));
    }
  }
}

}  // namespace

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
