#include "sql/table/sequences.h"

#include <algorithm>
#include <array>

#include <absl/cleanup/cleanup.h>

#include "common/codec.h"
#include "common/random.h"
#include "runtime/fiber.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/definitions/stored_definition.h"
#include "sql/functions/registry.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// A block that is exhausted sooner than this is followed by a larger one, so a busy sequence waits
// for a commit rarely and a quiet one leaves no gaps.
constexpr Duration target_block_lifetime = std::chrono::seconds(10);
constexpr std::uint64_t block_growth_factor = 8;
constexpr std::uint64_t max_block_size = std::uint64_t{1} << 20U;
// A block takes at most this fraction of the remaining values, which other nodes may need.
constexpr std::uint64_t remaining_range_divisor = 64;
// Bounds the memory for the blocks of counters that were restarted or rolled back.
constexpr std::size_t max_counter_count_per_oid = 64;
constexpr Duration reservation_poll_interval = std::chrono::microseconds(500);

// The latest setval. It is in effect until a reservation stores the counter again.
struct SequenceReset {
  std::uint64_t count = 0;
  SequencePosition position;

  void serialize(auto& archive) { archive(count, position); }
};

SequenceReset read_reset(Transaction& transaction, const SequenceOptions& sequence,
                         ReadIntent intent = ReadIntent::certified) {
  std::string value;
  // Not the snapshot of a cursor: the read is validated from that of the transaction.
  return transaction.get(make_sequence_reset_key(sequence), value, {intent, Visibility::latest})
             ? decode<SequenceReset>(value)
             : SequenceReset{.position = {sequence.initial_value}};
}

SequencePosition read_position(Transaction& transaction, const SequenceOptions& sequence,
                               ReadIntent intent = ReadIntent::certified) {
  std::string value;
  return transaction.get(make_sequence_counter_key(sequence), value, {intent, Visibility::latest})
             ? SequencePosition{decode<std::int64_t>(value), true}
             : read_reset(transaction, sequence, intent).position;
}

std::int64_t compute_next_value(const Relation& sequence, SequencePosition position) {
  const SequenceOptions& options = *sequence.sequence;
  const __int128 next_value =
      static_cast<__int128>(position.value) + (position.is_used ? options.increment : 0);
  if (next_value >= options.minimum && next_value <= options.maximum) {
    return static_cast<std::int64_t>(next_value);
  }
  const bool is_ascending = options.increment > 0;
  if (!options.is_cyclic) {
    throw_sql_error(SqlState::sequence_generator_limit_exceeded,
                    "nextval: reached {} value of sequence \"{}\" ({})",
                    is_ascending ? "maximum" : "minimum", sequence.name,
                    is_ascending ? options.maximum : options.minimum);
  }
  return is_ascending ? options.minimum : options.maximum;
}

void check_interrupts_now(StatementContext& context) {
  if (context.evaluation->check_interrupts) {
    context.evaluation->check_interrupts();
  }
}

// Commits `update` apart from the caller's transaction, which a rollback therefore does not undo.
// Throws ConflictError if `sequence` has changed since the caller's snapshot: a restart removes the
// counter that the old definition names, which would then count from its start again.
SequenceNumber commit_separately(TransactionManager& transaction_manager, const Relation& sequence,
                                 StatementContext& context,
                                 absl::FunctionRef<void(Transaction&)> update) {
  const std::string descriptor_key = make_descriptor_key(sequence.oid);
  // A change that was rolled back to a savepoint may have read the counter.
  context.transaction->uncertify_key(make_sequence_counter_key(*sequence.sequence));
  const SequenceNumber expected_version =
      context.transaction->read_commit_sequence_number(descriptor_key);
  while (true) {
    Transaction transaction =
        transaction_manager.begin({.client = context.transaction->get_client()});
    transaction.require_certification();
    if (const SequenceNumber version = transaction.read_commit_sequence_number(descriptor_key);
        version != expected_version) {
      throw ConflictError(descriptor_key, version,
                          context.transaction->get_snapshot_sequence_number());
    }
    update(transaction);
    try {
      return transaction.commit();
    } catch (const ConflictError&) {
      check_interrupts_now(context);
    } catch (const CommitOutcomeUnknownError&) {
      // The caller's transaction has not committed, and sequences are outside transactions.
      check_interrupts_now(context);
      throw NotPrimaryError();
    }
  }
}

