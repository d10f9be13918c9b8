#include "transaction/direct_workspace.h"

#include <algorithm>
#include <cstring>

#include "transaction/commit/detached_commit.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_manager.h"
#include "transaction/transaction_services.h"
#include "transaction/workspace/command_trace.h"
#include "transaction/workspace/log_record.h"
#include "transaction/workspace/write_buffer.h"

namespace quorate {
namespace {

// Of the tag, the sizes and the deadline.
constexpr std::size_t max_mutation_overhead = 16;
constexpr std::size_t max_read_overhead = 5;

// Most keys differ in their size or last byte.
bool are_keys_equal(std::string_view left, std::string_view right) {
  return left.size() == right.size() && (left.empty() || left.back() == right.back()) &&
         left == right;
}

}  // namespace

// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): bytes_ is written before it is read.
DirectWorkspace::DirectWorkspace(TransactionManager& manager, TransactionClient& client,
                                 bool is_writing)
    : services_(*manager.services_), client_(client), is_writing_(is_writing) {}

bool DirectWorkspace::try_begin() {
  if (services_.channel->get_state() != NodeState::synced) {
    return false;
  }
  snapshot_ = services_.storage.get_snapshot();
  // A paused expiry clock is certified by its key, instead of by deadlines.
  return snapshot_->get_sequence_number() && snapshot_->get_expiry_pause_time() == no_expiry;
}

void DirectWorkspace::throw_exceeded() {
  is_exceeded_ = true;
  throw DirectModeExceeded();
}

void DirectWorkspace::require_certification() {
  if (!is_writing_) {
    throw_exceeded();
  }
  requires_certification_ = true;
  statement_effects_ = {Effect::write};
}

void DirectWorkspace::check_primary() {
  if (services_.channel->get_state() == NodeState::non_primary) {
    throw_exceeded();
  }
}

bool DirectWorkspace::is_certified(ReadIntent intent) {
  if (intent != ReadIntent::plain && intent != ReadIntent::certified &&
      intent != ReadIntent::uncertified) {
    throw_exceeded();
  }
  return is_writing_ && intent != ReadIntent::uncertified;
}

std::string_view DirectWorkspace::copy_bytes(std::string_view bytes) {
  char* const copy = bytes_.data() + byte_count_;
  std::ranges::copy(bytes, copy);
  byte_count_ += bytes.size();
  return {copy, bytes.size()};
}

const Mutation* DirectWorkspace::find_write(std::string_view key, std::size_t end) const {
  for (std::size_t index = std::min(end, writes_.size()); index-- > 0;) {
    if (const Mutation& write = writes_[index];
        are_keys_equal(write.key, key) && write.kind != MutationKind::log_record) {
      return &write;
    }
  }
  return nullptr;
}

RowVersion DirectWorkspace::read_visible_row(std::string_view key, std::string* value,
                                             ReadMode mode) {
  const bool is_recorded = is_certified(mode.intent);
  if (const Mutation* write = find_write(key, get_visible_count(mode.visibility))) {
    if (value != nullptr) {
      value->assign(write->value);
    }
    const RowVersion version = make_uncommitted_row({*write}).version;
    return version.is_live_at(snapshot_->get_expiry_time()) ? version : RowVersion{};
  }
  const RowVersion version = read_row(*snapshot_, key, value, &client_);
  if (version.is_present() && value != nullptr && value->size() > max_byte_count) {
    throw_exceeded();
  }
  services_.hot_keys.record_read(key, version, *snapshot_);
  if (is_recorded) {
    record_read({.key = key});
    record_expiry(version.expiry);
  }
  return version;
}

std::optional<std::string_view> DirectWorkspace::read_dependent_value(
    std::string_view key, std::optional<Visibility> visibility, std::string& buffer) {
  if (const Mutation* write = find_write(key, visibility ? get_visible_count(*visibility) : 0)) {
    return write->kind == MutationKind::put ? std::optional(write->value) : std::nullopt;
  }
  if (!read_row(*snapshot_, key, &buffer, &client_).is_present()) {
    return std::nullopt;
  }
  if (buffer.size() > max_byte_count) {
    throw_exceeded();
  }
  return buffer;
}

bool DirectWorkspace::begin_scan(KeyRange range, ReadMode mode) {
  if (std::ranges::any_of(
          std::span(writes_).first(get_visible_count(mode.visibility)), [&](const Mutation& write) {
            return write.kind != MutationKind::log_record && range.contains(write.key);
          })) {
    throw_exceeded();
  }
  return is_certified(mode.intent);
}

void DirectWorkspace::record_read(const CertifiedRead& read) {
  const auto is_equal = [&](const CertifiedRead& other) {
    return are_keys_equal(other.key, read.key) && other == read;
  };
  if (!is_writing_ || std::ranges::any_of(reads_, is_equal) ||
      (read.kind == ReadKind::range && read.key >= read.range_end)) {
    return;
  }
  if (reads_.size() == max_read_count || !has_room_for(read.key.size() + read.range_end.size()) ||
      std::max(read.key.size(), read.range_end.size()) > max_key_size) {
    is_exceeded_ = true;
    return;
  }
  reads_.push_back({read.kind, copy_bytes(read.key), copy_bytes(read.range_end)});
}

void DirectWorkspace::add_write(Mutation mutation) {
  if (!is_writing_ || writes_.size() == max_write_count ||
      !has_room_for(mutation.key.size() + mutation.value.size()) ||
      (mutation.kind != MutationKind::log_record &&
       !(is_valid_key(mutation.key) && is_row_key(mutation.key)))) {
    throw_exceeded();
  }
  adds_rows_ |= mutation.kind == MutationKind::put;
  mutation.key = copy_bytes(mutation.key);
  mutation.value = copy_bytes(mutation.value);
  writes_.push_back(mutation);
}

void DirectWorkspace::append_log_record(LogRecordKind kind, std::string_view payload) {
  add_write({MutationKind::log_record, encode(LogRecordKey{kind, 2 * statement_count_}), payload});
}

// These are the keys for which CommitProtocol would choose a replay.
bool DirectWorkspace::has_contended_key() const {
  HotKeyTable& hot_keys = services_.hot_keys;
  const WallTime time = snapshot_->get_expiry_clock();
  const auto is_write_contended = [&](const Mutation& write) {
    return write.kind != MutationKind::log_record &&
           (hot_keys.is_hot(write.key, time) ||
            hot_keys.get_predictor().may_admit_replay(write.key, time));
  };
  const auto is_read_contended = [&](const CertifiedRead& read) {
    return read.kind == ReadKind::key && is_row_key(read.key) && find_write(read.key) == nullptr &&
           hot_keys.is_hot(read.key, time);
  };
  return std::ranges::any_of(writes_, is_write_contended) ||
         std::ranges::any_of(reads_, is_read_contended);
}

std::string DirectWorkspace::encode_reads() const {
  std::size_t size = 0;
  for (const CertifiedRead& read : reads_) {
    size += max_read_overhead + read.key.size() + read.range_end.size();
  }
  std::string read_set = begin_read_set({snapshot_->get_sequence_number(), earliest_expiry_});
  read_set.reserve(read_set.size() + size);
  for (const CertifiedRead& read : reads_) {
    // Every written key is certified.
    if (read.kind == ReadKind::range || find_write(read.key) == nullptr) {
      append_read(read_set, read);
    }
  }
  return read_set;
}

std::string DirectWorkspace::encode_mutations() const {
  // The last write of each key, in ascending order.
  absl::InlinedVector<const Mutation*, max_write_count> sorted;
  std::size_t size = 0;
  for (const Mutation& write : writes_) {
    size += max_mutation_overhead + write.key.size() + write.value.size();
    if (write.kind != MutationKind::log_record && find_write(write.key) == &write) {
      sorted.push_back(&write);
      for (auto last = sorted.end() - 1;
           last != sorted.begin() && is_key_less(write.key, last[-1]->key); --last) {
        std::iter_swap(last, last - 1);
      }
    }
  }
  std::string mutations;
  mutations.reserve(size);
  for (const Mutation* write : sorted) {
    append_mutation(mutations, *write);
  }
  for (const Mutation& write : writes_) {
    if (write.kind == MutationKind::log_record) {
      append_mutation(mutations, write);
    }
  }
  return mutations;
}

bool DirectWorkspace::try_finish(DetachedCommit& commit, MonotonicTime current_time) {
  if (is_exceeded_) {
    return false;
  }
  if (writes_.empty() && !requires_certification_) {
    return true;
  }
  if (has_contended_key()) {
    return false;
  }
  WriteSet write_set = make_write_set();
  // The general path counts an upper bound of the size.
  const std::size_t size = write_set.mutations.capacity();
  if (services_.admission->is_bulk_size(size)) {
    return false;
  }
  if (adds_rows_) {
    services_.admission->require_disk_space(size, /*adds_rows=*/true);
  }
  commit.assign_write_set(services_, std::move(write_set), *snapshot_, current_time);
  return true;
}

}  // namespace quorate
