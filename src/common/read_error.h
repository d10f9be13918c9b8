#pragma once

#include <cerrno>

namespace quorate {

// Whether a read that failed with error_number has met a bad sector, or a block that the file
// system's own checksum rejects.
[[nodiscard]] constexpr bool is_media_error(int error_number) {
  return error_number == EIO || error_number == EBADMSG || error_number == EUCLEAN ||
         error_number == ENODATA || error_number == EILSEQ;
}

}  // namespace quorate
