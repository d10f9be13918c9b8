#include "sql/session/replay/replay_log.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "common/codec.h"
#include "runtime/fiber.h"
#include "sql/functions/volatile_results.h"
#include "sql/planner/plan_body.h"
#include "sql/routines/replay_eligibility.h"
#include "sql/session/replay/batch_rows.h"
#include "sql/types/storage_encoding.h"
#include "transaction/limits.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

constexpr std::size_t initial_entry_capacity = 2;
constexpr std::size_t max_entry_count = 1024;
constexpr std::size_t initial_values_capacity = 127;
constexpr std::size_t initial_request_capacity = 511;

std::size_t estimate_encoded_size(std::span<const Value> values) {
  std::size_t size = values.size_bytes();
  for (const Value& value : values) {
    size += value.get_heap_size();
  }
  return size;
}

// A request has neither a preparation time nor the domains of parameters.
bool is_encodable(const Portal& portal, std::size_t used_size,
                  std::size_t max_size = max_replay_size) {
  const CompiledStatement& statement = *portal.statement;
  return statement.text.size() <= max_replay_size &&
         used_size + estimate_encoded_size(portal.parameters) <= max_size &&
         !statement.literal_context && statement.plan->parameter_domains.empty();
}

bool is_large_batch(const Portal& portal, std::size_t used_size, const StatementContext& context) {
  const Plan& plan = *portal.statement->plan;
  return !context.is_in_block && plan.is_writing && plan.body != nullptr &&
         is_encodable(portal, used_size, max_batch_parameter_size) &&
         find_batch_plan(*plan.body).has_value();
}

}  // namespace

ReplayLog::ReplayLog(StatementEnvironment& environment, ClientChannel& channel)
    : environment_(environment), channel_(channel) {}

ReplayLog::~ReplayLog() = default;

void ReplayLog::record_query(const Portal& portal, std::uint32_t max_row_count,
                             absl::FunctionRef<ResultSummary()> run_query) {
  Transaction& transaction = *environment_.get_context().transaction;
  const bool is_small = is_encodable(portal, values_.size());
  const CommandId command =
      entries_.size() < max_entry_count &&
              (is_small || is_large_batch(portal, values_.size(), environment_.get_context()))
          ? transaction.begin_traced_command()
          : no_command;
  if (command == no_command) {
    run_query();
    return;
  }
  EvaluationContext& evaluation = environment_.get_evaluation();
  Entry entry{.command = command,
              .statement = portal.statement,
              .settings = environment_.share_settings(),
              .statement_time = evaluation.statement_time,
              .max_row_count = max_row_count,
              .parameters_offset = values_.size(),
              .output_begin = channel_.get_output_position(),
              .result_formats = portal.result_formats};
  values_.reserve(initial_values_capacity);
  for (const Value& value : portal.parameters) {
    append_stored_value(values_, value);
  }
  entry.calls_offset = values_.size();

  const std::size_t max_size = max_replay_size + (is_small ? 0 : values_.size());
  bool is_replayable = false;
  const auto get_role = [this] { return get_replacing_role(environment_.get_context()); };
  VolatileCallRecorder recorder(values_, max_size, get_role);
  recorder.permits_routines = true;
  evaluation.volatile_call_handler = &recorder;
  running_entry_ = &entry;
  running_recorder_ = &recorder;
  const absl::Cleanup end_command = [&] {
    evaluation.volatile_call_handler = nullptr;
    running_entry_ = nullptr;
    running_recorder_ = nullptr;
    // The other statements are not replayed around routines whose effects are not listed.
    if (!is_replayable && transaction.get_statement_effects().contains(Effect::routine_call)) {
      transaction.record_effect(Effect::origin_dependency);
    }
    transaction.end_traced_command(is_replayable);
  };
  entry.result = run_query();
  // A suspended portal returns the other rows of its first execution, which no replay compares.
  is_replayable = !portal.execution && values_.size() <= max_size &&
                  can_replay_statement(transaction.get_statement_effects());
  if (const bool is_forced = entry.settings->forced_retry >= ForcedRetry::rows;
      entry.batch &&
      (!is_replayable || !entry.batch->is_complete() ||
       !(is_forced ? entry.batch->get_row_count() > 0 : entry.batch->has_many_rows()))) {
    transaction.get_trace().cancel_batch();
    entry.batch.reset();
  }
  entry.end_offset = values_.size();
  entry.output_end = channel_.get_output_position();
  entries_.reserve(initial_entry_capacity);
  entries_.push_back(std::move(entry));
}

