#include "server/runtime_directory.h"

#include <fstream>
#include <set>
#include <tuple>

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>
#include <xxhash.h>

#include "common/codec.h"
#include "replication/recovery/runtime_record.h"
#include "server/errors.h"
#include "storage/checkpoint_files.h"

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
bool is_private_directory(const fs::path& path, uid_t user) {
  struct stat attributes{};
  return ::lstat(path.c_str(), &attributes) == 0 && S_ISDIR(attributes.st_mode) &&
         attributes.st_uid == user && (attributes.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

bool create_private_directory(const fs::path& path) {
  return is_on_tmpfs(path) && (::mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST) &&
         is_private_directory(path, ::geteuid());
}

std::vector<std::string> list_default_parents(uid_t user) {
  if (const char* parent = std::getenv("QUORATE_RUNTIME_PARENT")) {
    return {fs::absolute(fs::path(".") / parent).lexically_normal()};
  }
  return {"/run/quorate", fmt::format("/dev/shm/quorate-{}", user)};
}

// Several clusters on one host may use the same node names.
std::string make_entry_name(const NodeConfiguration& node, const fs::path& path) {
  return fmt::format("{}-{:016x}", node.name, XXH3_64bits(path.c_str(), path.native().size()));
}

// The runtime directories of all clusters' nodes with this node's name. Root also sees those of the
// user who owns the data directory.
std::set<fs::path> list_runtime_directories(const NodeConfiguration& node) {
  struct stat attributes{};
  const uid_t owner =
      ::stat(node.data_directory.c_str(), &attributes) == 0 ? attributes.st_uid : ::geteuid();
  std::set<fs::path> paths;
  for (const uid_t user : {::geteuid(), owner}) {
    for (const std::string& parent : list_default_parents(user)) {
      if (!is_private_directory(parent, user)) {
        continue;
      }
      std::error_code error;
      for (const fs::directory_entry& entry : fs::directory_iterator(parent, error)) {
        if (entry.path().filename().native().starts_with(node.name + "-")) {
          paths.insert(entry);
        }
      }
    }
  }
  return paths;
}

// Otherwise every deleted cluster would occupy memory until the next reboot.
void remove_orphaned_directories(const fs::path& parent) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(parent, error)) {
    if (entry.is_symlink(error) && entry.status(error).type() == fs::file_type::not_found) {
      fs::remove(entry, error);
    }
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
  const std::vector<std::string> parents = list_default_parents(::geteuid());
  const auto parent = std::ranges::find_if(parents, create_private_directory);
  std::error_code error;
  if (!node.runtime_directory.empty()) {
    if (!is_on_tmpfs(node.runtime_directory)) {
      throw OperationError(
          "runtime_directory={} is not on an accessible tmpfs; a disk could bring back an outdated "
          "record",
          node.runtime_directory.string());
    }
    auto directory = require_value(open_posix_file_system(node.runtime_directory));
    // The link leads a later process to this record, whatever its configuration.
    if (parent != parents.end()) {
      fs::create_directory_symlink(
          node.runtime_directory, fs::path(*parent) / make_entry_name(node, node.runtime_directory),
          error);
    }
    return directory;
  }
  if (parent == parents.end()) {
    spdlog::warn(
        "every start of this node is unconfirmed, as after a reboot, because it cannot create a "
        "private directory on a tmpfs at {}; set runtime_directory",
        fmt::join(parents, " or "));
    return nullptr;
  }
  remove_orphaned_directories(*parent);
  const fs::path path = fs::path(*parent) / make_entry_name(node, node.data_directory);
  auto directory = require_value(open_posix_file_system(path));
  fs::create_directory_symlink(node.data_directory, path / data_link_name, error);
  return directory;
}

void adopt_runtime_records(const NodeConfiguration& node, Incarnation incarnation,
                           FileSystem* directory) {
  if (!incarnation) {
    return;
  }
  const std::string kernel_boot_id = read_kernel_boot_id();
  RuntimeRecord own_record(directory, kernel_boot_id, make_node_id(node.name));
  for (const fs::path& path : list_runtime_directories(node)) {
    // Locking another cluster's directory could make the start of its node fail.
    if (read_whole_file(path / RuntimeRecord::file_name).find(encode(incarnation)) ==
        std::string::npos) {
      continue;
    }
    // It fails for this process's own directory.
    const auto other_directory = open_posix_file_system(path);
    if (!other_directory.ok()) {
      continue;
    }
    RuntimeRecord other_record(other_directory->get(), kernel_boot_id, make_node_id(node.name));
    const std::optional<DurableProgress> other = other_record.read_progress();
    if (!other || other->incarnation != incarnation) {
      continue;
    }
    if (const std::optional<DurableProgress> own = own_record.read_progress();
        !own || own->incarnation != incarnation ||
        std::tie(own->promised_epoch, own->last_position) <
            std::tie(other->promised_epoch, other->last_position)) {
      require_ok(own_record.store_progress(other));
    }
    require_ok(other_record.store_progress(std::nullopt));
  }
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
