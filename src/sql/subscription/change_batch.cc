#include "sql/subscription/change_batch.h"

#include <absl/hash/hash.h>

#include "runtime/background_tasks.h"
#include "sql/feed/wire_fields.h"

namespace quorate::sql {
namespace {

// Starting a part costs about as much as applying a tenth of these.
constexpr std::size_t min_part_change_count = 256;
// A part that waits for the disk leaves its thread to another.
constexpr std::size_t max_part_count = 16;

// With FULL, every update changes the identity, so all changes of the table get one hash.
std::size_t compute_identity_hash(const SourceChange& change) {
  const SourceTable& table = *change.table;
  std::size_t hash = absl::HashOf(table.oid);
  if (table.has_full_identity) {
    return hash;
  }
  Decoder tuple(change.tuples);
  tuple.read_raw(sizeof(char) + sizeof(std::uint16_t));
  for (const bool is_key : table.key_flags) {
    if (const char format = read_field<char>(tuple); format != 'n' && format != 'u') {
      const std::string_view value = tuple.read_raw(read_field<std::uint32_t>(tuple));
      hash = is_key ? absl::HashOf(hash, value) : hash;
    }
  }
  return hash;
}

}  // namespace

void ChangeBatch::add_change(SourceChange change) {
  identity_hashes_.push_back(compute_identity_hash(change));
  const std::size_t size = change.tuples.size();
  auto* copy = static_cast<char*>(tuple_memory_.allocate(size, 1));
  change.tuples = {copy, change.tuples.copy(copy, size)};
  changes_.push_back(change);
  memory_size_ += size + sizeof(change);
}

void ChangeBatch::clear() {
  changes_.clear();
  identity_hashes_.clear();
  tuple_memory_.release();
  memory_size_ = 0;
}

std::vector<WriteSet> ChangeBatch::execute_parts(
    const WorkerSetup& setup, const std::shared_ptr<const Snapshot>& snapshot) const {
  std::vector<WriteSet> parts(
      std::min(changes_.size() / min_part_change_count + 1, max_part_count));
  const auto execute_part = [&](std::size_t part_index, const BackgroundTasks& tasks) {
    WorkerSession session(setup);
    session.begin_transaction(&snapshot);
    ChangeWriter writer(setup.subscription, session.get_context());
    for (std::size_t index = 0; index < changes_.size(); ++index) {
      if (identity_hashes_[index] % parts.size() == part_index) {
        tasks.check_cancellation();
        writer.apply_change(changes_[index]);
      }
    }
    writer.forget_tables();
    parts[part_index] = session.release_transaction().make_write_set();
  };
  run_background_tasks(parts.size(), parts.size(), execute_part, setup.check_interrupts);
  return parts;
}

}  // namespace quorate::sql
