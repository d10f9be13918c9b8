#include "transaction/locks/early_grant.h"

#include "certification/write_set.h"

namespace quorate {
namespace {

bool covers_read(const CertifiedRead& certified, const CertifiedRead& read) {
  return certified == read ||
         (read.kind != ReadKind::range && certified.conflicts_with({.key = read.key}));
}

bool is_read_covered(Decoder certified_reads, const CertifiedRead& read) {
  while (!certified_reads.is_at_end()) {
    if (covers_read(decode_read(certified_reads), read)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool EarlyGrant::covers_reads(std::string_view other_read_set) const {
  if (read_set.empty() || other_read_set.empty()) {
    return false;
  }
  if (read_set == other_read_set) {
    return true;
  }
  Decoder certified_reads{std::string_view(read_set)};
  Decoder reads(other_read_set);
  const ReadSetHeader certified_header = decode_read_set_header(certified_reads);
  const ReadSetHeader header = decode_read_set_header(reads);
  bool is_covered = header.snapshot_sequence_number >= certified_header.snapshot_sequence_number &&
                    header.earliest_expiry >= certified_header.earliest_expiry;
  while (is_covered && !reads.is_at_end()) {
    is_covered = is_read_covered(certified_reads, decode_read(reads));
  }
  return is_covered;
}

}  // namespace quorate
