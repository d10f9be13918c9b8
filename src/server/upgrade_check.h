#pragma once

#include "server/configuration.h"
#include "transport/tls_credentials.h"

namespace quorate {

// Call before opening the stores. Throws OperationError if the data directory is below
// min_member_cluster_version and another node still runs an earlier release: this node could then
// neither join that node nor return to its release. Changes no file. `needs_conversion` is that of
// DataDirectory.
void refuse_unsupported_rolling_upgrade(const Configuration& configuration,
                                        const NodeConfiguration& node,
                                        const TlsCredentials& credentials, bool needs_conversion);

}  // namespace quorate
