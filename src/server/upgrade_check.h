#pragma once

#include "server/configuration.h"
#include "transport/tls_credentials.h"

namespace quorate {

// Call before converting the data directory of an earlier release. Throws OperationError if it is
// below min_member_cluster_version and another node still runs an earlier release: this node could
// then neither join that node nor return to its release. Changes no file.
void refuse_unsupported_rolling_upgrade(const Configuration& configuration,
                                        const NodeConfiguration& node,
                                        const TlsCredentials& credentials);

}  // namespace quorate
