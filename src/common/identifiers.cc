#include "common/identifiers.h"

#include <xxhash.h>

namespace quorate {

NodeId make_node_id(std::string_view node_name) {
  return NodeId{XXH3_64bits(node_name.data(), node_name.size()) | 1U};
}

}  // namespace quorate
