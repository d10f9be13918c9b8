#include "sql/session/prepared/prepared_statements.h"

#include <algorithm>
#include <utility>

#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

// A session's prepared statements may always take this much.
constexpr std::size_t uncharged_memory_size = std::size_t{32} << 10U;
// Clients rarely use the unnamed statement again, and cannot be expected to close it.
constexpr std::size_t max_unnamed_plan_size = std::size_t{256} << 10U;

// Keeps the types that the client has been told. No catalog has version zero.
StatementPointer copy_without_plan_body(const CompiledStatement& statement) {
  auto plan = std::make_shared<Plan>(*statement.plan);
  plan->body = nullptr;
  auto copy = std::make_shared<CompiledStatement>(statement);
  copy->memory_size = sizeof(CompiledStatement) + sizeof(Plan) + statement.text.size() +
                      std::span(plan->columns).size_bytes() +
                      3 * std::span(plan->parameter_types).size_bytes();
  copy->plan = std::move(plan);
  copy->parsed = {};
  copy->catalog_version = 0;
  return copy;
}

}  // namespace

PreparedStatement& PreparedStatementSet::resolve_statement(std::string_view name) {
  if (const auto position = statements_.find(name); position != statements_.end()) {
    if (last_entry_ != &*position) {
      charge_last_statement();
      last_entry_ = &*position;
    }
    return position->second;
  }
  SqlError error(SqlState::invalid_sql_statement_name,
                 name.empty() ? "unnamed prepared statement does not exist"
                              : fmt::format("prepared statement \"{}\" does not exist", name));
  throw SqlError(std::move(error));
}

void PreparedStatementSet::check_new_statement(std::string_view name, std::string_view text) const {
  // A session's named statements do not count against its unnamed one.
  const std::size_t excluded_size = name.empty() ? memory_size_ : 0;
  const std::size_t size = memory_size_ - excluded_size + name.size() + text.size();
  const QueryMemoryPool& pool = memory_.prepared_statements;
  if (size > uncharged_memory_size && pool.used_byte_count > pool.capacity + excluded_size) {
    throw SqlError(SqlState::out_of_memory, "out of memory for prepared statements")
        .with_detail(fmt::format("Those of all sessions may take {} bytes.", pool.capacity))
        .with_hint("Deallocate some, or use parameters instead of literals.");
  }
  if (name.empty()) {
    return;
  }
  if (statements_.contains(name)) {
    throw_sql_error(SqlState::duplicate_prepared_statement,
                    "prepared statement \"{}\" already exists", name);
  }
  if (statements_.size() >= max_prepared_statement_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a session cannot have more than {} prepared statements",
                    max_prepared_statement_count);
  }
}

std::optional<PreparedStatement> PreparedStatementSet::replace_statement(
    std::string_view name, std::optional<PreparedStatement> statement) {
  charge_last_statement();
  std::optional<PreparedStatement> previous;
  const auto position = statements_.find(name);
  if (position != statements_.end()) {
    previous = std::move(position->second);
    set_memory_size(memory_size_ - previous->memory_size);
  }
  if (statement) {
    last_entry_ = previous ? &*position : &*statements_.emplace(name, PreparedStatement()).first;
    last_entry_->second = std::move(*statement);
    last_entry_->second.memory_size = 0;
  } else if (previous) {
    statements_.erase(position);
  }
  return previous;
}

void PreparedStatementSet::remove_named_statements() {
  std::optional<PreparedStatement> unnamed = replace_statement("", std::nullopt);
  statements_.clear();
  set_memory_size(0);
  replace_statement("", std::move(unnamed));
}

void PreparedStatementSet::charge_last_statement() {
  if (last_entry_ == nullptr) {
    return;
  }
  auto& [name, prepared] = *std::exchange(last_entry_, nullptr);
  StatementPointer& statement = prepared.statement;
  std::size_t size = sizeof(*last_entry_) + name.size() +
                     (prepared.command_text ? prepared.command_text->size() : 0);
  if ((name.empty() && statement->memory_size > max_unnamed_plan_size) ||
      !statement->charge.try_charge(memory_.plans, statement->memory_size)) {
    if (statement->plan && statement->plan->body) {
      statement = copy_without_plan_body(*statement);
    }
    size += statement->memory_size;
  }
  set_memory_size(memory_size_ + size - std::exchange(prepared.memory_size, size));
}

void PreparedStatementSet::set_memory_size(std::size_t size) {
  // Wraps around when the set shrinks.
  const std::size_t growth =
      std::max(size, uncharged_memory_size) - std::max(memory_size_, uncharged_memory_size);
  if (growth != 0) {
    memory_.prepared_statements.used_byte_count += growth;
  }
  memory_size_ = size;
}

}  // namespace quorate::sql
