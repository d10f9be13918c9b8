// Reads that other threads perform for a transaction.

#include "transaction/transaction_state.h"

namespace quorate {

Transaction Transaction::fork_reader(TransactionClient* client) const {
  return {state_->services, state_->get_visible_snapshot(Visibility::statement_start),
          TransactionOptions{.client = client}};
}

RecordedReads Transaction::take_reads() {
  state_->record_cursor_ranges();
  RecordedReads reads{.earliest_expiry = state_->reads.get_earliest_expiry(),
                      .latest_version = state_->reads.get_latest_version()};
  state_->reads.append_recorded_reads(reads.encoded_reads);
  state_->reads.clear();
  return reads;
}

void Transaction::add_reads(const RecordedReads& reads, ReadIntent intent) {
  ReadSet* read_set = state_->select_read_set(intent);
  if (read_set == nullptr) {
    return;
  }
  for (Decoder decoder{std::string_view(reads.encoded_reads)}; !decoder.is_at_end();) {
    const CertifiedRead read = decode_read(decoder);
    state_->locks.get_implicit_locks().observe_read({read.key, read.range_end}, intent);
    read_set->add(read);
  }
  read_set->add_expiry(reads.earliest_expiry);
  read_set->add_version(reads.latest_version);
}

bool Transaction::has_written_in(KeyRange range) const {
  return state_->writes.get_index().contains_key_in(range);
}

}  // namespace quorate
