#include "sql/session/outcomes/outcome_records.h"

#include "sql/types/binary_fields.h"
#include "sql/types/sql_error.h"
#include "transaction/outcome_keys.h"

namespace quorate::sql {
namespace {

constexpr std::uint64_t block_id_count = 65'536;
// A node assigns the identifiers of a block for this long.
constexpr Duration block_lifetime = std::chrono::minutes(10);

enum class KeyKind : char { abort = 'a', block = 'b', commit = 'c', counter = 'n' };

std::string make_key(KeyKind kind, std::uint64_t id) {
  std::string key(outcome_key_prefix);
  key.push_back(static_cast<char>(kind));
  write_integer<std::uint64_t>(key, id);
  return key;
}

// The two kinds have different keys, because a refresh at READ COMMITTED validates no read of a key
// that the transaction has written.
void write_record(Transaction& transaction, const TransactionId& id, KeyKind kind) {
  transaction.certify_key(
      make_key(kind == KeyKind::commit ? KeyKind::abort : KeyKind::commit, id.value));
  transaction.put(make_key(kind, id.value), {}, id.expiry);
  transaction.certify_deadline(id.expiry);
}

// For a commit whose outcome does not matter to the client, which would take 08007 for its own.
bool try_commit_internally(Transaction& transaction) {
  try {
    transaction.commit();
    return true;
  } catch (const ConflictError&) {
    throw_if_interrupted(transaction.get_client());
  } catch (const CommitOutcomeUnknownError&) {
    throw_if_interrupted(transaction.get_client());
  }
  return false;
}

}  // namespace

TransactionIdBlock reserve_id_block(TransactionManager& manager, TransactionClient& client,
                                    std::int32_t node_index, std::uint64_t history_id) {
  const std::string counter_key = make_key(KeyKind::counter, 0);
  while (true) {
    Transaction transaction = manager.begin({.starts_with_write = true, .client = &client});
    // The time in microseconds exceeds the identifiers that a restore has made the counter forget.
    auto first_id =
        static_cast<std::uint64_t>(transaction.estimate_earliest_time().time_since_epoch().count());
    if (std::string value; transaction.get(counter_key, value)) {
      first_id = std::max(first_id, decode<std::uint64_t>(value));
    }
    const TransactionIdBlock block{
        first_id, first_id + block_id_count, node_index, history_id,
        transaction.estimate_lifetime_start() + block_lifetime + outcome_retention};
    transaction.put(counter_key, encode(block.end_id));
    transaction.put(make_key(KeyKind::block, block.end_id - 1), encode(block), block.expiry);
    if (try_commit_internally(transaction)) {
      return block;
    }
  }
}

std::optional<TransactionIdBlock> find_id_block(Transaction& transaction, std::uint64_t id) {
  Cursor cursor =
      transaction.scan({make_key(KeyKind::block, id), make_key(KeyKind::block, UINT64_MAX)},
                       ScanDirection::forward, {ReadIntent::uncertified});
  if (!cursor.next()) {
    return std::nullopt;
  }
  const auto block = decode<TransactionIdBlock>(cursor.get_value());
  return block.first_id <= id ? std::optional(block) : std::nullopt;
}

std::optional<TransactionOutcome> read_outcome(Transaction& transaction, std::uint64_t id) {
  if (transaction.contains(make_key(KeyKind::commit, id), {ReadIntent::uncertified})) {
    return TransactionOutcome::committed;
  }
  if (transaction.contains(make_key(KeyKind::abort, id), {ReadIntent::uncertified})) {
    return TransactionOutcome::aborted;
  }
  return std::nullopt;
}

void write_commit_record(Transaction& transaction, const TransactionId& id) {
  const bool has_expired = transaction.get_expiry_clock() >= id.expiry;
  if (has_expired || read_outcome(transaction, id.value) == TransactionOutcome::aborted) {
    throw SqlError(SqlState::serialization_failure,
                   fmt::format("transaction {} can no longer commit", id.value))
        .with_detail(has_expired ? "Its identifier was assigned over 24 hours ago."
                                 : "pg_xact_status() reported it as aborted while the cluster had "
                                   "excluded this node.")
        .with_hint("Nothing was written. Retry the transaction.");
  }
  write_record(transaction, id, KeyKind::commit);
}

void commit_record_separately(TransactionManager& manager, TransactionClient& client,
                              const TransactionId& id) {
  while (true) {
    Transaction transaction = manager.begin({.starts_with_write = true, .client = &client});
    write_commit_record(transaction, id);
    try {
      transaction.commit();
      return;
    } catch (const ConflictError&) {
      throw_if_interrupted(&client);
    }
  }
}

bool try_commit_abort_record(Transaction& transaction, const TransactionId& id) {
  write_record(transaction, id, KeyKind::abort);
  return try_commit_internally(transaction);
}

}  // namespace quorate::sql
