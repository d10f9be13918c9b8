#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <utility>

#include "runtime/fiber.h"
#include "sql/context/execution_identity.h"
#include "sql/types/evaluation_context.h"

namespace quorate {
class Transaction;
}

namespace quorate::sql {

class Catalog;
class FunctionRegistry;

// The memory that all running queries of a node may hold for sorts, hash tables and other
// materialized rows. Thread-safe. Queries draw from it in steps of 256 KiB, after a first step that
// is not counted, so a point query never touches it.
struct QueryMemoryPool {
  std::size_t capacity = SIZE_MAX;
  std::atomic<std::size_t> used_byte_count = 0;
  // Reserved for the workers of parallel scans. It is separate, and at most `capacity`.
  std::atomic<std::size_t> worker_byte_count = 0;
};

// The tables that the statements of one transaction were to change or lock, even if they found no
// row or were rolled back. See sql/session/report_transactions.h.
struct WriteTargets {
  bool has_temporary_table = false;
  bool has_permanent_table = false;
  // A statement has read its source on a snapshot that included every acknowledged commit.
  bool has_current_source = false;
};

// What planning and running a statement use. The session owns everything that it points to, keeps
// one context per connection, and updates it before each statement. Not thread-safe.
struct StatementContext : ExecutionIdentity {
  Transaction* transaction = nullptr;
  // The schema as of `transaction`, including its own DDL.
  const Catalog* catalog = nullptr;
  const FunctionRegistry* functions = nullptr;
  // Its check_interrupts callback yields the fiber, and throws on cancellation or timeout.
  EvaluationContext* evaluation = nullptr;
  // The routines that are running.
  std::uint32_t routine_depth = 0;
  // Identifies a period in which names have one meaning and their look-ups stay certified. Whatever
  // ends the period assigns zero, and the next routine assigns a new value.
  std::uint64_t resolution_epoch = 0;
  // Nonzero while a CatalogEditor exists, and different after each of its changes.
  std::uint64_t catalog_edit_id = 0;
  // A writing plan then fails with 25006.
  bool is_read_only = false;
  // The client sees the results before the commit.
  bool is_in_block = false;
  // session_replication_role is replica.
  bool is_replica = false;
  // The setting quorate.force_external_values.
  bool forces_external_values = false;
  // The setting row_security. Without it, a statement fails if a policy would apply.
  bool allows_row_security = true;
  // Set for a utility statement.
  bool has_savepoints = false;
  // The snapshot includes every commit that was acknowledged before the statement began.
  bool is_snapshot_current = false;
  // The command writes or locks, so its interrupt checks refuse it after the loss of the quorum.
  bool requires_primary = false;
  // The statement is an UPDATE or DELETE that also ran in the attempt that last lost a conflict.
  bool is_retried_search = false;
  // SKIP LOCKED has found no row, and a cursor prevents a later snapshot.
  bool certifies_skipping_search = false;
  // SKIP LOCKED has found no row in this run of the outermost statement.
  bool has_empty_skipping_search = false;
  // The statement began at READ COMMITTED.
  bool can_refresh_snapshot = false;
  // Nothing that is running refers to `catalog` without owning it, as a utility statement does.
  bool can_replace_catalog = false;
  // A write has missed or skipped a row, and nothing has confirmed the reads behind that yet.
  bool needs_read_validation = false;
  WriteTargets write_targets;
  // Bytes that one statement may materialize.
  std::size_t memory_limit = std::size_t{256} << 20U;
  // The background threads that one scan may use.
  std::uint32_t max_worker_count = 0;
  // Optional.
  QueryMemoryPool* memory_pool = nullptr;
  // Where sorts spill above memory_limit. If empty, they fail with 53200 instead.
  std::string_view temporary_directory;

  // Whether a negative answer or an error needs no validation.
  [[nodiscard]] bool are_reads_current() const;
  // Call before the client receives the result of a write. In a block, it locks the writes at READ
  // COMMITTED, and otherwise validates a negative answer. May wait, and throw RetryRequest.
  void confirm_statement();

  // Call once per row in every loop; `step_count` is the work done, in rows read sequentially. May
  // suspend the fiber or throw.
  void check_interrupts(std::uint32_t step_count = 1) {
    row_step_count += step_count;
    if (row_step_count >= 256 || has_time_slice_expired_after(static_cast<int>(step_count)))
        [[unlikely]] {
      row_step_count %= 256;
      if (evaluation->check_interrupts) {
        evaluation->check_interrupts();
      }
    }
  }
  std::uint32_t row_step_count = 0;
};

}  // namespace quorate::sql
