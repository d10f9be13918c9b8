#pragma once

#include <cstddef>
#include <string_view>

namespace quorate::sql {

// libpg_query serializes the source of `SET (a, b) = source` once for each target, also when such
// assignments nest. Returns an estimate of the bytes that the additional copies in `text` take.
// Throws 54000 above 1 GiB. May suspend the fiber.
[[nodiscard]] std::size_t estimate_assignment_copy_size(std::string_view text);

}  // namespace quorate::sql
