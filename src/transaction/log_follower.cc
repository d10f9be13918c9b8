#include "transaction/log_follower.h"

#include <algorithm>

#include "transaction/snapshot_reads.h"
#include "transaction/transaction_manager.h"

namespace quorate {
namespace {

// A read also fails if the end of the log is truncated meanwhile.
constexpr int max_read_attempt_count = 3;
// The tag, the key and the size of the value of an encoded log record.
constexpr std::size_t max_record_header_size = 16;

auto find_commit(const std::vector<OrderedCommit>& commits, SequenceNumber entry) {
  return std::ranges::lower_bound(commits, entry, {}, &OrderedCommit::sequence_number);
}

bool starts_with_whole_record(std::string_view bytes) {
  if (bytes.size() < max_record_header_size) {
    return false;
  }
  Decoder decoder(bytes.substr(1));
  decoder.read_nested();
  const std::uint64_t value_size = decoder.read_varint();
  return value_size <= decoder.get_remaining().size();
}

}  // namespace

OrderedTail LogFollower::read_tail(SequenceNumber after, SequenceNumber through) const {
  std::optional<OrderedTail> tail;
  for (int attempt_count = 0; attempt_count < max_read_attempt_count; ++attempt_count) {
    run_on_reader_thread([&] { tail = manager_.read_applied_commits(after, through); });
    if (tail && tail->last_sequence_number > after) {
      return *std::move(tail);
    }
  }
  tail = read_missing_tail_ ? read_missing_tail_(after, through) : std::nullopt;
  return tail ? *std::move(tail) : throw MissingLogError(after + 1);
}

const OrderedCommit* LogFollower::find_next_commit(SequenceNumber through) {
  if (position_ >= tail_.last_sequence_number) {
    if (position_ >= through) {
      return nullptr;
    }
    tail_ = read_tail(position_, through);
    for (const OrderedCommit& entry : tail_.staged_entries) {
      tail_.commits.insert(find_commit(tail_.commits, entry.sequence_number), entry);
    }
    next_index_ = find_commit(tail_.commits, position_ + 1) - tail_.commits.begin();
  }
  while (next_index_ < tail_.commits.size()) {
    const OrderedCommit& commit = tail_.commits[next_index_++];
    payloads_.clear();
    staged_ =
        commit.mutations.empty()
            ? &tail_.staged_commits[find_commit(tail_.staged_entries, commit.sequence_number) -
                                    tail_.staged_entries.begin()]
            : nullptr;
    visit_log_records(commit.mutations.get_view(), [&](const Mutation& record) {
      if (decode<LogRecordKey>(record.key).kind == kind_) {
        payloads_.push_back(record.value);
      }
    });
    if (staged_ != nullptr ? (staged_->log_record_kinds & get_kind_bit(kind_)) != 0
                           : !payloads_.empty()) {
      position_ = commit.sequence_number;
      return &commit;
    }
  }
  position_ = tail_.last_sequence_number;
  tail_ = {};
  return nullptr;
}

void LogFollower::visit_records(RecordVisitor visit) const {
  if (staged_ != nullptr) {
    visit_staged_records(visit);
  }
  for (const std::string_view payload : payloads_) {
    visit(payload, position_);
  }
}

void LogFollower::visit_staged_records(RecordVisitor visit) const {
  OrderedTail tail;
  std::string buffer;
  const StagedAmendments& amendments = staged_->amendments;
  std::size_t record_count = 0;
  const auto visit_record = [&](const Mutation& record, SequenceNumber entry) {
    if (!is_bit_set(amendments.withdrawn_log_records, record_count++) &&
        decode<LogRecordKey>(record.key).kind == kind_) {
      visit(record.value, entry);
    }
  };
  for (const SequenceNumber& entry : staged_->log_record_entries) {
    auto commit = find_commit(tail.commits, entry);
    if (commit == tail.commits.end() || commit->sequence_number != entry) {
      tail = read_tail(entry - 1, position_);
      commit = find_commit(tail.commits, entry);
      if (commit == tail.commits.end() || commit->sequence_number != entry) {
        throw MissingLogError(entry);
      }
    }
    visit_log_records(commit->mutations.get_view(),
                      [&](const Mutation& fragment) { buffer += fragment.value; });
    const bool is_last = &entry == &staged_->log_record_entries.back();
    Decoder decoder{std::string_view(buffer)};
    while (is_last ? !decoder.is_at_end() : starts_with_whole_record(decoder.get_remaining())) {
      visit_record(read_mutation(decoder), entry);
    }
    buffer.erase(0, buffer.size() - decoder.get_remaining().size());
  }
  visit_log_records(amendments.inline_log_records,
                    [&](const Mutation& record) { visit_record(record, position_); });
}

}  // namespace quorate
