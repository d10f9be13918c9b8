#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "storage/tables/table_file.h"

namespace quorate::tables {

// The open table files of a directory. A file is deleted once nothing else refers to it: no layout,
// no reader and no writer. Thread-safe.
class FileSet {
 public:
  using FileDeleter = std::function<void(const std::string& name)>;

  struct Totals {
    std::uint64_t file_count = 0;
    // In bytes, as stored.
    std::uint64_t file_size = 0;
  };

  // Without `delete_file`, uses the context's file system.
  FileSet(TableContext& context, FileDeleter delete_file)
      : context_(context), delete_file_(std::move(delete_file)) {}

  [[nodiscard]] TableContext& get_context() const { return context_; }
  // Call before allocate_number() for every name in the directory.
  void reserve_number(FileNumber number) { last_number_ = std::max(last_number_.load(), number); }
  FileNumber allocate_number() { return ++last_number_; }

  void add_file(std::shared_ptr<TableFile> file);
  [[nodiscard]] std::vector<std::shared_ptr<TableFile>> list_files() const;
  // Null if the file is deleted, or about to be.
  [[nodiscard]] std::shared_ptr<const TableFile> retain_file(
      const std::weak_ptr<const TableFile>& file) const;
  [[nodiscard]] Totals get_totals() const;
  void set_direct_io(bool is_enabled);

  void delete_unused_files();
  // For a file that is not in the set. Errors are ignored, because the next start tries again.
  void delete_file(FileNumber number) const;

 private:
  void update_totals(const TableDescriptor& file, int sign);

  TableContext& context_;
  const FileDeleter delete_file_;
  std::atomic<FileNumber> last_number_ = 0;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<TableFile>> files_;
  Totals totals_;
};

}  // namespace quorate::tables
