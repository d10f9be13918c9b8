#pragma once

#include <optional>
#include <random>
#include <string>
#include <utility>
#include <vector>

#include "group/disk_queue.h"
#include "group/messages.h"
#include "group/node_table.h"
#include "group/options.h"

namespace quorate {

struct OutboundGroupMessage {
  std::vector<NodeId> destinations;
  GroupMessage message;
};

struct GroupEffects {
  // Safe to send immediately: what depends on a write is withheld until it is confirmed.
  std::vector<OutboundGroupMessage> messages;
  // Perform it, then call confirm_log_write(). At most one is outstanding.
  std::optional<LogWrite> log_write;
  // Decisions, for the operator's log.
  std::vector<std::string> notices;
  // What only the operator can resolve.
  std::vector<std::string> errors;
};

// What the parts of a GroupMember share.
struct GroupContext {
  const GroupIdentity identity;
  const GroupOptions options;
  const MonotonicTime start_time;
  DiskQueue disk;
  NodeTable nodes{identity};
  std::mt19937_64 random{identity.random_seed};
  MonotonicTime current_time = start_time;
  WallTime wall_time;
  // When this boot was last in a working primary component.
  std::optional<MonotonicTime> last_quorum_time;
  MonotonicTime next_heartbeat_time;
  GroupEffects effects;

  [[nodiscard]] Epoch get_promised_epoch() const { return disk.get_state().promised_epoch; }
  [[nodiscard]] LogPosition get_last_position() const { return disk.get_log().get_last_position(); }
  [[nodiscard]] const View& get_latest_view() const { return disk.get_log().get_latest_view(); }
  [[nodiscard]] bool is_primary() const {
    return last_quorum_time && current_time - *last_quorum_time < options.quorum_loss_timeout;
  }

  // Makes `view`, which becomes the next entry, abandon the positions after this node's log. A
  // seed entry has taken the first abandoned sequence number. A new cluster has none to abandon.
  void start_position_history(View& view) {
    const SequenceNumber last_entry = get_last_position().sequence_number;
    if (last_entry) {
      view.position_history.start_history(get_latest_view().is_seed() ? last_entry - 1 : last_entry,
                                          last_entry + 1, wall_time, random());
    }
  }
  // For a change that peers act on.
  void request_heartbeat() { next_heartbeat_time = current_time; }
  template <typename... Arguments>
  void add_notice(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    effects.notices.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

}  // namespace quorate
