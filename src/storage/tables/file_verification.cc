#include "storage/tables/file_verification.h"

#include "storage/tables/manifest.h"
#include "storage/tables/table_file.h"

namespace quorate::tables {
namespace {

absl::Status refuse_operation() {
  return absl::UnimplementedError("a file in memory can only be read");
}

class MemoryFile final : public File {
 public:
  explicit MemoryFile(std::string_view contents) : contents_(contents) {}

  absl::StatusOr<std::string> read(std::uint64_t offset, std::size_t max_size) override {
    return std::string(contents_.substr(std::min(offset, contents_.size()), max_size));
  }
  absl::StatusOr<std::uint64_t> get_size() override { return contents_.size(); }
  void drop_cache(std::uint64_t /*offset*/, std::uint64_t /*size*/) override {}

  absl::Status write(std::uint64_t /*offset*/,
                     std::span<const std::string_view> /*parts*/) override {
    return refuse_operation();
  }
  absl::Status resize(std::uint64_t /*size*/) override { return refuse_operation(); }
  absl::Status sync() override { return refuse_operation(); }
  absl::StatusOr<std::uint64_t> get_link_count() override { return refuse_operation(); }
  absl::StatusOr<std::uint64_t> get_identity() override { return refuse_operation(); }

 private:
  std::string_view contents_;
};

// Presents one file under every name.
class SingleFileSystem final : public FileSystem {
 public:
  SingleFileSystem(std::string_view name, std::string_view contents)
      : name_(name), file_(std::make_shared<MemoryFile>(contents)) {}

  absl::StatusOr<std::shared_ptr<File>> open_file(std::string_view /*name*/,
                                                  OpenMode /*mode*/) override {
    return file_;
  }
  [[nodiscard]] std::string get_path(std::string_view /*name*/) const override { return name_; }

  absl::Status rename_file(std::string_view /*old_name*/, std::string_view /*new_name*/) override {
    return refuse_operation();
  }
  absl::Status remove_file(std::string_view /*name*/) override { return refuse_operation(); }
  absl::Status sync_directory() override { return refuse_operation(); }
  absl::StatusOr<std::vector<DirectoryEntry>> list_files() override { return refuse_operation(); }
  absl::StatusOr<DiskSpace> get_disk_space() override { return refuse_operation(); }

 private:
  std::string name_;
  std::shared_ptr<File> file_;
};

}  // namespace

absl::Status verify_file_contents(std::string_view name, std::string_view contents) {
  SingleFileSystem file_system(name, contents);
  if (const std::optional<FileNumber> number = parse_table_name(name)) {
    return verify_table_file(file_system, *number, /*uses_direct_io=*/false);
  }
  return catch_error([&] { ManifestFiles(file_system).load_manifest(); });
}

}  // namespace quorate::tables
