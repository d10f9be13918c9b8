#include "transaction/commit/batch_replay.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "transaction/workspace/log_record.h"

namespace quorate {
namespace {

using Access = CommandTrace::Access;

// Calls `visit` with each element that `read_element` decodes, its bytes and its group.
void visit_elements(Decoder decoder, const std::vector<BatchRowId>& groups,
                    const auto& read_element, const auto& visit) {
  for (const BatchRowId group : groups) {
    const std::string_view remaining = decoder.get_remaining();
    const auto element = read_element(decoder);
    visit(element, remaining.substr(0, remaining.size() - decoder.get_remaining().size()), group);
  }
  if (!decoder.is_at_end()) {
    throw DecodeError(fmt::format("a batch has only {} groups for its elements", groups.size()));
  }
}

}  // namespace

OriginBatch::OriginBatch(const Workspace& workspace, EncodedBatch encoded)
    : workspace_(workspace),
      encoded_(std::move(encoded)),
      groups_(workspace.trace.group_batch_rows(encoded_.row_inputs.size())) {}

std::string OriginBatch::encode_request(ReplayRequest request, bool replays_odd_groups) const {
  const CommandTrace& trace = workspace_.trace;
  const WriteBuffer& writes = workspace_.writes;
  BatchRows rows{.row_groups = {groups_.begin() + 1, groups_.end()},
                 .row_inputs = {encoded_.row_inputs.begin(), encoded_.row_inputs.end()},
                 .replays_odd_groups = replays_odd_groups};

  std::string reads;
  workspace_.reads.append_untraced_reads(reads);
  workspace_.query_reads.append_untraced_reads(reads);
  for (Decoder decoder{std::string_view(reads)}; !decoder.is_at_end(); decode_read(decoder)) {
    rows.read_groups.push_back(no_batch_row);
  }
  using GroupKey = std::pair<std::string_view, BatchRowId>;
  std::vector<GroupKey> written_keys;
  std::pair<CertifiedRead, BatchRowId> previous;
  trace.find_access([&](const Access& access) {
    const std::pair current(access.keys, groups_[trace.get_row_of(access)]);
    if (access.kind == CommandTrace::AccessKind::write) {
      written_keys.emplace_back(access.keys.key, current.second);
    }
    // A write usually follows the read of its key.
    if (std::exchange(previous, current) != current) {
      append_read(reads, access.keys);
      rows.read_groups.push_back(current.second);
    }
    return false;
  });
  request.retained.read_set =
      begin_retained_read_set(workspace_, workspace_.snapshot->get_sequence_number()) + reads;

  std::ranges::sort(written_keys, is_key_less, &GroupKey::first);
  written_keys.erase(std::ranges::unique(written_keys).begin(), written_keys.end());
  QUORATE_ASSERT(
      std::ranges::adjacent_find(written_keys, {}, &GroupKey::first) == written_keys.end(),
      "two groups of a batch write one key");
  std::string& mutations = request.retained.mutations;
  mutations.reserve(writes.get_encoded_size());
  for (const auto& [key, group] : written_keys) {
    if (const BufferedWrite* write = writes.find(key, writes.get_position())) {
      Mutation mutation = write->mutation;
      mutation.value = writes.read_value(*write);
      append_mutation(mutations, mutation);
      rows.mutation_groups.push_back(group);
    }
  }
  // The records of the replayed rows have order 2.
  const std::uint32_t batch_order = 2 * trace.find_batch();
  for (WriteBuffer::LogRecordReader records(writes);
       const BufferedWrite* write = records.read_next();) {
    auto key = decode<LogRecordKey>(write->mutation.key);
    rows.mutation_groups.push_back(key.order == batch_order
                                       ? groups_[trace.find_log_record_row({write->position})]
                                       : no_batch_row);
    key.order = key.order <= batch_order ? 1 : 3;
    append_mutation(mutations, {MutationKind::log_record, encode(key), write->mutation.value});
  }

  const std::string encoded_rows = encode(rows);
  request.commands = encoded_.command;
  request.batch_rows = encoded_rows;
  return encode(request);
}

ReceivedBatch::ReceivedBatch(const ReplayRequest& request)
    : request_(request), rows_(decode<BatchRows>(request.batch_rows)) {
  const std::size_t row_count = rows_.row_inputs.size();
  for (const auto* groups : {&rows_.read_groups, &rows_.mutation_groups, &rows_.row_groups}) {
    if (rows_.row_groups.size() != row_count ||
        std::ranges::any_of(*groups, [&](BatchRowId group) { return group > row_count; })) {
      throw DecodeError(fmt::format("a batch of {} rows has invalid groups", row_count));
    }
  }
}

LockRequest ReceivedBatch::make_turn_request() const {
  LockRequest turn{.kind = LockKind::write, .mode = LockMode::share_row_exclusive};
  visit_elements(Decoder(std::string_view(request_.retained.mutations)), rows_.mutation_groups,
                 read_mutation, [&](const Mutation& mutation, std::string_view, BatchRowId group) {
                   if (group == no_batch_row || mutation.kind == MutationKind::log_record) {
                     return;
                   }
                   turn.intervals.push_back(KeyInterval::from_read({.key = mutation.key}));
                   turn.interval_modes.push_back(mutation.kind == MutationKind::put
                                                     ? LockMode::share_row_exclusive
                                                     : LockMode::exclusive);
                   turn.mode = std::max(turn.mode, turn.interval_modes.back());
                 });
  return turn;
}

std::optional<ReplayRequest> ReceivedBatch::select_rows(
    std::span<const std::uint32_t> stale_indexes) {
  std::vector<bool> is_selected(rows_.row_groups.size() + 1);
  for (std::size_t group = 1; rows_.replays_odd_groups && group < is_selected.size(); group += 2) {
    is_selected[group] = true;
  }
  for (const std::uint32_t index : stale_indexes) {
    is_selected[rows_.read_groups.at(index)] = true;
  }
  if (is_selected[no_batch_row]) {
    return std::nullopt;
  }
  commands_ = request_.commands;
  selected_row_count_ = 0;
  for (std::size_t index = 0; index < rows_.row_groups.size(); ++index) {
    if (is_selected[rows_.row_groups[index]]) {
      commands_.append(rows_.row_inputs[index]);
      ++selected_row_count_;
    }
  }
  ReplayRequest selection{.format_version = request_.format_version,
                          .commands = commands_,
                          .has_been_read_committed = request_.has_been_read_committed};
  const auto retain_in = [&](std::string& output) {
    return [&](const auto&, std::string_view bytes, BatchRowId group) {
      if (!is_selected[group]) {
        output.append(bytes);
      }
    };
  };
  WriteSet& retained = selection.retained;
  Decoder reads{std::string_view(request_.retained.read_set)};
  retained.read_set = begin_read_set(decode_read_set_header(reads));
  visit_elements(reads, rows_.read_groups, decode_read, retain_in(retained.read_set));
  retained.mutations.reserve(request_.retained.mutations.size());
  visit_elements(Decoder(std::string_view(request_.retained.mutations)), rows_.mutation_groups,
                 read_mutation, retain_in(retained.mutations));
  return selection;
}

}  // namespace quorate
