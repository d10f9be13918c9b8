#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "sql/session/client_channel.h"
#include "sql/session/portals/portal.h"
#include "sql/session/replay/replayed_statement.h"
#include "sql/session/statements/statement_environment.h"
#include "transaction/options.h"

namespace quorate::sql {

class BatchRecorder;
class VolatileCallRecorder;

// The queries of the current transaction, with all that the sequencer needs to run them again. Not
// thread-safe.
class ReplayLog final : public CommandEncoder {
 public:
  ReplayLog(StatementEnvironment& environment, ClientChannel& channel);
  ~ReplayLog() override;

  // Calls `run_query`, which runs `portal` in the attached transaction and sends its result.
  void record_query(const Portal& portal, std::uint32_t max_row_count,
                    absl::FunctionRef<ResultSummary()> run_query);
  // For `run_query`, before the first row of an execution that it reads to the end.
  void record_batch(Execution& execution);
  // Whether `run_query` must compute ResultSummary::row_digest.
  [[nodiscard]] bool requires_digests() const {
    return environment_.get_settings().replays_transactions;
  }
  // The transaction has made a constraint immediate. A replay then defers none, which is as strict
  // as any timing.
  void require_immediate_constraints() { has_immediate_constraints_ = true; }
  // Forgets the queries that a retry has discarded.
  void discard_entries_after(CommandId command);
  // For the next transaction.
  void clear_entries();
  // See add_fiber_working_set().
  void prefetch_entries() const;

  std::optional<std::string> encode_commands(const CommandList& commands) override;
  [[nodiscard]] ClusterVersion get_replay_version(const CommandList& commands) const override;
  std::optional<EncodedBatch> encode_batch(CommandId command) override;
  // Returns the recorder of the batch `command`, or null if its rows cannot be replayed. Assigns
  // EncodedBatch::command.
  [[nodiscard]] BatchRecorder* encode_batch_command(CommandId command, std::string& encoded);
  // Its result must come out the same, even if the client has not received it.
  std::optional<std::string> encode_with_result(CommandId command) {
    return encode_entries({command}, command + 1);
  }
  // Encodes the running `portal`, which has no volatile call, with `result` as received.
  [[nodiscard]] std::optional<std::string> encode_portal(const Portal& portal,
                                                         ResultSummary result) const;
  // Replaces the buffered results of the commands that were encoded last. Throws ConflictError if
  // the replay has written nothing after all.
  void replace_output(std::string_view replay_result);

 private:
  struct Entry {
    CommandId command = no_command;
    StatementPointer statement;
    std::shared_ptr<const Settings> settings;
    WallTime statement_time;
    std::uint32_t max_row_count = 0;
    // In values_: its parameters, followed by its volatile calls.
    std::size_t parameters_offset = 0;
    std::size_t calls_offset = 0;
    std::size_t end_offset = 0;
    // The output positions of its rows and CommandComplete.
    std::uint64_t output_begin = 0;
    std::uint64_t output_end = 0;
    FormatList result_formats;
    ResultSummary result;
    // The latest replay returns a new result for it.
    bool awaits_result = false;
    // Null unless it is the transaction's batch.
    std::unique_ptr<BatchRecorder> batch;
  };

  [[nodiscard]] std::string encode_settings(const Settings& settings) const;
  // The results of the commands below `first_replaceable_command` count as received.
  std::optional<std::string> encode_entries(const CommandList& commands,
                                            CommandId first_replaceable_command,
                                            bool is_batch = false);
  void send_result(const Entry& entry, const ReplayedResult& result);

  StatementEnvironment& environment_;
  ClientChannel& channel_;
  // Ascending by command.
  std::vector<Entry> entries_;
  std::string values_;
  // Within record_query(), if the query may be replayed.
  Entry* running_entry_ = nullptr;
  VolatileCallRecorder* running_recorder_ = nullptr;
  bool has_immediate_constraints_ = false;
  // The commands that were encoded last are a batch.
  bool has_encoded_batch_ = false;
};

}  // namespace quorate::sql
