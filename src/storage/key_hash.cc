#include "storage/key_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace quorate {

KeyHash::KeyHash(std::string_view key) : bits_(XXH3_64bits(key.data(), key.size())) {}

}  // namespace quorate
