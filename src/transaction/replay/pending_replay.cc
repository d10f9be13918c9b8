#include "transaction/replay/pending_replay.h"

#include <algorithm>
#include <utility>

#include <absl/container/inlined_vector.h>

namespace quorate {
namespace {

// A verdict names one key, so each costs an execution. The next one selects every group.
constexpr std::size_t max_selective_conflict_count = 2;

// Ascending by key.
using MutationList = absl::InlinedVector<Mutation, 8>;

MutationList decode_mutations(std::string_view mutations) {
  MutationList list;
  for (const Mutation& mutation : MutationReader(mutations)) {
    list.push_back(mutation);
  }
  return list;
}

std::string encode_mutations(const MutationList& mutations, std::size_t capacity) {
  std::string encoded;
  encoded.reserve(capacity);
  for (const Mutation& mutation : mutations) {
    append_mutation(encoded, mutation);
  }
  return encoded;
}

std::string_view skip_header(std::string_view read_set) {
  Decoder decoder(read_set);
  if (!read_set.empty()) {
    decode_read_set_header(decoder);
  }
  return decoder.get_remaining();
}

// Returns one of `mutations` that invalidates one of `reads`, or null.
const Mutation* find_conflict(std::string_view reads, const MutationList& mutations) {
  for (Decoder decoder(reads); !mutations.empty() && !decoder.is_at_end();) {
    const CertifiedRead read = decode_read(decoder);
    const Mutation* next =
        std::ranges::lower_bound(mutations, read.key, is_key_less, &Mutation::key);
    if (next != mutations.end() && read.conflicts_with(*next)) {
      return next;
    }
  }
  return nullptr;
}

// A group's dependencies list each key that it has written, and none that another group has.
void remove_writes_of(const ConditionalGroup& group, MutationList& mutations) {
  for (Decoder decoder{std::string_view(group.dependencies)}; !decoder.is_at_end();) {
    const CertifiedRead read = decode_read(decoder);
    const Mutation* write =
        std::ranges::lower_bound(mutations, read.key, is_key_less, &Mutation::key);
    if (read.kind == ReadKind::key && write != mutations.end() && write->key == read.key) {
      mutations.erase(write);
    }
  }
}

// Adds `retained_mutations` to `replayed`. Returns false if either side depends on a write of the
// other: neither has seen the other's writes.
bool try_merge_retained(WriteSet& replayed, std::string_view retained_read_set,
                        std::string_view retained_mutations) {
  const MutationList replayed_list = decode_mutations(replayed.mutations);
  const MutationList retained_list = decode_mutations(retained_mutations);
  // The retained read-set lists the retained writes too.
  if (find_conflict(skip_header(retained_read_set), replayed_list) != nullptr ||
      find_conflict(skip_header(replayed.read_set), retained_list) != nullptr) {
    return false;
  }
  if (!retained_list.empty()) {
    MutationList merged(replayed_list.size() + retained_list.size());
    std::ranges::merge(replayed_list, retained_list, merged.begin(), is_key_less, &Mutation::key,
                       &Mutation::key);
    replayed.mutations =
        encode_mutations(merged, replayed.mutations.size() + retained_mutations.size());
  }
  return true;
}

}  // namespace

PendingReplay::PendingReplay(ForwardedRequest forwarded)
    : forwarded_(std::move(forwarded)),
      request_(ReplayRequest::from_bytes(forwarded_.payload.get_view())) {
  collect_retained_groups();
}

void PendingReplay::collect_retained_groups() {
  retained_read_set_ = request_.retained.read_set;
  std::vector<std::uint32_t>& indexes = summary_.retained_indexes;
  indexes.clear();
  for (const ConditionalGroup& group : request_.conditional_groups) {
    retained_read_set_.append(group.dependencies);
    indexes.insert(indexes.end(), group.command_indexes.begin(), group.command_indexes.end());
  }
  std::ranges::sort(indexes);
}

bool PendingReplay::select_dependent_groups(std::string_view key) {
  // A removal conflicts with every kind of read.
  const MutationList change{{MutationKind::remove, key}};
  const auto is_dependent = [&](const ConditionalGroup& group) {
    return find_conflict(group.dependencies, change) != nullptr;
  };
  if (key.empty() || std::ranges::none_of(request_.conditional_groups, is_dependent)) {
    return false;
  }
  const bool selects_all = summary_.conflicting_keys.size() >= max_selective_conflict_count;
  summary_.conflicting_keys.emplace_back(key);
  MutationList mutations = decode_mutations(request_.retained.mutations);
  std::erase_if(request_.conditional_groups, [&](const ConditionalGroup& group) {
    const bool is_selected = selects_all || is_dependent(group);
    if (is_selected) {
      remove_writes_of(group, mutations);
    }
    return is_selected;
  });
  request_.retained.mutations = encode_mutations(mutations, request_.retained.mutations.size());
  collect_retained_groups();
  return true;
}

bool PendingReplay::try_finish_replay(OrderingService& service, WriteSet replayed,
                                      std::string_view result) {
  Decoder reads{std::string_view(replayed.read_set)};
  const SequenceNumber snapshot = decode_read_set_header(reads).snapshot_sequence_number;
  std::optional<Verdict> verdict;
  if (try_merge_retained(replayed, retained_read_set_, request_.retained.mutations)) {
    replayed.read_set.insert(0, request_.lock_claim);
    std::string entry_result =
        request_.commands.starts_with(legacy_request_prefix) ? std::string() : encode(summary_);
    verdict =
        service.try_order(forwarded_.id, replayed, entry_result.append(result), retained_read_set_);
  }
  if (!verdict) {
    service.decline_submission(forwarded_.id);
  } else if (verdict->kind != VerdictKind::commit) {
    if ((verdict->kind == VerdictKind::conflict &&
         select_dependent_groups(verdict->conflicting_key)) ||
        verdict->winning_sequence_number > snapshot) {
      return false;
    }
    service.reject_request(forwarded_.id, *verdict);
  }
  return true;
}

}  // namespace quorate