void require_local_execution(const StatementContext& context) {
  if (context.transaction->is_replay()) {
    throw std::runtime_error("a forwarded request cannot wait for the commit of a sequence");
  }
}

// A restart or drop discards the keys of the old definition, which the caller's snapshot still has.
SequencePosition read_position_or_discarded(Transaction& latest, const SequenceOptions& sequence,
                                            StatementContext& context) {
  const bool is_stored = latest.contains(make_sequence_counter_key(sequence)) ||
                         latest.contains(make_sequence_reset_key(sequence));
  return is_stored ? read_position(latest, sequence)
                   : read_position(*context.transaction, sequence, ReadIntent::uncertified);
}

// The position is not certified, so a statement could otherwise store that of a lagging node.
SequencePosition read_latest_position(const SequenceOptions& sequence, StatementContext& context) {
  require_local_execution(context);
  try {
    Transaction transaction =
        SchemaSession::from_context(context).get_service().get_transaction_manager().begin(
            {.is_linearizable = true, .client = context.transaction->get_client()});
    return read_position_or_discarded(transaction, sequence, context);
  } catch (const NotSyncedError&) {
    // A stale read, outside the primary component.
    return read_sequence_position(sequence, context);
  }
}

// Any later reservation or setval of another transaction makes the caller's commit fail.
SequencePosition certify_latest_position(const SequenceOptions& sequence,
                                         StatementContext& context) {
  Transaction latest =
      SchemaSession::from_context(context).get_service().get_transaction_manager().begin(
          {.starts_with_write = true});
  const std::string counter_key = make_sequence_counter_key(sequence);
  if (const SequenceNumber reservation = latest.read_commit_sequence_number(counter_key)) {
    context.transaction->ignore_own_commit(reservation);
  } else {
    context.transaction->ignore_own_removal(counter_key);
  }
  context.transaction->certify_key(counter_key);
  context.transaction->certify_key(make_sequence_reset_key(sequence));
  return read_position_or_discarded(latest, sequence, context);
}

const Relation& resolve_sequence(const StatementContext& context, std::int64_t oid,
                                 std::initializer_list<Privilege> sufficient_privileges) {
  const Catalog& catalog = *context.catalog;
  const Relation* sequence = catalog.find_relation(static_cast<Oid>(oid));
  if (sequence == nullptr) {
    throw_sql_error(SqlState::undefined_table, "could not open relation with OID {}", oid);
  }
  if (!sequence->sequence) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not a sequence", sequence->name);
  }
  reject_other_temporary_schema(Catalog(catalog, nullptr).get_schema(sequence->schema_oid).name,
                                context.search_path);
  if (std::ranges::any_of(sufficient_privileges, [&](Privilege privilege) {
        return has_privilege(catalog, context.role_oid, sequence->access, privilege);
      })) {
    return *sequence;
  }
  // Whoever may insert into a table may draw from its identity columns.
  const Relation* table = catalog.find_relation(sequence->sequence->owning_table_oid);
  if (!is_identity_sequence(catalog, *sequence) ||
      std::ranges::count(sufficient_privileges, Privilege::usage) == 0 ||
      !has_column_privileges(catalog, context.role_oid, *table, Privilege::insert, {})) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied for sequence {}",
                    sequence->name);
  }
  return *sequence;
}

void require_writable(const StatementContext& context, std::string_view function_name) {
  context.require_effect(Effect::sequence_assignment, function_name);
  if (context.is_read_only) {
    throw_sql_error(SqlState::read_only_sql_transaction,
                    "cannot execute {}() in a read-only transaction", function_name);
  }
  require_assumed_role(context);
}

