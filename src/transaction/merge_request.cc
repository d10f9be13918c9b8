#include "transaction/merge_request.h"

#include <algorithm>
#include <utility>

#include "transaction/snapshot_reads.h"

namespace quorate {

MergeRequest make_merge_request(WriteSet write_set, const WriteBuffer& writes) {
  MergeRequest request{.write_set = std::move(write_set)};
  for (const std::string_view key : writes.get_merged_keys()) {
    std::vector<std::string>& increments = request.increments_by_key[std::string(key)];
    for (const auto* write = writes.find(key, writes.get_position()); write != nullptr;
         write = write->previous_version) {
      increments.emplace_back(write->increment);
    }
    std::ranges::reverse(increments);
  }
  return request;
}

std::optional<WriteSet> merge_increments(const MergeRequest& request, const Snapshot& snapshot,
                                         ForwardedRequestExecutor& executor) {
  WriteSet merged{.read_set = request.write_set.read_set};
  std::string value;
  for (Mutation mutation : MutationReader(request.write_set.mutations)) {
    const auto increments = request.increments_by_key.find(mutation.key);
    if (mutation.kind == MutationKind::put && increments != request.increments_by_key.end()) {
      const auto apply = [&](const std::string& increment) {
        return executor.apply_increment(value, increment);
      };
      if (!read_row(snapshot, mutation.key, &value).is_present() ||
          !std::ranges::all_of(increments->second, apply)) {
        return std::nullopt;
      }
      mutation.value = value;
      append_read(merged.read_set, {.kind = ReadKind::merged,
                                    .key = mutation.key,
                                    .merge_sequence_number = snapshot.get_sequence_number()});
    }
    append_mutation(merged.mutations, mutation);
  }
  return merged;
}

}  // namespace quorate
