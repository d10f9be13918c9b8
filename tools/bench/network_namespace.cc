#include "bench/network_namespace.h"

#include <cerrno>
#include <system_error>

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

namespace quorate::bench {

void enter_network_namespace(const std::string& path) {
  if (path.empty()) {
    return;
  }
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error_number = descriptor < 0 || setns(descriptor, CLONE_NEWNET) != 0 ? errno : 0;
  if (descriptor >= 0) {
    close(descriptor);
  }
  if (error_number != 0) {
    throw std::system_error(error_number, std::generic_category(),
                            "cannot enter network namespace " + path);
  }
}

}  // namespace quorate::bench