// The client of a block receives each result before the commit, and a final run reads ahead of the
// row that it changes.
void ReplayLog::record_batch(Execution& execution) {
  const StatementContext& context = environment_.get_context();
  if (running_entry_ == nullptr || context.is_in_block || !execution.is_batch() ||
      context.transaction->get_statement_run() == StatementRun::final ||
      context.transaction->get_cluster_version() < ClusterVersion::v6) {
    return;
  }
  running_entry_->batch = std::make_unique<BatchRecorder>(
      context.transaction->get_trace(),
      running_entry_->calls_offset - running_entry_->parameters_offset);
  BatchRecorder* batch = running_entry_->batch.get();
  running_recorder_->observe_call = [batch](std::string_view record) {
    batch->record_volatile_call(record);
  };
  execution.set_batch_handler(*batch);
}

void ReplayLog::discard_entries_after(CommandId command) {
  while (!entries_.empty() && entries_.back().command > command) {
    entries_.pop_back();
  }
  values_.resize(entries_.empty() ? 0 : entries_.back().end_offset);
}

// The allocator gives the next transaction of this thread the same memory, still in the cache. By
// this session's next transaction it would have left it.
void ReplayLog::clear_entries() {
  entries_ = std::vector<Entry>();
  std::string().swap(values_);
  has_immediate_constraints_ = false;
}

void ReplayLog::prefetch_entries() const {
  add_fiber_working_set(entries_.data(),
                        std::min(entries_.size(), initial_entry_capacity) * sizeof(Entry));
}

// The replay reads a later snapshot than the retained commands, which is unobservable only where
// their reads are validated. READ COMMITTED permits it for the results that follow the other reads.
std::optional<std::string> ReplayLog::encode_commands(const CommandList& commands) {
  const Transaction& transaction = *environment_.get_context().transaction;
  const CommandId untraced_reader = transaction.find_last_untraced_reader(commands);
  if (untraced_reader != no_command && !transaction.is_read_committed()) {
    return std::nullopt;
  }
  return encode_entries(commands,
                        std::max(untraced_reader, transaction.find_last_outdated_reader(commands)));
}

BatchRecorder* ReplayLog::encode_batch_command(CommandId command, std::string& encoded) {
  const auto entry = std::ranges::find(entries_, command, &Entry::command);
  if (entry == entries_.end() || !entry->batch ||
      entry->output_begin < channel_.get_flushed_position()) {
    return nullptr;
  }
  std::optional<std::string> statement = encode_entries({command}, command, /*is_batch=*/true);
  if (!statement) {
    return nullptr;
  }
  encoded = *std::move(statement) + encode(entry->batch->get_plan_digest());
  return entry->batch.get();
}

std::optional<EncodedBatch> ReplayLog::encode_batch(CommandId command) {
  EncodedBatch encoded;
  const BatchRecorder* batch = encode_batch_command(command, encoded.command);
  if (batch == nullptr || !batch->fits_in_request()) {
    return std::nullopt;
  }
  std::vector<BatchRowId> rows(batch->get_row_count());
  std::iota(rows.begin(), rows.end(), 1);
  encoded.row_inputs = batch->encode_rows(rows);
  return encoded;
}

std::string ReplayLog::encode_settings(const Settings& settings) const {
  const Oid database_key = get_database_key(environment_.get_context().database_oid);
  return encode(settings.session_role_oid, settings.role_oid, settings.values) +
         (database_key != 0 ? encode(database_key) : "");
}

std::optional<std::string> ReplayLog::encode_portal(const Portal& portal,
                                                    ResultSummary result) const {
  if (!is_encodable(portal, 0)) {
    return std::nullopt;
  }
  std::string parameters;
  for (const Value& value : portal.parameters) {
    append_stored_value(parameters, value);
  }
  const std::string settings = encode_settings(environment_.get_settings());
  const EvaluationContext& evaluation = environment_.get_evaluation();
  return encode(ReplayHeader{environment_.get_catalog().get_version(), evaluation.transaction_time},
                ReplayedStatement{.settings = settings,
                                  .text = portal.statement->text,
                                  .parameter_types = portal.statement->plan->parameter_types,
                                  .parameters = parameters,
                                  .statement_time = evaluation.statement_time,
                                  .received_result = result});
}

