#include "transaction/commit/replay_request.h"

#include <algorithm>
#include <utility>

#include <absl/container/inlined_vector.h>

#include "locking/lock_messages.h"
#include "transaction/workspace/log_record.h"

namespace quorate {
namespace {

// Ascending by key.
using MutationList = absl::InlinedVector<Mutation, 8>;

MutationList decode_mutations(std::string_view mutations) {
  MutationList list;
  for (const Mutation& mutation : MutationReader(mutations)) {
    list.push_back(mutation);
  }
  return list;
}

// Appends the log records of both encodings, in the order of their commands.
void merge_log_records(std::string& mutations, std::string_view replayed,
                       std::string_view retained) {
  const auto list_records = [](std::string_view source) {
    MutationList list;
    visit_log_records(source, [&](const Mutation& record) { list.push_back(record); });
    return list;
  };
  const auto get_order = [](const Mutation& record) {
    return decode<LogRecordKey>(record.key).order;
  };
  MutationList records;
  std::ranges::merge(list_records(replayed), list_records(retained), std::back_inserter(records),
                     {}, get_order, get_order);
  for (const Mutation& record : records) {
    append_mutation(mutations, record);
  }
}

// A replay numbers only its own commands, so each record gets its position among those.
void append_retained_records(std::string& mutations, const WriteBuffer& writes,
                             const CommandList& replayed_commands) {
  for (WriteBuffer::LogRecordReader records(writes);
       const BufferedWrite* write = records.read_next();) {
    auto key = decode<LogRecordKey>(write->mutation.key);
    if (!std::ranges::binary_search(replayed_commands, key.get_command())) {
      const auto earlier_count =
          std::ranges::upper_bound(replayed_commands, key.get_last_command()) -
          replayed_commands.begin();
      key.order = 2 * static_cast<std::uint32_t>(earlier_count) + 1;
      append_mutation(mutations, {MutationKind::log_record, encode(key), write->mutation.value});
    }
  }
}

bool has_conflict(std::string_view read_set, const MutationList& mutations) {
  if (read_set.empty() || mutations.empty()) {
    return false;
  }
  Decoder reads(read_set);
  for (decode_read_set_header(reads); !reads.is_at_end();) {
    const CertifiedRead read = decode_read(reads);
    const Mutation* next =
        std::ranges::lower_bound(mutations, read.key, is_key_less, &Mutation::key);
    if (next != mutations.end() && read.conflicts_with(*next)) {
      return true;
    }
  }
  return false;
}

std::optional<LockMode> find_write_mode(std::string_view mutations, std::string_view key) {
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (mutation.key == key && mutation.kind <= MutationKind::remove) {
      return get_write_lock_mode(mutation.kind);
    }
  }
  return std::nullopt;
}

}  // namespace

bool ReplayRequest::may_be_parked() const {
  std::string_view encoded_claim = lock_claim;
  const LockClaim claim = detach_lock_claim(encoded_claim);
  // Others may be waiting for its locks. A cover has another mode than the mutations imply.
  return claim.required_numbers.empty() && claim.released_numbers.empty() && !claim.staged_keys;
}

ReplayRequest ReplayRequest::from_bytes(std::string_view bytes) {
  ReplayRequest request;
  Decoder decoder(bytes);
  decoder(request);
  request.lock_claim = decoder.get_remaining();
  return request;
}

std::string begin_retained_read_set(const Workspace& workspace,
                                    SequenceNumber valid_sequence_number) {
  return begin_read_set(
      {valid_sequence_number, std::min(workspace.reads.get_earliest_expiry(),
                                       workspace.query_reads.get_earliest_expiry())});
}

WriteSet make_retained_write_set(const Workspace& workspace, const CommandList& replayed_commands,
                                 SequenceNumber valid_sequence_number) {
  const auto is_retained = [&](CommandId command) {
    return !std::ranges::binary_search(replayed_commands, command);
  };
  WriteSet retained{.read_set = begin_retained_read_set(workspace, valid_sequence_number) +
                                workspace.encode_dependencies(is_retained)};
  absl::InlinedVector<std::string_view, 8> keys;
  workspace.trace.find_access([&](const CommandTrace::Access& access) {
    if (access.kind == CommandTrace::AccessKind::write && is_retained(access.command)) {
      keys.push_back(access.keys.key);
    }
    return false;
  });
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  for (const std::string_view key : keys) {
    if (const BufferedWrite* write = workspace.writes.find(key, workspace.writes.get_position())) {
      retained.mutations.reserve(workspace.writes.get_encoded_size());
      Mutation mutation = write->mutation;
      mutation.value = workspace.writes.read_value(*write);
      append_mutation(retained.mutations, mutation);
    }
  }
  if (workspace.writes.has_log_records()) {
    append_retained_records(retained.mutations, workspace.writes, replayed_commands);
  }
  return retained;
}

std::optional<WriteSet> combine_write_sets(WriteSet replayed, const WriteSet& retained) {
  const MutationList replayed_mutations = decode_mutations(replayed.mutations);
  const MutationList retained_mutations = decode_mutations(retained.mutations);
  // The retained read-set lists the retained writes too.
  if (has_conflict(retained.read_set, replayed_mutations) ||
      has_conflict(replayed.read_set, retained_mutations)) {
    return std::nullopt;
  }
  if (!retained.mutations.empty()) {
    MutationList merged(replayed_mutations.size() + retained_mutations.size());
    std::ranges::merge(replayed_mutations, retained_mutations, merged.begin(), is_key_less,
                       &Mutation::key, &Mutation::key);
    std::string mutations;
    mutations.reserve(replayed.mutations.size() + retained.mutations.size());
    for (const Mutation& mutation : merged) {
      append_mutation(mutations, mutation);
    }
    if (mutations.size() < replayed.mutations.size() + retained.mutations.size()) {
      merge_log_records(mutations, replayed.mutations, retained.mutations);
    }
    replayed.mutations = std::move(mutations);
  }
  return replayed;
}

bool try_finish_replay(OrderingService& service, SubmissionId id, const ReplayRequest& request,
                       WriteSet replayed, std::string_view result,
                       absl::FunctionRef<bool(std::string_view, LockMode)> try_park) {
  Decoder reads{std::string_view(replayed.read_set)};
  const SequenceNumber snapshot = decode_read_set_header(reads).snapshot_sequence_number;
  std::optional<WriteSet> combined = combine_write_sets(std::move(replayed), request.retained);
  if (combined && !request.retained.read_set.empty()) {
    // Only this read-set is held against the locks.
    Decoder retained_reads{std::string_view(request.retained.read_set)};
    for (decode_read_set_header(retained_reads); !retained_reads.is_at_end();) {
      if (const CertifiedRead read = decode_read(retained_reads);
          read.kind == ReadKind::existence) {
        append_read(combined->read_set, read);
      }
    }
  }
  if (combined) {
    combined->read_set.insert(0, request.lock_claim);
  }
  const std::optional<Verdict> verdict =
      combined ? service.try_order(id, *combined, result, request.retained.read_set) : std::nullopt;
  if (!verdict) {
    service.decline(id);
  } else if (verdict->kind != VerdictKind::commit) {
    if (verdict->winning_sequence_number > snapshot) {
      return false;
    }
    const std::optional<LockMode> mode =
        verdict->kind == VerdictKind::locked && request.may_be_parked()
            ? find_write_mode(combined->mutations, verdict->conflicting_key)
            : std::nullopt;
    if (!mode || !try_park(verdict->conflicting_key, *mode)) {
      service.reject_request(id, *verdict);
    }
  }
  return true;
}

}  // namespace quorate
