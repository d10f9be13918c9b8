#include "storage/rocks/rocks_engine.h"

#include <utility>

#include <rocksdb/convenience.h>

#include "storage/rocks/rocks_database.h"
#include "storage/rocks/rocksdb_status.h"

namespace quorate {
namespace {

class RocksEngine final : public DatabaseEngine {
 public:
  explicit RocksEngine(DatabaseOptions options) : options_(std::move(options)) {}

  absl::Status create_database(const std::filesystem::path& directory) override {
    return RocksDatabase::create(directory, options_);
  }
  absl::StatusOr<StorageState> validate_database(const std::filesystem::path& directory,
                                                 const RetainedEntries& entries) override {
    return RocksDatabase::validate(directory, options_, entries);
  }
  absl::StatusOr<std::shared_ptr<Database>> open_database(
      const std::filesystem::path& directory) override {
    return RocksDatabase::open(directory, options_, DatabaseMode::read_write);
  }
  absl::Status verify_file(const std::filesystem::path& path) override {
    if (path.extension() != ".sst") {
      return absl::OkStatus();
    }
    rocksdb::ReadOptions read_options;
    read_options.readahead_size = std::size_t{2} << 20U;
    return convert_status(rocksdb::VerifySstFileChecksum({}, {}, read_options, path));
  }

 private:
  DatabaseOptions options_;
};

}  // namespace

std::shared_ptr<DatabaseEngine> make_rocks_engine(const DiskStorageOptions& options,
                                                  std::shared_ptr<BackgroundIo> io) {
  return std::make_shared<RocksEngine>(make_database_options(options, std::move(io)));
}

}  // namespace quorate