std::optional<std::string> ReplayLog::encode_entries(const CommandList& commands,
                                                     CommandId first_replaceable_command,
                                                     bool is_batch) {
  has_encoded_batch_ = is_batch;
  std::string encoded;
  encoded.reserve(initial_request_capacity);
  Encoder encoder(encoded);
  encoder(ReplayHeader{environment_.get_catalog().get_version(),
                       environment_.get_evaluation().transaction_time});
  if (has_immediate_constraints_) {
    encoder(ReplayedStatement{.text = immediate_constraints_text});
  }
  if (is_batch) {
    encoder(ReplayedStatement{.text = batch_text});
  }
  const std::string_view values = values_;
  const Settings* settings = nullptr;
  for (Entry& entry : entries_) {
    const bool is_selected = std::ranges::binary_search(commands, entry.command);
    const bool is_received = entry.command < first_replaceable_command ||
                             entry.output_begin < channel_.get_flushed_position();
    entry.awaits_result = is_selected && !is_received;
    if (!is_selected) {
      continue;
    }
    if ((is_received && !entry.settings->replays_transactions) ||
        encoded.size() > max_replay_size) {
      return std::nullopt;
    }
    const std::string changed_settings =
        std::exchange(settings, entry.settings.get()) == entry.settings.get()
            ? std::string()
            : encode_settings(*settings);
    encoder(ReplayedStatement{
        .settings = changed_settings,
        .text = entry.statement->text,
        .parameter_types = entry.statement->plan->parameter_types,
        .parameters = values.substr(0, entry.calls_offset).substr(entry.parameters_offset),
        .max_row_count = entry.max_row_count,
        .statement_time = entry.statement_time,
        .volatile_calls =
            is_batch ? "" : values.substr(0, entry.end_offset).substr(entry.calls_offset),
        .received_result = is_received ? std::optional(entry.result) : std::nullopt});
  }
  return encoded;
}

ClusterVersion ReplayLog::get_replay_version(const CommandList& commands) const {
  ClusterVersion version = environment_.get_context().transaction->get_cluster_version();
  for (const Entry& entry : entries_) {
    if (version < latest_cluster_version && std::ranges::binary_search(commands, entry.command)) {
      const auto& body = entry.statement->plan->body;
      version =
          std::max({version, body != nullptr ? body->min_replay_version : latest_cluster_version,
                    entry.settings->value_settings.get_min_cluster_version()});
    }
  }
  return version;
}

void ReplayLog::replace_output(std::string_view replay_result) {
  const auto first_entry = std::ranges::find_if(entries_, &Entry::awaits_result);
  if (first_entry == entries_.end()) {
    return;
  }
  const std::uint64_t base_position = first_entry->output_begin;
  const std::string old_output = channel_.retract_output(base_position);
  const std::string batch_result =
      has_encoded_batch_ ? first_entry->batch->merge_results(replay_result) : std::string();
  Decoder results(has_encoded_batch_ ? batch_result : replay_result);
  std::size_t kept_offset = 0;
  for (const Entry& entry : entries_) {
    if (entry.awaits_result) {
      channel_.restore_output(std::string_view(old_output)
                                  .substr(0, entry.output_begin - base_position)
                                  .substr(kept_offset));
      kept_offset = entry.output_end - base_position;
      ReplayedResult result;
      results(result);
      send_result(entry, result);
    }
  }
  channel_.restore_output(std::string_view(old_output).substr(kept_offset));
}

void ReplayLog::send_result(const Entry& entry, const ReplayedResult& result) {
  const Plan& plan = *entry.statement->plan;
  if (plan.returns_rows) {
    const absl::Cleanup restore_settings = [this, settings = environment_.share_settings()] {
      environment_.use_settings(settings);
    };
    environment_.use_settings(entry.settings);
    std::vector<Value> row(plan.columns.size());
    std::string_view encoded_rows = result.rows;
    for (std::uint64_t index = 0; index < result.row_count; ++index) {
      std::ranges::generate(row, [&encoded_rows] { return read_stored_value(encoded_rows); });
      channel_.send_row(row, {plan.columns, entry.result_formats}, environment_.get_evaluation());
    }
    if (entry.max_row_count != 0 && result.row_count == entry.max_row_count) {
      channel_.send_portal_suspended();
      return;
    }
  }
  std::string tag;
  append_command_tag(tag, plan.command, result.row_count);
  channel_.send_command_complete(tag);
}

}  // namespace quorate::sql
