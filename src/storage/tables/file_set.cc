#include "storage/tables/file_set.h"

#include <utility>

namespace quorate::tables {

void FileSet::update_totals(const TableDescriptor& file, int sign) {
  totals_.file_count += sign;
  totals_.file_size += sign * file.file_size;
}

void FileSet::add_file(std::shared_ptr<TableFile> file) {
  const std::scoped_lock lock(mutex_);
  file->set_direct_io(context_.uses_direct_io);
  update_totals(file->get_descriptor(), 1);
  files_.push_back(std::move(file));
}

std::vector<std::shared_ptr<TableFile>> FileSet::list_files() const {
  const std::scoped_lock lock(mutex_);
  return files_;
}

std::shared_ptr<const TableFile> FileSet::retain_file(
    const std::weak_ptr<const TableFile>& file) const {
  const std::scoped_lock lock(mutex_);
  return file.lock();
}

FileSet::Totals FileSet::get_totals() const {
  const std::scoped_lock lock(mutex_);
  return totals_;
}

void FileSet::set_direct_io(bool is_enabled) {
  const std::scoped_lock lock(mutex_);
  if (context_.uses_direct_io.exchange(is_enabled) != is_enabled) {
    for (const std::shared_ptr<TableFile>& file : files_) {
      file->set_direct_io(is_enabled);
    }
  }
}

void FileSet::delete_unused_files() {
  std::vector<FileNumber> numbers;
  std::unique_lock lock(mutex_);
  std::erase_if(files_, [&](const std::shared_ptr<TableFile>& file) {
    const bool is_unused = file.use_count() == 1;
    if (is_unused) {
      update_totals(file->get_descriptor(), -1);
      numbers.push_back(file->get_descriptor().number);
    }
    return is_unused;
  });
  lock.unlock();
  for (const FileNumber number : numbers) {
    delete_file(number);
  }
}

void FileSet::delete_file(FileNumber number) const {
  if (delete_file_) {
    delete_file_(format_table_name(number));
  } else {
    context_.file_system.remove_file(format_table_name(number)).IgnoreError();
  }
}

}  // namespace quorate::tables
