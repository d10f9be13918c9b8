#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "sql/executor/execution.h"
#include "sql/session/client_channel.h"
#include "sql/session/prepared/compiled_statement.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {

inline constexpr std::size_t max_portal_count = 10'000;

using FormatList = absl::InlinedVector<ValueFormat, 16>;

// Materialized rows, counted against the statement's memory limit and the node's query memory.
class PortalRows {
 public:
  PortalRows() = default;
  PortalRows(const PortalRows&) = delete;
  PortalRows& operator=(const PortalRows&) = delete;
  ~PortalRows() { clear(); }

  // Throws 53200.
  void append_row(std::span<const Value> row, const StatementContext& context);
  // Counts `byte_count` more bytes until clear(). Throws 53200.
  void charge_memory(std::size_t byte_count, const StatementContext& context);
  void clear();
  [[nodiscard]] std::size_t get_row_count() const { return rows_.size(); }
  [[nodiscard]] std::span<const Value> get_row(std::size_t index) const { return rows_[index]; }

 private:
  std::vector<std::vector<Value>> rows_;
  std::size_t byte_count_ = 0;
  QueryMemoryPool* pool_ = nullptr;
};

// A statement with its parameters, and the rows that it has yet to return: a protocol portal or an
// SQL cursor.
struct Portal {
  // Moves to the next row of `rows` or, after those, of `execution`.
  [[nodiscard]] bool advance();
  [[nodiscard]] std::span<const Value> get_row() const {
    return execution && !is_scrollable ? execution->get_row()
                                       : rows.get_row(position - 1 - unstored_row_count);
  }
  [[nodiscard]] bool has_produced_rows() const { return position > 0 || rows.get_row_count() > 0; }
  // Equal for the same text and parameters, whether or not a literal template runs the text.
  [[nodiscard]] std::uint64_t compute_fingerprint() const;
  // Whether its query reads tables as its rows are fetched. A writing one reads them all at once.
  [[nodiscard]] bool streams_table_rows() const;
  // The key prefixes of the tables that its plan uses.
  [[nodiscard]] std::set<std::string> list_table_prefixes() const;
  // Call after the command that has produced its first row. See lock_position.
  void record_locks(Transaction& transaction);
  // Call after each command that has run its query. See next_oid.
  void record_visible_types(const StatementContext& statement_context);
  // Returns to the state before its execution and view.
  void rewind();
  void reset();

  // Null in a closed portal.
  StatementPointer statement;
  std::vector<Value> parameters;
  // Set if `statement` is a literal template: a hash of the client's own text.
  std::optional<std::uint64_t> source_hash;
  FormatList result_formats;
  // For a SELECT, the transaction's position at the Bind or DECLARE.
  std::optional<WritePosition> write_position;
  // Between its commands, it has a view only if streams_table_rows().
  std::optional<ReadView> view;
  // The session's, at the creation of the view.
  std::uint64_t view_output_position = 0;
  std::uint64_t view_statement_count = 0;
  std::optional<Execution> execution;
  // One-based; zero is before the first row.
  std::uint64_t position = 0;
  std::uint64_t creation_index = 0;
  // The locks up to this position protect the rows that `execution` has yet to return.
  std::uint64_t lock_position = 0;
  // The values that its routines have returned may have any type with a lower OID.
  Oid next_oid = 0;
  // Its values may reflect that many of the changes in SavepointState::type_change_count.
  std::uint32_t type_change_count = 0;
  // See PreparedStatement.
  bool has_unconfirmed_types = false;
  bool is_started = false;
  bool is_named = false;
  bool is_past_end = false;
  // Its statement is running or has thrown, so no other command can continue it.
  bool has_failed = false;
  // Its procedure is running, and may commit.
  bool outlasts_transaction = false;
  // Created by DECLARE, whose statement it holds.
  bool is_cursor = false;
  bool is_scrollable = false;
  bool is_holdable = false;
  // A holdable cursor that no longer needs its transaction.
  bool is_materialized = false;
  // A holdable cursor whose transaction has committed.
  bool is_held = false;
  // A scrollable cursor stores each row that it passes, and a holdable one the remaining rows at
  // its commit.
  PortalRows rows;
  // The rows that precede `rows`.
  std::uint64_t unstored_row_count = 0;
  // Set for a cursor.
  const StatementContext* context = nullptr;
  // Describes `rows` for SHOW and FETCH, which have no plan of their own.
  std::shared_ptr<const Plan> rows_plan;
};

// A session's portals. References stay valid until the portal is closed.
class PortalSet {
 public:
  // Replaces the unnamed portal. Throws 42P03 if a named one exists.
  Portal& create_portal(std::string_view name, StatementPointer statement);
  // Null if absent.
  [[nodiscard]] Portal* find_portal(std::string_view name);
  void close_portal(std::string_view name);
  // Call before planning the successor of the unnamed portal, which must no longer pin the
  // snapshot.
  void release_unnamed_view() {
    if (unnamed_portal_.view) {
      unnamed_portal_.reset();
    }
  }
  void visit_portals(absl::FunctionRef<void(Portal&)> visit);
  void close_portals_if(absl::FunctionRef<bool(Portal&)> should_close);
  // Closes all but the holdable cursors that have committed.
  void finish_transaction(bool is_committed);

  // Whether a cursor or an unfinished query of the transaction names the relation.
  [[nodiscard]] bool is_relation_in_use(Oid relation_oid);
  [[nodiscard]] std::uint64_t get_created_count() const { return created_count_; }
  [[nodiscard]] const auto& get_named_portals() const { return named_portals_; }

 private:
  Portal unnamed_portal_;
  std::uint64_t created_count_ = 0;
  std::map<std::string, Portal, std::less<>> named_portals_;
};

}  // namespace quorate::sql
