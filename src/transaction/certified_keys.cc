#include "transaction/certified_keys.h"

#include <utility>
#include <vector>

namespace quorate {
namespace {

// Smaller mutations have too few keys to repay the positioning of a reader.
constexpr std::size_t min_merge_join_size = std::size_t{16} << 10U;

// Looks up ascending keys, at the cost of a merge where they are about as dense as the index.
class AscendingLookup {
 public:
  explicit AscendingLookup(const WriteIndex& index) : index_(index) {}

  std::optional<WriteIndexEntry> find_entry(std::string_view key) {
    constexpr int max_step_count = 16;
    for (int step_count = 0; !reader_ || (next_ && is_key_less(next_->key, key)); ++step_count) {
      if (!reader_ || step_count == max_step_count) {
        reader_ = index_.read_entries(key);
      }
      next_ = reader_->read_next();
    }
    return next_ && next_->key == key ? next_ : std::nullopt;
  }

 private:
  const WriteIndex& index_;
  std::optional<WriteIndex::Reader> reader_;
  std::optional<WriteIndexEntry> next_;
};

}  // namespace

CertifiedKeys::CertifiedKeys(const ReadSet& reads, const WriteBuffer& writes) : writes_(writes) {
  std::vector<KeyInterval> observed;
  std::vector<KeyInterval> referenced;
  reads.visit_recorded_reads([&](const CertifiedRead& read) {
    (read.kind == ReadKind::existence ? referenced : observed)
        .push_back(KeyInterval::from_read(read));
  });
  observed_ = KeyIntervalSet(std::move(observed));
  referenced_ = KeyIntervalSet(std::move(referenced));
}

std::optional<std::string_view> CertifiedKeys::find_conflict(std::string_view mutations) const {
  AscendingLookup lookup(writes_.get_index());
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (mutation.kind == MutationKind::discard_range) {
      continue;
    }
    const std::string_view key = mutation.key;
    const std::optional<WriteIndexEntry> written = mutations.size() < min_merge_join_size
                                                       ? writes_.get_index().find_entry(key)
                                                       : lookup.find_entry(key);
    if (written || observed_.contains(key) ||
        (mutation.kind == MutationKind::remove && referenced_.contains(key))) {
      return key;
    }
  }
  return std::nullopt;
}

bool CertifiedKeys::intersects(KeyInterval interval) const {
  const KeyIntervalSet keys({std::move(interval)});
  return writes_.intersects(keys) || keys.intersects(observed_) || keys.intersects(referenced_);
}

}  // namespace quorate
