#include "transaction/key_cover.h"

#include <algorithm>
#include <utility>

#include "certification/write_set.h"

namespace quorate {

void KeyCover::add_span(const Span& span) {
  constexpr std::size_t max_tag_and_lengths_size = 6;
  if (spans_.empty() || span.common_prefix_size < min_merged_prefix_size_) {
    size_ += max_tag_and_lengths_size + span.first_key.size() + span.last_key.size();
    spans_.push_back(span);
  } else {
    size_ += span.last_key.size() - std::exchange(spans_.back().last_key, span.last_key).size();
  }
}

void KeyCover::add_key(std::string_view key) {
  const std::string_view previous_key = spans_.empty() ? "" : spans_.back().last_key;
  add_span({key, key,
            static_cast<std::size_t>(std::ranges::mismatch(key, previous_key).in1 - key.begin())});
  while (size_ > max_size_ && spans_.size() > 1) {
    const std::vector<Span> spans = std::exchange(spans_, {});
    min_merged_prefix_size_ =
        std::ranges::max(spans, {}, &Span::common_prefix_size).common_prefix_size;
    size_ = 0;
    for (const Span& span : spans) {
      add_span(span);
    }
  }
}

void KeyCover::append_reads(std::string& read_set) const {
  for (const Span& span : spans_) {
    append_read(read_set, {span.first_key == span.last_key ? ReadKind::key : ReadKind::range,
                           span.first_key, std::string(span.last_key) + '\0'});
  }
}

}  // namespace quorate
