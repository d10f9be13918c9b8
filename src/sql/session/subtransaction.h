#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/session.h"
#include "sql/session/settings/transaction_settings.h"
#include "transaction/options.h"

namespace quorate::sql {

inline constexpr std::size_t max_savepoint_count = 1'000'000;

// The part of a transaction that follows a savepoint or the start of a statement. Transactional
// state that a feature adds to a session must be saved and restored here. Destruction keeps the
// changes.
class Subtransaction {
 public:
  explicit Subtransaction(Session::State& session);

  // Undoes the writes, locks, deferred checks, constraint modes, settings and new portals. What was
  // read stays certified, because the client or an exception handler may depend on it. The locks
  // up to `min_lock_position` stay.
  void roll_back(Session::State& session, std::uint64_t min_lock_position = 0) const;
  // The same for work that nobody has observed, whose reads are forgotten too. Its locks stay; see
  // Transaction::discard_statement().
  void discard_work(Session::State& session) const;
  // Releases the locks that roll_back() would.
  void release_locks(Session::State& session) const;

  [[nodiscard]] const Savepoint& get_savepoint() const { return savepoint_; }
  [[nodiscard]] const TransactionSettings::Checkpoint& get_settings() const { return settings_; }

 private:
  using UndoMethod = void (Transaction::*)(const Savepoint&);

  [[nodiscard]] std::uint64_t find_kept_lock_position(Session::State& session) const;
  void restore_state(Session::State& session, UndoMethod undo_writes,
                     std::uint64_t min_lock_position = 0) const;

  Savepoint savepoint_;
  TransactionSettings::Checkpoint settings_;
  SavepointState schema_state_;
  // The portals that the session had ever created.
  std::uint64_t portal_count_;
  std::uint32_t listen_command_count_;
};

// The savepoints of a block. Methods that take a name throw 3B001. Not thread-safe.
class SavepointStack {
 public:
  explicit SavepointStack(Session::State& session) : session_(session) {}

  void create_savepoint(std::string_view name);
  // Returns the settings at the savepoint.
  std::shared_ptr<const Settings> release_savepoint(std::string_view name);
  void roll_back_to(std::string_view name);
  void clear() {
    if (savepoints_.capacity() > 0) {
      savepoints_ = std::vector<NamedSavepoint>();
    }
  }

  // Null without a savepoint.
  [[nodiscard]] const Subtransaction* find_innermost() const {
    return savepoints_.empty() ? nullptr : &savepoints_.back().subtransaction;
  }

 private:
  struct NamedSavepoint {
    std::string name;
    Subtransaction subtransaction;
  };

  std::vector<NamedSavepoint>::iterator resolve_savepoint(std::string_view name);

  Session::State& session_;
  std::vector<NamedSavepoint> savepoints_;
};

}  // namespace quorate::sql
