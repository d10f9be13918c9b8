#pragma once

#include <memory>
#include <string>

#include "common/file_system.h"
#include "common/identifiers.h"
#include "server/configuration.h"

namespace quorate {

// Creates and locks the node's runtime_directory, or its default. Returns null, with a warning, if
// none is configured and the host has no usable tmpfs. Throws OperationError.
[[nodiscard]] std::unique_ptr<FileSystem> open_runtime_directory(const NodeConfiguration& node);

// Moves the records that `incarnation` has left in other runtime directories to `directory`, which
// may be null, and keeps the highest. A record that its node no longer updates could otherwise
// confirm an old disk. Throws OperationError.
void adopt_runtime_records(const NodeConfiguration& node, Incarnation incarnation,
                           FileSystem* directory);

// Changes with every boot of the host. Throws OperationError.
[[nodiscard]] std::string read_kernel_boot_id();

}  // namespace quorate
