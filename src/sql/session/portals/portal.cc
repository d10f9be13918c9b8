#include "sql/session/portals/portal.h"

#include <algorithm>
#include <utility>

#include <absl/hash/hash.h>

#include "sql/catalog/schema_session.h"
#include "sql/functions/volatile_results.h"
#include "sql/planner/plan_body.h"
#include "sql/table/row_codec.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {

void PortalRows::append_row(std::span<const Value> row, const StatementContext& context) {
  std::size_t row_size = 2 * sizeof(std::vector<Value>) + row.size_bytes();
  for (const Value& value : row) {
    row_size += value.get_heap_size();
  }
  charge_memory(row_size, context);
  rows_.emplace_back(row.begin(), row.end());
}

void PortalRows::charge_memory(std::size_t byte_count, const StatementContext& context) {
  pool_ = context.memory_pool;
  byte_count_ += byte_count;
  if (pool_->used_byte_count.fetch_add(byte_count) + byte_count > pool_->capacity ||
      byte_count_ > context.memory_limit) {
    throw SqlError(SqlState::out_of_memory, "out of memory for the rows of a cursor")
        .with_detail(fmt::format("quorate.statement_memory_limit is {} bytes, and all queries "
                                 "together may use {} bytes.",
                                 context.memory_limit, pool_->capacity))
        .with_hint("A cursor without SCROLL and WITH HOLD does not store its rows.");
  }
}

void PortalRows::clear() {
  if (byte_count_ > 0) {
    pool_->used_byte_count -= std::exchange(byte_count_, 0);
    rows_ = decltype(rows_)();
  }
}

bool Portal::advance() {
  if (is_past_end) {
    return false;
  }
  if (execution && !is_scrollable) {
    is_past_end = !execution->next();
  } else {
    if (execution && position == rows.get_row_count()) {
      execution->next() ? rows.append_row(execution->get_row(), *context) : execution.reset();
    }
    is_past_end = position >= unstored_row_count + rows.get_row_count();
  }
  ++position;
  return !is_past_end;
}

std::uint64_t Portal::compute_fingerprint() const {
  if (source_hash) {
    return *source_hash;
  }
  const std::uint64_t text_hash = absl::HashOf(std::string_view(statement->text));
  return parameters.empty() ? text_hash : extend_digest(text_hash, parameters);
}

std::set<std::string> Portal::list_table_prefixes() const {
  std::set<std::string> prefixes;
  for (const Relation* relation : list_plan_relations(*statement->plan)) {
    if (!relation->indexes.empty()) {
      prefixes.insert(make_storage_prefix(relation->get_clustered_index().storage_id));
    }
  }
  return prefixes;
}

bool Portal::streams_table_rows() const {
  return !statement->is_writing && (!statement->plan->body->required_privileges.empty() ||
                                    statement->plan->body->calls_routine);
}

void Portal::record_locks(Transaction& transaction) {
  if (execution && position > 0 && statement->is_writing) {
    lock_position = transaction.get_locks().get_position();
  }
}

void Portal::record_visible_types(const StatementContext& statement_context) {
  if (is_materialized || statement_context.catalog == nullptr || !statement->plan ||
      !statement->plan->body) {
    return;
  }
  type_change_count =
      SchemaSession::from_context(statement_context).savepoint_state.type_change_count;
  if (statement->plan->body->has_record_from_routine) {
    next_oid = statement_context.catalog->get_header().next_oid;
  }
}

void Portal::rewind() {
  execution.reset();
  view.reset();
  rows.clear();
  position = lock_position = 0;
  next_oid = type_change_count = 0;
  is_past_end = false;
}

void Portal::reset() {
  if (!statement) {
    return;
  }
  rewind();
  statement = nullptr;
  parameters = std::vector<Value>();
  source_hash.reset();
  result_formats.clear();
  write_position.reset();
  rows_plan = nullptr;
  has_unconfirmed_types = is_started = has_failed = false;
}

Portal& PortalSet::create_portal(std::string_view name, StatementPointer statement) {
  Portal* portal = &unnamed_portal_;
  if (name.empty()) {
    portal->reset();
  } else {
    if (named_portals_.size() >= max_portal_count) {
      throw_sql_error(SqlState::program_limit_exceeded,
                      "a session cannot have more than {} cursors", max_portal_count);
    }
    const auto [position, is_new] = named_portals_.try_emplace(std::string(name));
    if (!is_new) {
      throw_sql_error(SqlState::duplicate_cursor, "cursor \"{}\" already exists", name);
    }
    portal = &position->second;
    portal->is_named = true;
  }
  portal->statement = std::move(statement);
  portal->creation_index = created_count_++;
  return *portal;
}

Portal* PortalSet::find_portal(std::string_view name) {
  if (name.empty()) {
    return unnamed_portal_.statement ? &unnamed_portal_ : nullptr;
  }
  const auto position = named_portals_.find(name);
  return position == named_portals_.end() ? nullptr : &position->second;
}

void PortalSet::close_portal(std::string_view name) {
  if (name.empty()) {
    unnamed_portal_.reset();
  } else if (const auto position = named_portals_.find(name); position != named_portals_.end()) {
    named_portals_.erase(position);
  }
}

void PortalSet::close_portals_if(absl::FunctionRef<bool(Portal&)> should_close) {
  if (unnamed_portal_.statement && should_close(unnamed_portal_)) {
    unnamed_portal_.reset();
  }
  for (auto position = named_portals_.begin(); position != named_portals_.end();) {
    position = should_close(position->second) ? named_portals_.erase(position) : ++position;
  }
}

void PortalSet::visit_portals(absl::FunctionRef<void(Portal&)> visit) {
  close_portals_if([visit](Portal& portal) {
    visit(portal);
    return false;
  });
}

bool PortalSet::is_relation_in_use(Oid relation_oid) {
  bool is_in_use = false;
  visit_portals([&](const Portal& portal) {
    if (portal.is_cursor ? !portal.is_held : portal.execution && portal.write_position) {
      is_in_use |= std::ranges::any_of(portal.statement->plan->body->required_privileges,
                                       [&](const RequiredPrivilege& required) {
                                         return required.relation->oid == relation_oid;
                                       });
    }
  });
  return is_in_use;
}

void PortalSet::finish_transaction(bool is_committed) {
  close_portals_if([is_committed](Portal& portal) {
    portal.is_held = portal.is_held || (portal.is_holdable && is_committed);
    return !portal.is_held && !portal.outlasts_transaction;
  });
}

}  // namespace quorate::sql
