// Makes a stopped node diverge: adds a row to its storage without a log entry.

#include <fmt/format.h>

#include "storage/disk_storage.h"

int main(int argument_count, char** argument_values) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: insert_stray_row STORAGE_DIRECTORY\n");
    return 2;
  }
  const auto storage = quorate::open_disk_storage({.directory = argument_values[1]});
  absl::Status status = storage.status();
  if (status.ok()) {
    const quorate::StorageState state = (*storage)->get_applied_state();
    // The position must stay one that the log has, so the rows are written again at that position.
    std::string mutations;
    const auto snapshot = (*storage)->get_snapshot();
    const auto rows = snapshot->scan({}, quorate::ScanDirection::forward);
    while (const quorate::StoredRow* row = rows->read_next()) {
      quorate::append_mutation(mutations, {.key = row->key, .value = row->value});
    }
    quorate::append_mutation(mutations, {.key = "\xFE stray", .value = "value"});
    status = (*storage)->discard_all();
    const quorate::CommittedMutations commit{state.position.sequence_number, mutations};
    status.Update((*storage)->apply({&commit, 1}, state));
    status.Update((*storage)->flush());
  }
  fmt::print("{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
