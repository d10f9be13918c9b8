#include "sql/upgrade/upgrade_service.h"

#include <algorithm>
#include <utility>

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "replication/status.h"
#include "runtime/fiber.h"
#include "runtime/thread_name.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/job_attempts.h"
#include "sql/catalog/standalone_context.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/context/identity_scope.h"
#include "sql/definitions/stored_definition.h"
#include "sql/types/logged_error.h"
#include "sql/upgrade/deadline_verification.h"
#include "sql/upgrade/definition_conversion.h"
#include "sql/upgrade/index_verification.h"
#include "sql/upgrade/preparation.h"
#include "sql/upgrade/rule_activation.h"
#include "sql/upgrade/step_scanner.h"

namespace quorate::sql {
namespace {

constexpr Duration poll_interval = std::chrono::milliseconds(5);
constexpr Duration initial_delay = std::chrono::milliseconds(500);
// A node that loses a step waits longer than the winner, so one node does most of the work.
constexpr Duration retry_delay = std::chrono::seconds(1);
constexpr Duration idle_delay = std::chrono::seconds(5);
constexpr Duration error_delay = std::chrono::seconds(30);

bool is_catalog_prepared(Transaction& transaction, const Catalog& catalog) {
  return transaction.contains(upgrade_prepared_key) && catalog.get_header().has_version_5_rules &&
         std::ranges::none_of(catalog.get_relations(),
                              [](const auto& entry) { return has_text_definition(*entry.second); });
}

std::function<void()> make_interrupt_check(const std::stop_token& stop_token) {
  return [&stop_token] {
    if (stop_token.stop_requested()) {
      throw NotSyncedError();
    }
  };
}

std::vector<std::string> list_unverified_keys(Transaction& transaction) {
  std::vector<std::string> keys;
  // Indexes come first, because writers may be waiting for them.
  for (const std::string_view prefix : {unverified_index_prefix, unverified_deadlines_prefix}) {
    for (Cursor cursor = transaction.scan_prefix(prefix, ScanDirection::forward, step_read_mode);
         cursor.next();) {
      keys.emplace_back(cursor.get_key());
    }
  }
  return keys;
}

void run_unless_suspended(const std::string& job_name, const StatementContext& context,
                          absl::FunctionRef<void()> step) {
  JobAttempts& attempts = SchemaSession::from_context(context).get_service().get_job_attempts();
  if (!attempts.try_run_attempt(job_name, step)) {
    throw std::runtime_error(fmt::format("job {} is suspended", job_name));
  }
}

}  // namespace

struct UpgradeService::CatalogJob {
  std::string name;
  ConversionProgress (*commit_step)(StatementContext&);
  std::string_view completion_message;
  bool is_complete = false;
};

UpgradeService::UpgradeService(SchemaService& schema_service, const FunctionRegistry& functions)
    : schema_service_(schema_service),
      functions_(functions),
      thread_([this](const std::stop_token& stop_token) { run_jobs(stop_token); }) {}

void UpgradeService::wait_until_prepared() {
  for (; !is_prepared_; sleep_for(poll_interval)) {
    Transaction transaction =
        schema_service_.get_transaction_manager().begin({.allows_stale_reads = true});
    if (!read_catalog_header(transaction)) {
      return;
    }
    if (is_catalog_prepared(transaction, *schema_service_.get_catalog(transaction))) {
      is_prepared_ = true;
      return;
    }
    transaction.check_primary();
    // The next session makes the thread try again. This one is not authenticated yet.
    if (has_failed_step_.exchange(false)) {
      throw SqlError(SqlState::cannot_connect_now,
                     "the catalog of an earlier release cannot be converted; see the node's log");
    }
    const std::lock_guard lock(mutex_);
    is_step_requested_ = true;
    step_requested_.notify_one();
  }
}

bool UpgradeService::sleep_between_steps(Duration duration, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  step_requested_.wait_for(lock, stop_token, duration, [this] { return is_step_requested_; });
  is_step_requested_ = false;
  return !stop_token.stop_requested();
}

void UpgradeService::run_jobs(const std::stop_token& stop_token) {
  CatalogJob conversion{"convert-definitions", commit_conversion_step,
                        "no definition is left to convert after an upgrade"};
  CatalogJob activation{"activate-rules", commit_activation_step,
                        "every index follows the rules of cluster version 5"};
  set_thread_name("upgrade");
  if (schema_service_.get_transaction_manager().get_node_kind() != NodeKind::voter) {
    return;
  }
  CommitHistory history(schema_service_.get_transaction_manager());
  std::size_t failure_count = 0;
  bool has_logged_completion = false;
  for (Duration delay = initial_delay; sleep_between_steps(delay, stop_token);) {
    const MonotonicTime start_time = SystemClock().get_monotonic_time();
    has_failed_step_ = false;
    try {
      if (Transaction transaction = schema_service_.get_transaction_manager().begin();
          !read_catalog_header(transaction)) {
        continue;
      }
      if (run_preparation_step() || run_catalog_step(conversion, stop_token) ||
          run_catalog_step(activation, stop_token) ||
          commit_verification_step(history, failure_count, stop_token)) {
        delay = std::min(SystemClock().get_monotonic_time() - start_time, retry_delay);
        continue;
      }
      // An online rewrite can make an index with duplicates unverified again.
      delay = activation.is_complete ? idle_delay : retry_delay;
      if (!std::exchange(has_logged_completion, true)) {
        spdlog::info("no table is left to verify after an upgrade");
      }
    } catch (const TransactionError&) {
      ++failure_count;
      delay = retry_delay;
    } catch (const std::exception& error) {
      spdlog::warn("cannot verify an inherited table: error={:?}", format_logged_error(error));
      has_failed_step_ = true;
      ++failure_count;
      delay = error_delay;
    }
  }
}

bool UpgradeService::run_preparation_step() {
  Transaction transaction = schema_service_.get_transaction_manager().begin();
  if (transaction.contains(upgrade_prepared_key)) {
    return false;
  }
  StandaloneContext standalone(schema_service_, nullptr);
  standalone.context.transaction = &transaction;
  standalone.session.refresh_catalog();
  commit_preparation_step(standalone.context);
  return true;
}

bool UpgradeService::run_catalog_step(CatalogJob& job, const std::stop_token& stop_token) {
  if (job.is_complete) {
    return false;
  }
  Transaction transaction = schema_service_.get_transaction_manager().begin();
  StandaloneContext standalone(schema_service_, make_interrupt_check(stop_token));
  standalone.context.transaction = &transaction;
  standalone.context.functions = &functions_;
  standalone.session.refresh_catalog();
  ConversionProgress progress{};
  run_unless_suspended(job.name, standalone.context,
                       [&] { progress = job.commit_step(standalone.context); });
  if (progress == ConversionProgress::complete) {
    job.is_complete = true;
    spdlog::info("{}", job.completion_message);
  }
  return progress == ConversionProgress::committed;
}

bool UpgradeService::commit_verification_step(CommitHistory& history, std::size_t failure_count,
                                              const std::stop_token& stop_token) {
  // A step must lose to the removal of an entry that it has not yet written.
  Transaction transaction =
      schema_service_.get_transaction_manager().begin({.allows_revalidation = false});
  const std::vector<std::string> keys = list_unverified_keys(transaction);
  if (keys.empty()) {
    return false;
  }
  StandaloneContext standalone(schema_service_, make_interrupt_check(stop_token));
  standalone.context.transaction = &transaction;
  standalone.context.functions = &functions_;
  standalone.session.refresh_catalog();
  const std::string& key = keys[failure_count % keys.size()];
  const std::string job_name = "verify-inherited-" + absl::BytesToHexString(key);
  if (key.starts_with(unverified_index_prefix) &&
      schema_service_.get_job_attempts().is_suspended(job_name)) {
    // This ends the verification of a function's index without reading a row.
    const IdentityScope restricted(standalone.context, {.effect_limit = no_user_code});
    commit_index_step(standalone.context, key);
    return true;
  }
  run_unless_suspended(job_name, standalone.context, [&] {
    if (key.starts_with(unverified_index_prefix)) {
      commit_index_step(standalone.context, key);
    } else {
      commit_deadline_step(standalone.context, key, history);
    }
  });
  return true;
}

}  // namespace quorate::sql
