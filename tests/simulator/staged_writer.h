#pragma once

#include <memory>
#include <vector>

#include "simulated_node.h"
#include "storage/staged_mutations.h"

namespace quorate::simulation {

// Commits one transaction in stages, as transaction/staged_commit.h does with fibers: its
// fragments, then the entry that names them, again after each revalidation against the log.
class StagedWriter : public std::enable_shared_from_this<StagedWriter> {
 public:
  // Submits a write-set on the node, unless the workload has ended.
  using SubmitFunction = absl::AnyInvocable<void(WriteSet, OutcomeCallback)>;

  // `report_outcome` is called at most once, on the node's protocol thread.
  StagedWriter(const Environment& environment, SimulatedNode& node, std::uint64_t transaction_id,
               const WriteSet& write_set, SubmitFunction submit, OutcomeCallback report_outcome);

  void submit_next_fragments();

 private:
  void submit_fragments(std::string mutations);
  void submit_commit();
  [[nodiscard]] bool revalidate_against_log();

  Environment environment_;
  SimulatedNode& node_;
  SubmitFunction submit_;
  OutcomeCallback report_outcome_;
  ReadSetHeader header_;
  std::vector<std::string> certified_keys_;
  StagedMutationsBuilder builder_;
  int remaining_submission_count_ = 4;
};

}  // namespace quorate::simulation