std::int64_t draw_value(SchemaSession& session, const Relation& sequence,
                        std::uint64_t reset_count) {
  StatementContext& context = session.get_context();
  std::vector<SchemaSession::SequenceDraw>& draws = session.direct_draws;
  const bool is_direct = context.transaction->is_direct();
  if (const auto draw =
          std::ranges::find(draws, sequence.oid, &SchemaSession::SequenceDraw::sequence_oid);
      !is_direct && draw != draws.end()) {
    const SchemaSession::SequenceDraw earlier = *draw;
    draws.erase(draw);
    if (earlier.reset_count == reset_count &&
        earlier.catalog_version == context.catalog->get_version()) {
      return earlier.value;
    }
  }
  const std::int64_t value =
      session.get_service().get_sequence_allocator().allocate_value(sequence, reset_count, context);
  if (is_direct) {
    draws.push_back({context.catalog->get_version(), sequence.oid, reset_count, value});
  }
  return value;
}

Value get_next_value(const FunctionCall& call) {
  auto& session = call.context.get_service<SchemaSession>();
  StatementContext& context = session.get_context();
  const Relation& sequence =
      resolve_sequence(context, call.get_integer(0), {Privilege::usage, Privilege::update});
  require_writable(context, "nextval");
  // A value from before a concurrent restart or setval must not be committed after it, nor be
  // the result of a statement that follows it on a lagging node.
  auto reset_count = session.sequence_reset_counts.find(sequence.sequence->counter_id);
  if (reset_count == session.sequence_reset_counts.end()) {
    context.transaction->require_certification();
    reset_count = session.sequence_reset_counts
                      .emplace(sequence.sequence->counter_id,
                               read_reset(*context.transaction, *sequence.sequence).count)
                      .first;
  } else if (context.transaction->has_own_commits()) {
    // The count may come from this transaction's setval, which does not read the key.
    context.transaction->certify_key(make_sequence_reset_key(*sequence.sequence));
  }
  const std::int64_t value = draw_value(session, sequence, reset_count->second);
  call.context.variables.sequences.set_value(sequence.oid, value);
  call.context.variables.sequences.last_sequence_oid = sequence.oid;
  return Value::from_integer(value);
}

Value get_current_value(const FunctionCall& call) {
  auto& session = call.context.get_service<SchemaSession>();
  const Relation& sequence = resolve_sequence(session.get_context(), call.get_integer(0),
                                              {Privilege::usage, Privilege::select});
  const std::optional value = call.context.variables.sequences.find_value(sequence.oid);
  if (!value) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "currval of sequence \"{}\" is not yet defined in this session", sequence.name);
  }
  return Value::from_integer(*value);
}

Value get_last_value(const FunctionCall& call) {
  auto& session = call.context.get_service<SchemaSession>();
  const SequenceValues& sequences = call.context.variables.sequences;
  const std::optional value = sequences.find_value(sequences.last_sequence_oid);
  if (!value ||
      session.get_context().catalog->find_relation(sequences.last_sequence_oid) == nullptr) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "lastval is not yet defined in this session");
  }
  return Value::from_integer(*value);
}

