#pragma once

#include <array>
#include <functional>
#include <memory>

#include <absl/container/node_hash_map.h>

#include "sql/catalog/catalog.h"
#include "sql/feed/replication_slots.h"
#include "sql/table/change_record.h"
#include "transaction/log_follower.h"

namespace quorate::sql {

using OptionList = std::vector<std::pair<std::string, std::string>>;

// Converts the change records of commits to the messages of an output plugin. Not thread-safe.
class ChangeEncoder {
 public:
  using MessageConsumer = std::function<void(Lsn, std::string_view message)>;

  // `evaluation` has the settings for values in text form, and must outlive the encoder.
  struct Output {
    const EvaluationContext& evaluation;
    MessageConsumer consume_message;
  };

  // For the slot's plugin. Throws SqlError for an invalid option.
  [[nodiscard]] static std::unique_ptr<ChangeEncoder> create(const ReplicationSlot& slot,
                                                             const OptionList& options,
                                                             const Catalog& catalog, Output output);
  virtual ~ChangeEncoder() = default;

  // `commit` is the current one of `follower`. It has no messages if none of its changes is sent.
  void encode_commit(const OrderedCommit& commit, const LogFollower& follower);
  // Throws if a publication that the options name has been dropped.
  virtual void require_publications(const Catalog& /*catalog*/) const {}
  [[nodiscard]] virtual bool has_text_output() const { return false; }

  [[nodiscard]] static std::uint32_t get_transaction_id(SequenceNumber entry);

 protected:
  struct Table {
    Oid oid = 0;
    std::string encoded_description;
    TableDescription description;
    // By ChangeKind, a bit for each of description.publications that sends such changes.
    std::array<std::uint64_t, all_change_kinds> publications{};
    // By index into description.columns.
    std::vector<bool> sent_columns;
    bool is_announced = false;

    [[nodiscard]] std::uint64_t get_publications(ChangeKind kind) const {
      return publications[static_cast<unsigned>(kind)];
    }
  };

  ChangeEncoder(Oid database_oid, Output output)
      : output_(std::move(output)), database_oid_(database_oid) {}

  [[nodiscard]] virtual bool is_requested(
      const TableDescription::Publication& publication) const = 0;
  [[nodiscard]] virtual bool sends_logical_messages() const { return true; }
  // Precedes each change of the table, and may send messages.
  virtual void prepare_table(Table& table) = 0;
  // Each of these appends one message to message_.
  virtual void append_begin(const OrderedCommit& commit) = 0;
  virtual void append_commit(const OrderedCommit& commit) = 0;
  // The values are as in RowRecord.
  virtual void append_change(const Table& table, ChangeKind kind, std::string_view old_values,
                             std::string_view new_values) = 0;
  virtual void append_truncation(std::span<const Table* const> tables,
                                 const TruncationRecord& record) = 0;
  virtual void append_logical_message(const MessageRecord& record, Lsn lsn) = 0;

  Output output_;
  std::string message_;

 private:
  void encode_record(const DescriptionRecord& record);
  void encode_record(const RowRecord& record);
  void encode_record(const TruncationRecord& record);
  void encode_record(const MessageRecord& record);
  void begin_transaction();
  // Sends the messages that must precede a change of the table.
  void prepare_change(Table& table);
  void delete_expired_row(const RowRecord& record, const Table& table);
  void send_message();

  Oid database_oid_;
  absl::node_hash_map<Oid, Table> tables_;
  const OrderedCommit* commit_ = nullptr;
  bool has_begun_ = false;
  // The entry that holds the current record, and the last LSN that a message has taken of it.
  SequenceNumber record_entry_;
  Lsn lsn_ = 0;
};

}  // namespace quorate::sql
