#include "transaction/reading/workspace_reader.h"

#include <algorithm>
#include <utility>

#include "storage/overlay_iterator.h"
#include "transaction/reading/range_scan.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// Every point read tests each of them.
constexpr std::size_t max_empty_range_count = 8;

}  // namespace

WorkspaceReader::~WorkspaceReader() {
  for (RangeScan* scan : scans_) {
    scan->detach_reader();
  }
}

ReadSet* WorkspaceReader::select_read_set(ReadIntent intent) {
  if (intent == ReadIntent::uncertified) {
    return nullptr;
  }
  const bool may_skip =
      intent == ReadIntent::search ||
      (intent == ReadIntent::plain && !is_command_writing_ && !certifies_queries_);
  if (may_skip && !is_serializable()) {
    has_command_queried_ = true;
    return &workspace_.query_reads;
  }
  return &workspace_.reads;
}

WritePosition WorkspaceReader::get_visible_position(Visibility visibility) const {
  return visibility == Visibility::latest ? workspace_.writes.get_position() : statement_start_;
}

RowVersion WorkspaceReader::read_visible_row(std::string_view key, std::string* value,
                                             ReadMode mode) {
  const Snapshot& snapshot = *workspace_.snapshot;
  if (const auto* write =
          workspace_.writes.find_write(key, get_visible_position(mode.visibility))) {
    trace_own_write(write->mutation, mode.intent);
    const StoredRow row = make_uncommitted_row(*write);
    if (value != nullptr) {
      value->assign(row.value);
    }
    return row.version.is_live_at(snapshot.get_expiry_time()) ? row.version : RowVersion{};
  }
  const bool is_absent = std::ranges::any_of(empty_ranges_, [&](const KeyInterval& range) {
    return KeyRange{range.begin, range.end}.contains(key);
  });
  const RowVersion version = is_absent ? RowVersion{} : read_row(snapshot, key, value);
  ReadSet* read_set = select_read_set(mode.intent);
  if (read_set != nullptr) {
    const bool is_reference = mode.intent == ReadIntent::existence && version.is_present();
    read_set->add_read({.kind = is_reference ? ReadKind::existence : ReadKind::key, .key = key});
  }
  return observe_deadline(key, version, read_set);
}

// A reference to a row that the snapshot has too does not depend on the command that updated it.
void WorkspaceReader::trace_own_write(const Mutation& mutation, ReadIntent intent) {
  if (!workspace_.trace.is_enabled()) {
    return;
  }
  const bool is_reference = intent == ReadIntent::existence && mutation.kind == MutationKind::put &&
                            read_row(*workspace_.snapshot, mutation.key, nullptr).is_present();
  workspace_.trace.record_access(
      CommandTrace::AccessKind::uncertified_read,
      {is_reference ? ReadKind::existence : ReadKind::key, mutation.key});
}

RowVersion WorkspaceReader::observe_deadline(std::string_view key, RowVersion version,
                                             ReadSet* read_set) const {
  const Snapshot& snapshot = *workspace_.snapshot;
  const auto certify_deadline = [&] {
    if (read_set == nullptr || version.expiry == no_expiry) {
      return;
    }
    if (snapshot.get_expiry_pause_time() == no_expiry) {
      read_set->add_expiry(version.expiry);
    } else {
      read_set->add_read({.key = expiry_pause_key});
    }
  };
  certify_deadline();
  // Transaction::change_ttl() has converted the transaction's own rows.
  if (!version.is_present() || version.sequence_number == uncommitted_version) {
    return version;
  }
  for (const UncommittedTtlChange& uncommitted : ttl_changes_) {
    if (key.starts_with(uncommitted.prefix)) {
      version.expiry = uncommitted.change.convert_deadline(version.expiry);
      if (!version.is_live_at(snapshot.get_expiry_time())) {
        return {};
      }
      certify_deadline();
    }
  }
  return version;
}

Cursor WorkspaceReader::scan_range(KeyRange range, ScanDirection direction, ReadMode mode) {
  const Snapshot& snapshot = *workspace_.snapshot;
  std::unique_ptr<RowIterator> rows = snapshot.scan_range(range, direction);
  if (auto written_rows =
          workspace_.writes.scan_range(range, direction, get_visible_position(mode.visibility))) {
    rows = make_overlay_iterator(std::move(written_rows), std::move(rows), direction,
                                 snapshot.get_expiry_time());
  }
  return Cursor(std::make_unique<RangeScan>(*this, std::move(rows), range, direction,
                                            select_read_set(mode.intent)));
}

void WorkspaceReader::find_empty_range(KeyRange range, std::string_view start_key) {
  const auto find_first_key = [&] {
    const auto rows = workspace_.snapshot->scan_range(range, ScanDirection::forward);
    const StoredRow* row = read_next_row(*rows);
    return std::string(row != nullptr ? row->key : range.end);
  };
  std::string end_key = find_first_key();
  if (end_key != range.end) {
    if (start_key.empty()) {
      return;
    }
    range.begin = start_key;
    end_key = find_first_key();
  }
  if (empty_ranges_.size() == max_empty_range_count) {
    empty_ranges_.erase(empty_ranges_.begin());
  }
  empty_ranges_.push_back({std::string(range.begin), std::move(end_key)});
}

void WorkspaceReader::record_cursor_ranges() {
  for (const RangeScan* scan : scans_) {
    scan->record_passed_range();
  }
}

bool WorkspaceReader::has_used_range(KeyRange range) const {
  const KeyIntervalSet keys({{std::string(range.begin), std::string(range.end)}});
  bool is_used = !scans_.empty() || workspace_.writes.get_index().contains_key_in(range);
  for (const ReadSet* reads : {&workspace_.reads, &workspace_.query_reads}) {
    reads->visit_recorded_reads(
        [&](const CertifiedRead& read) { is_used |= keys.intersects(read); });
  }
  return is_used;
}

void WorkspaceReader::mark_command_writing() {
  is_command_writing_ = true;
  // A query has called a function that writes. Its reads are not kept apart from earlier ones.
  if (std::exchange(has_command_queried_, false)) [[unlikely]] {
    workspace_.reads.add_all(workspace_.query_reads);
    for (RangeScan* scan : scans_) {
      scan->replace_read_set(workspace_.reads);
    }
  }
}

WritePosition WorkspaceReader::begin_statement() {
  workspace_.reads.begin_statement();
  workspace_.query_reads.begin_statement();
  return statement_start_ = workspace_.writes.get_position();
}

void WorkspaceReader::add_ttl_change(std::string_view prefix, const TtlChange& change) {
  ttl_changes_.push_back({std::string(prefix), change, workspace_.writes.get_position()});
}

void WorkspaceReader::roll_back_to(WritePosition savepoint) {
  std::erase_if(ttl_changes_, [&](const UncommittedTtlChange& change) {
    return change.position.write_count > savepoint.write_count;
  });
}

bool WorkspaceReader::try_detach_snapshot() {
  if (!std::ranges::all_of(scans_, &RangeScan::is_exhausted)) {
    return false;
  }
  for (RangeScan* scan : scans_) {
    scan->release_rows();
  }
  empty_ranges_.clear();
  return true;
}

}  // namespace quorate
