#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "certification/key_interval_set.h"
#include "replication/submission.h"
#include "transaction/workspace/workspace.h"

namespace quorate {

// Checks a large transaction against commits from the log. It looks up each mutation among the
// transaction's keys, so the cost depends only on those commits.
class LogValidator {
 public:
  // `workspace` must not change while this exists. It is valid at `base_snapshot`.
  LogValidator(const Workspace& workspace, std::shared_ptr<const Snapshot> base_snapshot)
      : workspace_(workspace), base_snapshot_(std::move(base_snapshot)) {}

  // If set, nothing conflicts, and it instead receives at least each put and remove of a key that
  // the transaction has used. It may also receive those of staged commits that never take effect.
  std::function<void(const Mutation&)> handle_change;
  // The fragments with this prefix are the transaction's own. No key has the default.
  std::string own_fragment_prefix{key_space_end};

  // Call with consecutive parts of the log after the base snapshot. Throws ConflictError. Returns
  // false if a staged commit may have written a certified key.
  [[nodiscard]] bool validate_commits(const OrderedTail& tail);

 private:
  // Returns a key of the encoded `mutations` of one commit that conflicts. Throws DecodeError.
  [[nodiscard]] std::optional<std::string_view> find_conflict(std::string_view mutations);
  // False if no change within `interval` conflicts.
  [[nodiscard]] bool intersects(KeyInterval interval);
  void index_reads();
  void check_fragments(std::string_view mutations);
  [[nodiscard]] bool is_fragment_independent(std::string_view fragment);
  [[nodiscard]] bool is_commit_independent(const StagedMutations& staged);

  const Workspace& workspace_;
  std::shared_ptr<const Snapshot> base_snapshot_;
  // The keys that were read with ReadKind::existence, and the others.
  bool has_indexed_reads_ = false;
  KeyIntervalSet referenced_;
  KeyIntervalSet observed_;
  // By key: the fragments in the checked log that hold whole mutations, none of them conflicting.
  absl::flat_hash_map<std::string, std::size_t> independent_fragment_sizes_;
};

}  // namespace quorate
