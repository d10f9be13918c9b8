#pragma once

#include <memory>
#include <vector>

#include "backup/restorable_backup.h"
#include "server/configuration.h"

namespace quorate {

// The complete backups, oldest first. See Repository::list_backups() for `skips_damage`.
[[nodiscard]] std::vector<std::unique_ptr<RestorableBackup>> open_repository_backups(
    const RepositoryConfiguration& configuration, bool skips_damage);

// Reads every object that a backup needs, once. Prints each problem, and returns their number.
[[nodiscard]] std::size_t check_repository(const RepositoryConfiguration& configuration);

}  // namespace quorate
