#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "runtime/wait_event.h"

namespace quorate::sql {

struct WaitStage {
  // In views, the slow-query log and the status page.
  std::string_view name;
  WaitEvent event;
};

inline constexpr auto wait_stages = std::to_array<WaitStage>({{"commit", WaitEvent::commit},
                                                              {"lock", WaitEvent::lock},
                                                              {"barrier", WaitEvent::barrier},
                                                              {"disk", WaitEvent::disk_read},
                                                              {"admission", WaitEvent::admission},
                                                              {"queue", WaitEvent::time_slice}});

// Where the time of statements has gone.
struct StatementUsage {
  StatementUsage& operator+=(const StatementUsage& other) {
    duration += other.duration;
    for (std::size_t index = 0; index < wait_stages.size(); ++index) {
      stage_durations[index] += other.stage_durations[index];
    }
    retry_count += other.retry_count;
    return *this;
  }

  // Includes the stages.
  Duration duration{};
  std::array<Duration, wait_stages.size()> stage_durations{};
  // Of statements and of transactions, by the server.
  std::uint64_t retry_count = 0;

  void serialize(auto& archive) {
    archive(duration, retry_count);
    for (Duration& stage_duration : stage_durations) {
      archive(stage_duration);
    }
  }
};

}  // namespace quorate::sql
