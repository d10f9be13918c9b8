#include "sql/subscription/worker_session.h"

#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

constexpr EffectLimit subscription_limit{
    {Effect::routine_call, Effect::write, Effect::sequence_assignment}, "a subscription"};

}  // namespace

WorkerSession::WorkerSession(const WorkerSetup& setup)
    : setup_(setup),
      standalone_(setup.service, setup.check_interrupts,
                  {.role_oid = setup.subscription.access.owner,
                   .subscription_oid = setup.subscription.oid,
                   .effect_limit = subscription_limit}) {
  standalone_.session.select_database(setup.database_oid);
  standalone_.context.is_replica = true;
}

void WorkerSession::begin_transaction(const std::shared_ptr<const Snapshot>* snapshot) {
  setup_.check_interrupts();
  frame_.reset();
  if (transaction_) {
    standalone_.session.finish_rollback();
  }
  StatementContext& context = standalone_.context;
  context.transaction = &transaction_.emplace(
      setup_.service.get_transaction_manager().begin({.starts_with_write = true,
                                                      .is_replay = snapshot != nullptr,
                                                      .imported_snapshot = snapshot}));
  if (standalone_.memory) {
    standalone_.memory->reset_usage();
  }
  context.evaluation->statement_time = context.evaluation->transaction_time =
      SystemClock().get_wall_time();
  standalone_.session.refresh_catalog();
  frame_.emplace(*transaction_, nullptr);
  const Database* database = context.catalog->find_database(setup_.database_oid);
  if (context.catalog->get_version() != catalog_version_) {
    const Subscription* subscription =
        database != nullptr ? find_by_oid(database->subscriptions, setup_.subscription.oid)
                            : nullptr;
    if (subscription == nullptr || encode(*subscription) != encode(setup_.subscription)) {
      throw WorkerRestart();
    }
    catalog_version_ = context.catalog->get_version();
  }
}

void WorkerSession::commit_transaction() {
  standalone_.session.run_deferred_checks();
  frame_.reset();
  transaction_.value().commit();
  standalone_.context.transaction = nullptr;
  transaction_.reset();
  standalone_.session.finish_commit();
}

Transaction WorkerSession::release_transaction() {
  standalone_.session.run_deferred_checks();
  frame_.reset();
  standalone_.context.transaction = nullptr;
  standalone_.session.finish_rollback();
  return std::exchange(transaction_, std::nullopt).value();
}

SubscriptionState WorkerSession::read_state() {
  return read_subscription_state(transaction_.value(), setup_.subscription.oid);
}

void WorkerSession::write_state(const SubscriptionState& state) {
  transaction_.value().put(make_subscription_state_key(setup_.subscription.oid), encode(state));
}

void WorkerSession::edit_subscription(CatalogEditor& editor,
                                      absl::FunctionRef<void(Subscription&)> edit) const {
  Database database = editor.get_catalog().get_database();
  edit(*find_by_oid(database.subscriptions, setup_.subscription.oid));
  editor.put_descriptor(std::move(database));
}

}  // namespace quorate::sql
