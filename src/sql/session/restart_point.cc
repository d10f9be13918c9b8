#include "sql/session/restart_point.h"

#include <algorithm>
#include <utility>

#include "sql/session/session_state.h"
#include "sql/session/transaction_commands.h"
#include "transaction/schema_keys.h"

namespace quorate::sql {

bool RestartPoint::advance_point(std::size_t statement_index) {
  SessionTransaction& transaction = session_.transaction;
  if (!transaction.is_active()) {
    has_point_ = true;
    restart_count_ = schema_loss_count_ = 0;
    session_.monitor.end_restart();
  } else if (!has_point_ || transaction.has_used_snapshot || is_output_buffered()) {
    return false;
  }
  statement_index_ = statement_index;
  output_position_ = session_.channel.get_output_position();
  settings_ = transaction.get_settings().create_checkpoint();
  variables_ = session_.environment.get_evaluation().variables;
  replacements_.clear();
  portals_.clear();
  if (transaction.is_active()) {
    if (const Portal* unnamed_portal = session_.portals.find_portal("")) {
      save_portal("", *unnamed_portal);
    }
    for (const auto& [name, portal] : session_.portals.get_named_portals()) {
      save_portal(name, portal);
    }
  }
  return true;
}

void RestartPoint::save_portal(std::string_view name, const Portal& portal) {
  if (portal.is_held) {
    return;
  }
  // Its Bind message is not handled again, so another catalog could not decode the parameters.
  if (std::ranges::any_of(portal.statement->get_parameter_types(), depends_on_catalog)) {
    has_point_ = false;
  }
  portals_.push_back({std::string(name), portal.statement, portal.parameters, portal.result_formats,
                      portal.has_unconfirmed_types, portal.is_started, portal.write_position});
}

void RestartPoint::record_replacement(std::string_view name,
                                      std::optional<PreparedStatement> previous) {
  if (has_point_) {
    replacements_.push_back({std::string(name), std::move(previous)});
  }
}

void RestartPoint::discard_point() {
  has_point_ = false;
  statement_index_ = 0;
  if (portals_.capacity() > 0 || replacements_.capacity() > 0) {
    portals_ = std::vector<BoundPortal>();
    replacements_ = std::vector<Replacement>();
  }
}

void RestartPoint::finish_request() {
  discard_point();
  settings_.current.reset();
  settings_.initial.reset();
  settings_.post_commit.reset();
}

bool RestartPoint::is_output_buffered() const {
  return output_position_ >= session_.channel.get_flushed_position();
}

bool RestartPoint::is_attempt_linearizable() const {
  return restart_count_ > 0 && is_output_buffered();
}

void RestartPoint::restart_transaction(const ConflictError* conflict) {
  // In PostgreSQL, a schema change waits for any number of others, as in a parallel restore.
  constexpr int schema_losses_per_restart = 32;
  if (conflict != nullptr && conflict->was_staged) {
    restart_count_ += staged_restart_weight;
  } else if (conflict == nullptr || !is_schema_key(conflict->key) ||
             !session_.effects.contains(Effect::schema_change) ||
             schema_loss_count_++ % schema_losses_per_restart == 0) {
    ++restart_count_;
  }
  if (conflict != nullptr) {
    session_.monitor.record_conflict(*conflict);
  }
  session_.environment.get_shard().local_rerun_count.fetch_add(1, std::memory_order_relaxed);
  const bool has_several_statements =
      session_.has_multiple_statements || session_.statement_count > 1;
  roll_back_transaction(session_);
  session_.channel.retract_output(output_position_);
  for (; !replacements_.empty(); replacements_.pop_back()) {
    session_.prepared_statements.replace_statement(replacements_.back().name,
                                                   std::move(replacements_.back().previous));
  }
  for (const BoundPortal& saved : portals_) {
    Portal& portal = session_.portals.create_portal(saved.name, saved.statement);
    portal.parameters = saved.parameters;
    portal.result_formats = saved.result_formats;
    portal.has_unconfirmed_types = saved.has_unconfirmed_types;
    portal.is_started = saved.is_started;
    portal.write_position = saved.write_position;
  }
  session_.has_multiple_statements = false;
  session_.statement_count = 0;
  session_.effects = {};
  session_.transaction.get_settings().restore_checkpoint(settings_);
  session_.environment.get_evaluation().variables = variables_;
  session_.transaction.begin_rerun(conflict != nullptr ? conflict->barrier_sequence_number
                                                       : SequenceNumber());
  session_.monitor.begin_restart(has_several_statements);
}

}  // namespace quorate::sql
