#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/statements/statement_environment.h"
#include "transaction/replay/replay_executor.h"

namespace quorate::sql {

// Runs the statements of a ReplayLog without their session. It declines those that fail, that need
// the origin's session, that the origin's release may resolve differently, or whose received result
// or volatile calls come out differently.
class StatementReplayer final : public ReplayExecutor {
 public:
  explicit StatementReplayer(Engine::State& engine) : engine_(engine) {}

  std::optional<std::string> execute_commands(Transaction& transaction, std::string_view commands,
                                              ClusterVersion version,
                                              absl::FunctionRef<void()> check_budget) override;

 private:
  struct OriginSession {
    std::shared_ptr<const Settings> settings;
    Oid database_oid = 0;
  };

  [[nodiscard]] std::unique_ptr<StatementEnvironment> take_environment();
  [[nodiscard]] const OriginSession& decode_settings(std::string_view encoded);

  Engine::State& engine_;
  // Created on the executing thread, whose plan cache they use.
  std::vector<std::unique_ptr<StatementEnvironment>> idle_environments_;
  std::map<std::string, OriginSession, std::less<>> settings_by_encoding_;
  std::size_t cached_settings_size_ = 0;
};

}  // namespace quorate::sql
