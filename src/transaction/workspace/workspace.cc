#include "transaction/workspace/workspace.h"

#include <algorithm>

namespace quorate {

std::string Workspace::encode_dependencies(absl::FunctionRef<bool(CommandId)> is_included) const {
  constexpr std::size_t initial_capacity = 255;
  std::string dependencies;
  dependencies.reserve(initial_capacity);
  reads.append_untraced_reads(dependencies);
  query_reads.append_untraced_reads(dependencies);
  CertifiedRead previous;
  trace.find_access([&](const CommandTrace::Access& access) {
    // A write usually follows the read of its key.
    if (is_included(access.command) && std::exchange(previous, access.keys) != access.keys) {
      append_read(dependencies, access.keys);
    }
    return false;
  });
  return dependencies;
}

std::string Workspace::encode_last_command_dependencies() const {
  const CommandList commands = trace.find_related_commands([&](const CommandTrace::Access& access) {
    return access.command == trace.get_last_command() || access.command == no_command;
  });
  return encode_dependencies(
      [&](CommandId command) { return std::ranges::binary_search(commands, command); });
}

}  // namespace quorate
