#include "storage/rocks/table_file_system.h"

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <memory>
#include <utility>

#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/uio.h>
#include <unistd.h>

#include "common/read_error.h"
#include "storage/nonblocking_scope.h"

namespace quorate {
namespace {

// The thread's CachedReadAttempt if it is enabled or reads ahead, or null.
constinit thread_local CachedReadAttempt* current_attempt = nullptr;
constinit thread_local bool is_compacting_below_level_zero = false;

// A compaction's read-ahead is at least this large.
constexpr std::size_t min_direct_read_size = std::size_t{64} << 10U;

rocksdb::IOStatus make_io_error(const std::string& path) {
  if (is_media_error(errno)) {
    return rocksdb::IOStatus::Corruption(path, std::strerror(errno));
  }
  return errno == ENOENT ? rocksdb::IOStatus::PathNotFound(path, std::strerror(errno))
                         : rocksdb::IOStatus::IOError(path, std::strerror(errno));
}

class TableFile final : public rocksdb::FSRandomAccessFile {
 public:
  TableFile(std::string path, int descriptor, const BackgroundIo& io)
      : path_(std::move(path)), descriptor_(descriptor), io_(io) {}
  ~TableFile() override { close(descriptor_); }

  rocksdb::IOStatus Read(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions&,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext*) const override {
    *result = {scratch, 0};
    int flags = current_attempt != nullptr ? RWF_NOWAIT : 0;
    std::size_t done_size = size >= min_direct_read_size && current_attempt == nullptr &&
                                    is_compacting_below_level_zero && io_.bypasses_page_cache
                                ? read_direct(path_, offset, {scratch, size})
                                : 0;
    while (done_size < size) {
      const iovec buffer{scratch + done_size, size - done_size};
      const ssize_t read_size =
          preadv2(descriptor_, &buffer, 1, static_cast<off_t>(offset + done_size), flags);
      if (read_size > 0) {
        done_size += read_size;
      } else if (flags != 0 && (read_size == 0 || errno == EOPNOTSUPP)) {
        // Some file systems lack the flag, and Linux 5.9 and 5.10 report a miss as the file's end.
        flags = 0;
      } else if (read_size == 0) {
        break;
      } else if (flags != 0 && errno == EAGAIN) {
        current_attempt->record_miss(descriptor_, offset, size);
        if (current_attempt->has_missed()) {
          return rocksdb::IOStatus::IOError("not in the page cache");
        }
        flags = 0;
      } else if (errno != EINTR) {
        return make_io_error(path_);
      }
    }
    *result = {scratch, done_size};
    return rocksdb::IOStatus::OK();
  }
  rocksdb::IOStatus Prefetch(std::uint64_t offset, std::size_t size, const rocksdb::IOOptions&,
                             rocksdb::IODebugContext*) override {
    // RocksDB asks for a range when it needs the first block, so the next range is started too.
    return readahead(descriptor_, static_cast<off_t>(offset), 2 * size) == 0
               ? rocksdb::IOStatus::OK()
               : make_io_error(path_);
  }
  // Compactions ask for the kernel's own read-ahead, which would multiply the I/O of the point
  // reads that share the descriptor. They call Prefetch() too.
  void Hint(AccessPattern) override {}

 private:
  std::string path_;
  int descriptor_;
  const BackgroundIo& io_;
};

// Reports a failed write only at the sync or close that every table file ends with. RocksDB 7.8
// may go on writing after an error, and Debian's build then fails an assertion.
class TableFileWriter final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  TableFileWriter(std::unique_ptr<rocksdb::FSWritableFile> file, WritePacer& pacer)
      : FSWritableFileOwnerWrapper(std::move(file)), pacer_(pacer) {}

  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    if (status_.ok()) {
      pacer_.wait_before_write(data.size());
      status_ = target()->Append(data, options, context);
    }
    return rocksdb::IOStatus::OK();
  }
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo&,
                           rocksdb::IODebugContext* context) override {
    return Append(data, options, context);
  }
  rocksdb::IOStatus PositionedAppend(const rocksdb::Slice& data, std::uint64_t offset,
                                     const rocksdb::IOOptions& options,
                                     rocksdb::IODebugContext* context) override {
    if (status_.ok()) {
      pacer_.wait_before_write(data.size());
      status_ = target()->PositionedAppend(data, offset, options, context);
    }
    return rocksdb::IOStatus::OK();
  }
  rocksdb::IOStatus PositionedAppend(const rocksdb::Slice& data, std::uint64_t offset,
                                     const rocksdb::IOOptions& options,
                                     const rocksdb::DataVerificationInfo&,
                                     rocksdb::IODebugContext* context) override {
    return PositionedAppend(data, offset, options, context);
  }
  rocksdb::IOStatus RangeSync(std::uint64_t offset, std::uint64_t size,
                              const rocksdb::IOOptions& options,
                              rocksdb::IODebugContext* context) override {
    if (status_.ok()) {
      status_ = target()->RangeSync(offset, size, options, context);
    }
    return rocksdb::IOStatus::OK();
  }
  rocksdb::IOStatus Sync(const rocksdb::IOOptions& options,
                         rocksdb::IODebugContext* context) override {
    return status_.ok() ? target()->Sync(options, context) : status_;
  }
  rocksdb::IOStatus Fsync(const rocksdb::IOOptions& options,
                          rocksdb::IODebugContext* context) override {
    return status_.ok() ? target()->Fsync(options, context) : status_;
  }
  rocksdb::IOStatus Close(const rocksdb::IOOptions& options,
                          rocksdb::IODebugContext* context) override {
    const rocksdb::IOStatus status = target()->Close(options, context);
    return status_.ok() ? status : status_;
  }

 private:
  WritePacer& pacer_;
  rocksdb::IOStatus status_;
};

