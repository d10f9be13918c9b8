#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include <absl/container/inlined_vector.h>

#include "certification/write_set.h"
#include "common/effect_set.h"
#include "storage/snapshot.h"
#include "transaction/options.h"

namespace quorate {

class DetachedCommit;
class TransactionManager;
struct TransactionServices;
enum class LogRecordKind : std::uint8_t;

// The transaction needs more than a DirectWorkspace has. It is no error: the work must be repeated
// in an ordinary transaction.
struct DirectModeExceeded : std::exception {
  [[nodiscard]] const char* what() const noexcept override { return "direct mode is exceeded"; }
};

// All the state of a small serializable transaction without locks, savepoints or a replay, in fixed
// arrays. A Transaction on it supports only the methods that call it; any other one throws
// DirectModeExceeded, as these do beyond their limits. Not thread-safe.
//
// Invariant: its write-set has the mutations of an ordinary transaction with the same calls, and
// certifies at least the same reads. See journal/compiled-requests.md.
class DirectWorkspace {
 public:
  static constexpr std::size_t max_write_count = 64;
  static constexpr std::size_t max_read_count = 128;
  // Of all written keys and values and all read keys, and of each value that is read.
  static constexpr std::size_t max_byte_count = std::size_t{16} << 10U;

  // Without `is_writing`, it records no read, and permits no write.
  DirectWorkspace(TransactionManager& manager, TransactionClient& client, bool is_writing);
  DirectWorkspace(const DirectWorkspace&) = delete;
  DirectWorkspace& operator=(const DirectWorkspace&) = delete;

  // Takes the latest snapshot. Returns false if the node's state needs an ordinary transaction.
  [[nodiscard]] bool try_begin();
  // Call before each statement.
  void begin_statement() {
    statement_position_ = writes_.size();
    statement_effects_ = {};
    ++statement_count_;
  }
  // Call after the last statement. Returns false if an ordinary transaction must repeat the work,
  // as for a replay of contended rows. Otherwise assigns to `commit`, if there is anything to
  // certify. Throws DiskFullError.
  [[nodiscard]] bool try_finish(DetachedCommit& commit, MonotonicTime current_time);
  [[nodiscard]] WriteSet make_write_set() const { return {encode_reads(), encode_mutations()}; }

  // The rest is for Transaction and Cursor.
  [[noreturn]] void throw_exceeded();
  [[nodiscard]] RowVersion read_visible_row(std::string_view key, std::string* value,
                                            ReadMode mode);
  // Sees the writes with `visibility`. A scan passes nullopt, because its rows have none.
  [[nodiscard]] std::optional<std::string_view> read_dependent_value(
      std::string_view key, std::optional<Visibility> visibility, std::string& buffer);
  // Returns whether the passed part of `range` must be recorded.
  [[nodiscard]] bool begin_scan(KeyRange range, ReadMode mode);
  // Does not throw.
  void record_read(const CertifiedRead& read);
  void record_expiry(WallTime expiry) { earliest_expiry_ = std::min(earliest_expiry_, expiry); }
  void add_write(Mutation mutation);
  void append_log_record(LogRecordKind kind, std::string_view payload);
  void require_certification();
  void check_primary();
  // The last write of `key` before `end`, or null.
  [[nodiscard]] const Mutation* find_write(std::string_view key, std::size_t end = SIZE_MAX) const;
  [[nodiscard]] bool is_written_by_statement(std::string_view key, std::size_t end) const {
    const Mutation* write = find_write(key, end);
    return write != nullptr && write >= writes_.data() + statement_position_;
  }
  [[nodiscard]] WritePosition get_write_position() const {
    return {static_cast<std::uint32_t>(writes_.size())};
  }
  [[nodiscard]] EffectSet get_statement_effects() const { return statement_effects_; }
  [[nodiscard]] const std::shared_ptr<const Snapshot>& get_snapshot() const { return snapshot_; }
  [[nodiscard]] TransactionServices& get_services() const { return services_; }
  [[nodiscard]] TransactionClient& get_client() const { return client_; }

 private:
  [[nodiscard]] bool is_certified(ReadIntent intent);
  [[nodiscard]] std::size_t get_visible_count(Visibility visibility) const {
    return visibility == Visibility::latest ? writes_.size() : statement_position_;
  }
  [[nodiscard]] bool has_room_for(std::size_t size) const {
    return size <= max_byte_count - byte_count_;
  }
  [[nodiscard]] std::string_view copy_bytes(std::string_view bytes);
  [[nodiscard]] bool has_contended_key() const;
  [[nodiscard]] std::string encode_reads() const;
  [[nodiscard]] std::string encode_mutations() const;

  TransactionServices& services_;
  TransactionClient& client_;
  std::shared_ptr<const Snapshot> snapshot_;
  bool is_writing_;
  bool requires_certification_ = false;
  bool adds_rows_ = false;
  // Stays set even if a caller has caught the exception.
  bool is_exceeded_ = false;
  EffectSet statement_effects_;
  std::uint32_t statement_count_ = 0;
  std::size_t statement_position_ = 0;
  std::size_t byte_count_ = 0;
  WallTime earliest_expiry_ = no_expiry;
  // In the order of the calls.
  absl::InlinedVector<Mutation, max_write_count> writes_;
  absl::InlinedVector<CertifiedRead, max_read_count> reads_;
  std::array<char, max_byte_count> bytes_;
};

}  // namespace quorate
