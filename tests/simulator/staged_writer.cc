#include "staged_writer.h"

#include <algorithm>

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

// A row of the workload spans several fragments, and those several write-sets.
constexpr StagedMutationsBuilder::Sizes sizes{
    .block_size = 100, .min_block_size_per_key_byte = 0, .max_fragment_size = 150};
constexpr std::size_t fragment_write_set_size = 300;

std::shared_ptr<const Snapshot> get_snapshot(const SimulatedNode& node) {
  return node.get_disk().storage->get_snapshot();
}

// Some fragments expire at about the time of their commit.
WallTime draw_fragment_expiry(Random& random, const SimulatedNode& node) {
  return get_snapshot(node)->get_timestamp() +
         (random.draw_percent(30) ? draw_duration(random, 0s, 1s) : 1h);
}

}  // namespace

StagedWriter::StagedWriter(const Environment& environment, SimulatedNode& node,
                           std::uint64_t transaction_id, const WriteSet& write_set,
                           SubmitFunction submit, OutcomeCallback report_outcome)
    : environment_(environment),
      node_(node),
      submit_(std::move(submit)),
      report_outcome_(std::move(report_outcome)),
      header_{.earliest_expiry = draw_fragment_expiry(environment.scheduler.get_random(), node)},
      builder_(transaction_id, header_.earliest_expiry, sizes) {
  Decoder reads{std::string_view(write_set.read_set)};
  const ReadSetHeader header = decode_read_set_header(reads);
  header_ = {header.snapshot_sequence_number,
             std::min(header.earliest_expiry, header_.earliest_expiry)};
  environment.model.add_expiry(transaction_id, header_.earliest_expiry);
  while (!reads.is_at_end()) {
    certified_keys_.emplace_back(decode_read(reads).key);
  }
  for (const Mutation& mutation : MutationReader(write_set.mutations)) {
    builder_.add_mutation(mutation);
  }
  builder_.finish_block();
}

void StagedWriter::submit_next_fragments() {
  if (builder_.get_pending_size() == 0) {
    submit_commit();
  } else {
    submit_fragments(builder_.take_fragments(fragment_write_set_size));
  }
}

void StagedWriter::submit_fragments(std::string mutations) {
  WriteSet write_set{begin_read_set({get_snapshot(node_)->get_sequence_number()}), mutations};
  submit_(std::move(write_set), [this, self = shared_from_this(),
                                 mutations = std::move(mutations)](const Outcome& outcome) mutable {
    if (outcome.kind == OutcomeKind::snapshot_too_old) {
      submit_fragments(std::move(mutations));
    } else if (outcome.kind != OutcomeKind::committed) {
      report_outcome_({.kind = OutcomeKind::not_primary});
    } else {
      if (environment_.scheduler.get_random().draw_percent(10)) {
        environment_.model.report_transition(node_.get_index());
      }
      submit_next_fragments();
    }
  });
}

void StagedWriter::submit_commit() {
  WriteSet write_set{begin_read_set(header_), encode(builder_.get_staged_mutations()),
                     /*is_staged=*/true};
  for (const std::string& key : certified_keys_) {
    append_read(write_set.read_set, {ReadKind::key, key});
  }
  submit_(std::move(write_set), [this, self = shared_from_this()](Outcome outcome) {
    if (outcome.kind == OutcomeKind::snapshot_too_old && --remaining_submission_count_ > 0 &&
        revalidate_against_log()) {
      submit_commit();
    } else {
      report_outcome_(std::move(outcome));
    }
  });
}

bool StagedWriter::revalidate_against_log() {
  SequenceNumber& validated = header_.snapshot_sequence_number;
  for (const SequenceNumber latest = get_snapshot(node_)->get_sequence_number();
       validated < latest;) {
    const std::optional<OrderedTail> tail =
        node_.get_replica().read_applied_commits(validated, latest);
    if (!tail) {
      return false;
    }
    environment_.model.check_commits(node_.get_index(), validated, *tail);
    if (std::ranges::any_of(certified_keys_, [&](const std::string& key) {
          return is_in_staged_span(*tail, key);
        })) {
      return false;
    }
    for (const OrderedCommit& commit : tail->commits) {
      for (const Mutation& mutation : MutationReader(commit.mutations.get_view())) {
        if (std::ranges::count(certified_keys_, mutation.key) > 0) {
          return false;
        }
      }
    }
    validated = tail->last_sequence_number;
  }
  return true;
}

}  // namespace quorate::simulation