Value set_value(const FunctionCall& call) {
  auto& session = call.context.get_service<SchemaSession>();
  StatementContext& context = session.get_context();
  const Relation& sequence = resolve_sequence(context, call.get_integer(0), {Privilege::update});
  require_writable(context, "setval");
  context.transaction->require_certification();
  const std::int64_t value = call.get_integer(1);
  const bool is_used = call.get_argument_count() < 3 || call.get_bool(2);
  if (value < sequence.sequence->minimum || value > sequence.sequence->maximum) {
    throw_sql_error(SqlState::numeric_value_out_of_range,
                    "setval: value {} is out of bounds for sequence \"{}\" ({}..{})", value,
                    sequence.name, sequence.sequence->minimum, sequence.sequence->maximum);
  }
  require_local_execution(context);
  const SequenceOptions& options = *sequence.sequence;
  if (call.context.record_effect) {
    call.context.record_effect(Effect::sequence_assignment);
  }
  context.transaction->record_untraced_read();
  SequenceReset reset;
  const SequenceNumber entry =
      commit_separately(session.get_service().get_transaction_manager(), sequence, context,
                        [&](Transaction& transaction) {
                          reset = {read_reset(transaction, options).count + 1, {value, is_used}};
                          transaction.put(make_sequence_reset_key(options), encode(reset));
                          transaction.remove(make_sequence_counter_key(options));
                        });
  // Otherwise the entry would hide another session's setval from the caller's certification.
  if (const auto known = session.sequence_reset_counts.find(options.counter_id);
      known == session.sequence_reset_counts.end() || known->second + 1 == reset.count) {
    context.transaction->ignore_own_commit(entry);
  }
  session.sequence_reset_counts[options.counter_id] = reset.count;
  if (is_used) {
    call.context.variables.sequences.set_value(sequence.oid, value);
  }
  return call[1];
}

}  // namespace

SequencePosition read_sequence_position(const SequenceOptions& sequence,
                                        StatementContext& context) {
  // Sequences are not transactional: a new snapshot includes this transaction's reservations.
  Transaction transaction =
      SchemaSession::from_context(context).get_service().get_transaction_manager().begin(
          {.allows_stale_reads = true});
  return read_position_or_discarded(transaction, sequence, context);
}

VirtualRowProducer make_sequence_row_producer(const SequenceOptions& sequence) {
  return [sequence](StatementContext& context, auto emit_row) {
    const SequencePosition position = read_latest_position(sequence, context);
    emit_row(std::array{Value::from_integer(position.value), Value::from_integer(0),
                        Value::from_bool(position.is_used)});
  };
}

void restart_sequence(SequenceOptions& sequence, std::int64_t value) {
  sequence.counter_id = generate_random_id();
  sequence.initial_value = value;
}

void isolate_sequence_counter(Relation& sequence, const SequenceOptions& old_options,
                              StatementContext& context) {
  SequenceOptions& options = *sequence.sequence;
  SchemaSession& session = SchemaSession::from_context(context);
  // This transaction's own reservations are newer than its snapshot.
  const bool has_used_sequence = session.sequence_reset_counts.contains(options.counter_id);
  const bool is_reversed = (options.increment > 0) != (old_options.increment > 0);
  const auto get_cycle = [](const SequenceOptions& sequence) {
    return std::tie(sequence.is_cyclic, sequence.minimum, sequence.maximum, sequence.increment);
  };
  if (!is_reversed && (!options.is_cyclic || get_cycle(options) == get_cycle(old_options))) {
    return;
  }
  const SequencePosition position = has_used_sequence
                                        ? certify_latest_position(options, context)
                                        : read_position(*context.transaction, options);
  restart_sequence(options, position.value);
  session.sequence_reset_counts[options.counter_id] = 0;
  if (position.is_used) {
    commit_separately(session.get_service().get_transaction_manager(), sequence, context,
                      [&](Transaction& transaction) {
                        transaction.put(make_sequence_counter_key(options), encode(position.value));
                      });
  }
}

void register_sequence_functions(FunctionRegistry& registry) {
  FunctionOptions options = volatile_options;
  registry.add_function("nextval", {types::regclass}, types::int8, get_next_value, options);
  registry.add_function("currval", {types::regclass}, types::int8, get_current_value, options);
  registry.add_function("lastval", {}, types::int8, get_last_value, options);
  options.optional_parameter_count = 1;
  registry.add_function("setval", {types::regclass, types::int8, types::boolean}, types::int8,
                        set_value, options);
}

bool SequenceAllocator::Block::matches_definition(const SequenceOptions& options) const {
  return counter_id == options.counter_id && increment == options.increment &&
         minimum == options.minimum && maximum == options.maximum;
}

