#pragma once

#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "common/file_system.h"
#include "server/configuration.h"

namespace quorate {

// The store is unavailable or refuses a request, which says nothing about its objects. It is no
// OperationError, so that no caller takes it for damage.
class ObjectStoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The names that begin with `prefix` and sort after `start_after`.
struct NameSelection {
  std::string prefix;
  std::string start_after;
};

// Byte strings under names such as "files/1f". A write is atomic, and durable on return. Methods
// throw std::runtime_error. Thread-safe.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  virtual void write_object(const std::string& name, std::string_view bytes) = 0;
  [[nodiscard]] virtual std::optional<std::string> read_object(const std::string& name) = 0;
  // Succeeds if it does not exist.
  virtual void remove_object(const std::string& name) = 0;
  // The objects "GROUP/NAME", by NAME.
  [[nodiscard]] virtual std::vector<DirectoryEntry> list_objects(
      const std::string& group, const NameSelection& selection) = 0;
  [[nodiscard]] std::vector<DirectoryEntry> list_objects(const std::string& group) {
    return list_objects(group, {});
  }
  // Frees what interrupted writes have left.
  virtual void remove_abandoned_writes() {}
};

[[nodiscard]] std::unique_ptr<ObjectStore> open_directory_store(const std::filesystem::path& path);
[[nodiscard]] std::unique_ptr<ObjectStore> open_s3_store(
    const RepositoryConfiguration& configuration);

}  // namespace quorate