// Drops the lines of RocksDB's info log that a full disk refuses. RocksDB 7.8 writes the next line
// after an error, and Debian's build then fails an assertion.
class InfoLogWriter final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  using FSWritableFileOwnerWrapper::FSWritableFileOwnerWrapper;

  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* context) override {
    target()->Append(data, options, context).PermitUncheckedError();
    return rocksdb::IOStatus::OK();
  }
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo&,
                           rocksdb::IODebugContext* context) override {
    return Append(data, options, context);
  }
};

class CompactionListener final : public rocksdb::EventListener {
 public:
  void OnSubcompactionBegin(const rocksdb::SubcompactionJobInfo& job) override {
    is_compacting_below_level_zero =
        job.base_input_level > 0 || job.output_level >= universal_level_count - 3;
  }
  void OnSubcompactionCompleted(const rocksdb::SubcompactionJobInfo&) override {
    is_compacting_below_level_zero = false;
  }
};

class TableFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit TableFileSystem(std::shared_ptr<BackgroundIo> io)
      : FileSystemWrapper(rocksdb::FileSystem::Default()), io_(std::move(io)) {}

  [[nodiscard]] const char* Name() const override { return "QuorateTableFileSystem"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    const bool is_compaction = path.ends_with(".sst");
    rocksdb::FileOptions file_options = options;
    file_options.use_direct_writes =
        is_compaction && is_compacting_below_level_zero && io_->bypasses_page_cache;
    rocksdb::IOStatus status = target()->NewWritableFile(path, file_options, file, context);
    if (!status.ok() && file_options.use_direct_writes) {
      status = target()->NewWritableFile(path, options, file, context);
    }
    if (!status.ok()) {
      return status;
    }
    if (is_compaction || path.ends_with(flush_file_suffix)) {
      *file = std::make_unique<TableFileWriter>(
          std::move(*file), is_compaction ? io_->compaction_pacer : io_->flush_pacer);
    } else if (path.ends_with("/LOG")) {
      *file = std::make_unique<InfoLogWriter>(std::move(*file));
    }
    return status;
  }
  rocksdb::IOStatus NewLogger(const std::string& path, const rocksdb::IOOptions& options,
                              std::shared_ptr<rocksdb::Logger>* logger,
                              rocksdb::IODebugContext* context) override {
    // NOLINTNEXTLINE(bugprone-parent-virtual-call): the wrapper would bypass NewWritableFile().
    return FileSystem::NewLogger(path, options, logger, context);
  }
  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions&,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext*) override {
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) {
      return make_io_error(path);
    }
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    *file = std::make_unique<TableFile>(path, descriptor, *io_);
    return rocksdb::IOStatus::OK();
  }

 private:
  std::shared_ptr<BackgroundIo> io_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> make_database_environment(std::shared_ptr<BackgroundIo> io) {
  return rocksdb::NewCompositeEnv(std::make_shared<TableFileSystem>(std::move(io)));
}

std::shared_ptr<rocksdb::EventListener> make_compaction_listener() {
  return std::make_shared<CompactionListener>();
}

CachedReadAttempt::CachedReadAttempt(bool is_enabled, std::int64_t read_ahead_size)
    : is_enabled_(is_enabled), read_ahead_size_(read_ahead_size) {
  current_attempt = is_enabled || read_ahead_size != 0 ? this : nullptr;
}

void CachedReadAttempt::record_miss(int descriptor, std::uint64_t offset, std::size_t size) {
  const off_t begin =
      std::max<off_t>(static_cast<off_t>(offset) + std::min<off_t>(read_ahead_size_, 0), 0);
  const off_t end = static_cast<off_t>(offset + size) + std::max<off_t>(read_ahead_size_, 0);
  // Starts the I/O without waiting for it. Not every kernel's failed read has done that.
  posix_fadvise(descriptor, begin, end - begin, POSIX_FADV_WILLNEED);
  if (is_enabled_) {
    has_missed_ = true;
    NonblockingScope::record_disk_read();
  }
}

CachedReadAttempt::~CachedReadAttempt() {
  current_attempt = nullptr;
}

}  // namespace quorate