auto SequenceAllocator::acquire_state(const Relation& sequence) -> std::shared_ptr<SequenceState> {
  const std::uint64_t counter_id = sequence.sequence->counter_id;
  std::vector<std::shared_ptr<SequenceState>>& states = states_[sequence.oid];
  if (const auto entry =
          std::ranges::find(states.rbegin(), states.rend(), counter_id, &SequenceState::counter_id);
      entry != states.rend()) {
    std::rotate(std::prev(entry.base()), entry.base(), states.end());
  } else {
    if (states.size() == max_counter_count_per_oid) {
      states.erase(states.begin());
    }
    states.push_back(std::make_shared<SequenceState>(SequenceState{.counter_id = counter_id}));
  }
  return states.back();
}

std::int64_t SequenceAllocator::allocate_value(const Relation& sequence, std::uint64_t reset_count,
                                               StatementContext& context) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<SequenceState> shared_state = acquire_state(sequence);
  SequenceState& state = *shared_state;
  Block& block = state.block;
  while (block.remaining_count == 0 || block.reset_count < reset_count ||
         !block.matches_definition(*sequence.sequence)) {
    require_local_execution(context);
    if (state.is_reserving) {
      lock.unlock();
      sleep_for(reservation_poll_interval);
      check_interrupts_now(context);
      lock.lock();
      continue;
    }
    state.is_reserving = true;
    Block next_block = block;
    lock.unlock();
    const absl::Cleanup end_reservation = [&] {
      lock.lock();
      state.is_reserving = false;
      if (next_block.reservation_time != block.reservation_time) {
        block = next_block;
      }
    };
    next_block = reserve_block(sequence, next_block, context);
  }
  const std::int64_t value = block.next_value;
  if (--block.remaining_count > 0) {
    block.next_value += block.increment;
  }
  return value;
}

SequenceAllocator::Block SequenceAllocator::reserve_block(const Relation& sequence,
                                                          const Block& previous_block,
                                                          StatementContext& context) {
  const SequenceOptions& options = *sequence.sequence;
  Block block{.counter_id = options.counter_id,
              .increment = options.increment,
              .minimum = options.minimum,
              .maximum = options.maximum,
              .reservation_time = std::max(SystemClock().get_monotonic_time(),
                                           previous_block.reservation_time + Duration(1))};
  const bool is_busy =
      block.reservation_time - previous_block.reservation_time < target_block_lifetime;
  commit_separately(transaction_manager_, sequence, context, [&](Transaction& transaction) {
    block.reset_count = read_reset(transaction, options).count;
    const bool is_continuation = previous_block.matches_definition(options) &&
                                 previous_block.reset_count == block.reset_count;
    block.requested_count = is_continuation
                                ? std::min(max_block_size, previous_block.requested_count *
                                                               (is_busy ? block_growth_factor : 1))
                                : 1;
    block.next_value = compute_next_value(sequence, read_position(transaction, options));
    const __int128 limit = options.increment > 0 ? options.maximum : options.minimum;
    const __int128 available_count = (limit - block.next_value) / options.increment + 1;
    const __int128 count = std::clamp<__int128>(
        std::min<__int128>(block.requested_count, available_count / remaining_range_divisor),
        std::min<__int128>(options.cache_size, available_count), available_count);
    block.remaining_count = static_cast<std::uint64_t>(count);
    transaction.put(
        make_sequence_counter_key(options),
        encode(static_cast<std::int64_t>(block.next_value + (count - 1) * options.increment)));
  });
  return block;
}

bool is_identity_sequence(const Catalog& catalog, const Relation& sequence) {
  const Relation* table = catalog.find_relation(sequence.sequence->owning_table_oid);
  if (table == nullptr) {
    return false;
  }
  const Column& column = table->columns[sequence.sequence->owning_column];
  return column.is_identity() && get_identity_sequence_oid(column, catalog) == sequence.oid;
}

}  // namespace quorate::sql
