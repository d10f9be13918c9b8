#include "transaction/compatible_changes.h"

#include <algorithm>

#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

void visit_changes(const Transaction::State& state, const Snapshot& later,
                   absl::FunctionRef<void(const std::string&, const CompatibleChange&)> visit) {
  const RenewableReads& renewable = state.renewable_reads;
  if (renewable.keys.empty() ||
      (later.get_catalog_version() &&
       later.get_catalog_version() == state.snapshot->get_catalog_version())) [[likely]] {
    return;
  }
  for (const std::string& key : renewable.keys) {
    if (read_row(later, key, nullptr) != read_row(*state.snapshot, key, nullptr)) {
      if (const auto change = renewable.classify_change(key, *state.snapshot, later)) {
        visit(key, *change);
      }
    }
  }
}

}  // namespace

void select_renewable_reads(Transaction::State& state) {
  RenewableReads& renewable = state.renewable_reads;
  renewable.keys.clear();
  renewable.classify_change = state.services.classify_change;
  // Without writes, leave_snapshot() forgets the reads that have changed.
  if (renewable.classify_change == nullptr || state.writes.is_empty()) {
    return;
  }
  state.reads.visit_recorded_reads([&](const CertifiedRead& read) {
    if (read.kind == ReadKind::key && !is_row_key(read.key)) {
      renewable.keys.emplace_back(read.key);
    }
  });
}

bool has_outdated_write_plans(const Transaction::State& state, const Snapshot& later) {
  bool is_outdated = false;
  visit_changes(state, later, [&](const std::string&, const CompatibleChange& change) {
    is_outdated |= !change.admission_keys.empty();
  });
  return is_outdated;
}

void adopt_compatible_changes(Transaction::State& state, const Snapshot& later) {
  std::vector<std::string> admission_keys;
  visit_changes(state, later, [&](const std::string& key, const CompatibleChange& change) {
    std::ranges::copy(change.admission_keys, std::back_inserter(admission_keys));
    std::ranges::copy(change.discarded_ranges, std::back_inserter(state.discarded_ranges));
    try {
      // `reads` certifies the key from here on.
      state.read_committed->earlier_reads.validate_and_remove_key(key, *state.snapshot);
    } catch (const ConflictError&) {
      return;  // An earlier query has used an incompatible definition, so its read stays.
    }
  });
  for (std::string& key : admission_keys) {
    state.reads.add({.key = key});
    state.renewable_reads.keys.push_back(std::move(key));
  }
}

}  // namespace quorate
