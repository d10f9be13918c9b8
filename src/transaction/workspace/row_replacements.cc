#include "transaction/workspace/row_replacements.h"

#include <algorithm>

#include "storage/staged_mutations.h"

namespace quorate {

void RowReplacements::withdraw_log_record(std::size_t index) {
  withdrawn_log_records.resize(std::max(withdrawn_log_records.size(), index / 8 + 1));
  char& byte = withdrawn_log_records[index / 8];
  byte = static_cast<char>(static_cast<unsigned char>(byte) | (1U << (index % 8)));
}

WriteSet RowReplacements::make_write_set(const Workspace& workspace,
                                         SequenceNumber valid_sequence_number) const {
  WriteSet write_set = workspace.make_write_set(valid_sequence_number);
  const std::string all_mutations = std::exchange(write_set.mutations, {}) + log_records;
  write_set.mutations.reserve(all_mutations.size());
  std::size_t record_index = 0;
  for (Decoder decoder{std::string_view(all_mutations)}; !decoder.is_at_end();) {
    const Mutation mutation = read_mutation(decoder);
    if (mutation.kind != MutationKind::log_record && withdrawn_keys.contains(mutation.key)) {
      // The read-set omits the reads of written keys.
      append_read(write_set.read_set, {.key = mutation.key});
    } else if (mutation.kind != MutationKind::log_record ||
               !is_bit_set(withdrawn_log_records, record_index++)) {
      append_mutation(write_set.mutations, mutation);
    }
  }
  return write_set;
}

}  // namespace quorate
