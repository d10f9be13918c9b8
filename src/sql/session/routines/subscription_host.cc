#include "sql/session/routines/subscription_host.h"

#include "sql/catalog/schema_session.h"
#include "sql/session/routines/sessionless_host.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_missing_client() {
  throw_unsupported_in_context("this statement or cursor in a function that a subscription calls");
}

class SubscriptionHost final : public SessionlessHost {
 public:
  using SessionlessHost::SessionlessHost;

  void begin_outermost_call() override {}
  void send_notice(NoticeLevel /*level*/, const SqlError& /*notice*/) override {}

  [[nodiscard]] std::function<void()> create_savepoint() override {
    SchemaSession& schema = SchemaSession::from_context(context_);
    return [this, &schema, savepoint = context_.transaction->create_savepoint(),
            constraint_timing = schema.constraint_timing,
            fired_trigger_count = schema.fired_trigger_count,
            type_change_count = schema.type_change_count] {
      schema.constraint_timing = constraint_timing;
      schema.fired_trigger_count = fired_trigger_count;
      schema.type_change_count = type_change_count;
      context_.transaction->roll_back_to(savepoint);
      schema.finish_rollback_to(savepoint.writes);
    };
  }

  std::uint64_t run_command(const Command& /*command*/,
                            const std::vector<Oid>& /*used_oids*/) override {
    throw_missing_client();
  }

  std::string open_cursor(std::optional<std::string_view> /*name*/, const Command& /*query*/,
                          bool /*is_scrollable*/) override {
    throw_missing_client();
  }

  std::shared_ptr<const Plan> fetch_rows(std::string_view /*name*/, FetchDirection /*direction*/,
                                         std::int64_t /*count*/,
                                         RowVisitor /*visit_row*/) override {
    throw_missing_client();
  }

  void close_cursor(std::string_view /*name*/) override { throw_missing_client(); }
};

}  // namespace

std::unique_ptr<RoutineHost> create_subscription_host(StatementContext& context) {
  return std::make_unique<SubscriptionHost>(context);
}

}  // namespace quorate::sql
