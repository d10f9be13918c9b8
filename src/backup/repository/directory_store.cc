#include <algorithm>

#include "backup/repository/object_store.h"
#include "common/random.h"
#include "server/errors.h"
#include "storage/checkpoint_files.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

constexpr const char* temporary_group = "unfinished-objects";

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path root) : root_(std::move(root)) {}

  void write_object(const std::string& name, std::string_view bytes) override {
    const fs::path path = root_ / name;
    const fs::path temporary_path =
        root_ / temporary_group / fmt::format("{:016x}", generate_random_id());
    // Only the first object, which is in no group, creates the root.
    create_directory(path.parent_path());
    create_directory(temporary_path.parent_path());
    absl::Status status = write_file(temporary_path, 0, bytes);
    status.Update(sync_path(temporary_path));
    if (!status.ok()) {
      remove_tree(temporary_path).IgnoreError();
      require_ok(status);
    }
    require_ok(drop_from_page_cache(temporary_path));
    fs::rename(temporary_path, path);
    require_ok(sync_path(path.parent_path()));
  }

  std::optional<std::string> read_object(const std::string& name) override {
    const fs::path path = root_ / name;
    if (!fs::exists(path)) {
      return std::nullopt;
    }
    std::string bytes = require_value(read_file(path, 0, fs::file_size(path)));
    drop_from_page_cache(path).IgnoreError();
    return bytes;
  }

  void remove_object(const std::string& name) override {
    if (const fs::path path = root_ / name; fs::remove(path)) {
      require_ok(sync_path(path.parent_path()));
    }
  }

  std::vector<DirectoryEntry> list_objects(const std::string& group,
                                           const NameSelection& selection) override {
    std::vector<DirectoryEntry> entries;
    for (const auto& entry : fs::exists(root_ / group) ? fs::directory_iterator(root_ / group)
                                                       : fs::directory_iterator()) {
      const std::string name = entry.path().filename();
      if (!name.starts_with(selection.prefix) || name <= selection.start_after) {
        continue;
      }
      // Another process may have removed it.
      std::error_code error;
      if (const std::uint64_t size = entry.file_size(error); !error) {
        entries.push_back({name, size});
      } else if (error != std::errc::no_such_file_or_directory) {
        require_ok(make_file_error(error.value(), "list", entry.path()));
      }
    }
    std::ranges::sort(entries, {}, &DirectoryEntry::name);
    return entries;
  }

  void remove_abandoned_writes() override {
    for (const DirectoryEntry& entry : list_objects(temporary_group, {})) {
      const fs::path path = root_ / temporary_group / entry.name;
      if (std::error_code ignored; fs::last_write_time(path, ignored) <
                                   fs::file_time_type::clock::now() - std::chrono::hours(1)) {
        fs::remove(path);
      }
    }
  }

 private:
  static void create_directory(const fs::path& path) {
    if (fs::create_directory(path)) {
      fs::permissions(path, fs::perms::owner_all);
      require_ok(sync_path(path.parent_path()));
    }
  }

  const fs::path root_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_directory_store(const fs::path& path) {
  return std::make_unique<DirectoryStore>(path);
}

}  // namespace quorate
