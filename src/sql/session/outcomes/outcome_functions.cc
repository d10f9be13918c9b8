#include "sql/session/outcomes/outcome_functions.h"

#include "sql/functions/builtins.h"
#include "sql/session/monitoring/peer_requests.h"
#include "sql/session/outcomes/transaction_ids.h"
#include "sql/session/session_state.h"
#include "sql/types/transaction_id.h"

namespace quorate::sql {
namespace {

// A wrong `ended` aborts a transaction, and a wrong `active` delays an answer. Neither is unsafe.
TransactionIdState fetch_id_state(Engine::State& engine, std::int32_t node_index,
                                  std::uint64_t id) {
  if (node_index == engine.options.get_node_index()) {
    return engine.transaction_ids->get_id_state(id);
  }
  for (const PeerReply& reply :
       engine.options.call_peers(encode(PeerRequest(TransactionIdRequest{id})), node_index)) {
    if (reply.error.empty()) {
      return decode<TransactionIdState>(reply.payload);
    }
    if (reply.is_member) {
      return TransactionIdState::active;
    }
  }
  return TransactionIdState::ended;
}

Value resolve_status(SessionState& session, std::uint64_t id) {
  Engine::State& engine = session.environment.get_engine();
  while (true) {
    Transaction transaction =
        engine.transaction_manager.begin({.is_linearizable = true, .client = &session.monitor});
    const std::optional<TransactionIdBlock> block = find_id_block(transaction, id);
    if (!block || block->history_id != engine.options.get_log_status().history_id) {
      return {};
    }
    if (const std::optional<TransactionOutcome> outcome = read_outcome(transaction, id)) {
      return Value::from_string(outcome == TransactionOutcome::committed ? "committed" : "aborted");
    }
    if (const TransactionIdState state = fetch_id_state(engine, block->node_index, id);
        state != TransactionIdState::ended) {
      return state == TransactionIdState::active ? Value::from_string("in progress") : Value();
    }
    if (try_commit_abort_record(transaction, {id, block->expiry})) {
      return Value::from_string("aborted");
    }
  }
}

template <bool is_xid8, bool assigns_id>
Value get_current_id(const FunctionCall& call) {
  SessionTransaction& transaction = call.context.get_service<SessionState>().transaction;
  const std::optional<std::uint64_t> id =
      assigns_id ? transaction.assign_id() : transaction.find_id();
  if (!id) {
    return {};
  }
  return is_xid8 ? make_transaction_id(*id) : Value::from_integer(static_cast<std::int64_t>(*id));
}

template <bool is_xid8>
Value get_status(const FunctionCall& call) {
  return resolve_status(
      call.context.get_service<SessionState>(),
      is_xid8 ? get_transaction_id(call[0]) : static_cast<std::uint64_t>(call.get_integer(0)));
}

}  // namespace

void register_outcome_functions(FunctionRegistry& registry) {
  using types::int8, types::text, types::xid8;
  add_comparison_operators(registry, xid8);
  add_extremum_aggregates(registry, xid8);
  registry.add_function("pg_current_xact_id", {}, xid8, get_current_id<true, true>,
                        volatile_options);
  registry.add_function("pg_current_xact_id_if_assigned", {}, xid8, get_current_id<true, false>,
                        volatile_options);
  registry.add_function("pg_xact_status", {xid8}, text, get_status<true>, volatile_options);
  registry.add_function("txid_current", {}, int8, get_current_id<false, true>, volatile_options);
  registry.add_function("txid_current_if_assigned", {}, int8, get_current_id<false, false>,
                        volatile_options);
  registry.add_function("txid_status", {int8}, text, get_status<false>, volatile_options);
}

}  // namespace quorate::sql
