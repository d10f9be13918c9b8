#pragma once

#include <string>

#include "sql/catalog/descriptors.h"

namespace quorate {

class Replica;

// The virtual table quorate.nodes. `replica` must outlive the result.
sql::Relation make_nodes_view(const Replica& replica, std::string local_name);

}  // namespace quorate
