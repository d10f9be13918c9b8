#include "emulator/link_table.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "emulator/system_call.h"

namespace quorate::emulator {
namespace {

// Open-file-description locks survive fork() and can be tested without being taken.
flock make_lock(short type) {
  return {.l_type = type, .l_whence = SEEK_SET};
}

bool is_locked(const FileDescriptor& file) {
  flock lock = make_lock(F_RDLCK);
  require_success(::fcntl(file.get(), F_OFD_GETLK, &lock), "test the emulator's lock");
  return lock.l_type != F_UNLCK;
}

std::filesystem::path get_table_path(const std::filesystem::path& directory) {
  return directory / "emulator.links";
}

}  // namespace

LinkTable LinkTable::create(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  const std::filesystem::path path = get_table_path(directory);
  FileDescriptor file(require_success(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
                                      "open " + path.string()));
  flock lock = make_lock(F_WRLCK);
  if (::fcntl(file.get(), F_OFD_SETLK, &lock) != 0) {
    throw std::runtime_error("an emulator already runs in " + directory.string());
  }
  require_success(::ftruncate(file.get(), sizeof(Links)), "resize " + path.string());
  LinkTable table(std::move(file));
  std::construct_at(table.links_.get());
  return table;
}

std::optional<LinkTable> LinkTable::open(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_table_path(directory);
  if (!std::filesystem::exists(path)) {
    return std::nullopt;
  }
  FileDescriptor file(
      require_success(::open(path.c_str(), O_RDWR | O_CLOEXEC), "open " + path.string()));
  if (!is_locked(file)) {
    return std::nullopt;
  }
  return LinkTable(std::move(file));
}

LinkTable::LinkTable(FileDescriptor file) : file_(std::move(file)) {
  void* address =
      ::mmap(nullptr, sizeof(Links), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  require_success(address == MAP_FAILED ? -1 : 0, "map the link table");
  links_.reset(static_cast<Links*>(address));
}

void LinkTable::wait_for_forwarder_exit() const {
  flock lock = make_lock(F_RDLCK);
  require_success(::fcntl(file_.get(), F_OFD_SETLKW, &lock), "wait for the emulator");
}

void LinkTable::Unmapper::operator()(Links* links) const {
  ::munmap(links, sizeof(Links));
}

}  // namespace quorate::emulator
