#include "server/runtime_directory.h"

#include <fstream>

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>
#include <xxhash.h>

#include "server/errors.h"

namespace quorate {
namespace {

namespace fs = std::filesystem;

// In a default runtime directory, a symbolic link to the node's data_directory.
constexpr std::string_view data_link_name = "data_directory";

// `path` need not exist yet.
bool is_on_tmpfs(fs::path path) {
  struct statfs file_system{};
  while (::statfs(path.c_str(), &file_system) != 0) {
    if (errno != ENOENT || !path.has_relative_path()) {
      return false;
    }
    path = path.parent_path();
  }
  return file_system.f_type == TMPFS_MAGIC;
}

// Another user who could write to the directory could plant an outdated record.
bool create_private_directory(const fs::path& path) {
  struct stat attributes{};
  return is_on_tmpfs(path) && (::mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST) &&
         ::lstat(path.c_str(), &attributes) == 0 && S_ISDIR(attributes.st_mode) &&
         attributes.st_uid == ::geteuid() && (attributes.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

std::vector<std::string> list_default_parents() {
  if (const char* parent = std::getenv("QUORATE_RUNTIME_PARENT")) {
    return {fs::absolute(fs::path(".") / parent).lexically_normal()};
  }
  return {"/run/quorate", fmt::format("/dev/shm/quorate-{}", ::geteuid())};
}

// Otherwise every deleted cluster would occupy memory until the next reboot.
void remove_orphaned_directories(const fs::path& parent) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(parent, error)) {
    const fs::path link = entry.path() / data_link_name;
    if (!fs::is_symlink(link, error) ||
        fs::status(link, error).type() != fs::file_type::not_found) {
      continue;
    }
    if (const auto lock = open_posix_file_system(entry.path(), AccessMode::read_only); lock.ok()) {
      fs::remove_all(entry.path(), error);
    }
  }
}

}  // namespace

std::unique_ptr<FileSystem> open_runtime_directory(const NodeConfiguration& node) {
  if (!node.runtime_directory.empty()) {
    if (!is_on_tmpfs(node.runtime_directory)) {
      throw OperationError(
          "runtime_directory={} is not on an accessible tmpfs; a disk could bring back an outdated "
          "record",
          node.runtime_directory.string());
    }
    return require_value(open_posix_file_system(node.runtime_directory));
  }
  const std::vector<std::string> parents = list_default_parents();
  const auto parent = std::ranges::find_if(parents, create_private_directory);
  if (parent == parents.end()) {
    spdlog::warn(
        "every start of this node is unconfirmed, as after a reboot, because it cannot create a "
        "private directory on a tmpfs at {}; set runtime_directory",
        fmt::join(parents, " or "));
    return nullptr;
  }
  remove_orphaned_directories(*parent);
  // Several clusters on one host may use the same names.
  const std::string& data_path = node.data_directory.native();
  const fs::path path =
      fs::path(*parent) /
      fmt::format("{}-{:016x}", node.name, XXH3_64bits(data_path.data(), data_path.size()));
  auto directory = require_value(open_posix_file_system(path));
  std::error_code error;
  fs::create_directory_symlink(node.data_directory, path / data_link_name, error);
  return directory;
}

std::string read_kernel_boot_id() {
  constexpr const char* path = "/proc/sys/kernel/random/boot_id";
  std::string boot_id;
  if (!(std::ifstream(path) >> boot_id)) {
    throw OperationError("cannot read {}", path);
  }
  return boot_id;
}

}  // namespace quorate
