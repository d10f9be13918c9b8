#include "fault_injector.h"

#include <algorithm>

#include "group/durable_state.h"
#include "log/segment.h"
#include "replication/recovery/recovery.h"
#include "violation.h"

namespace quorate::simulation {

namespace {

using namespace std::chrono_literals;

struct LogContents {
  DurableState durable_state;
  LogState log_state;
  LogCondition condition;
};

LogContents inspect_log(const SimulatedFileSystem::Contents& files) {
  SimulatedFileSystem directory(0);
  directory.restore_contents(files);
  const auto log = Log::open(directory).value();
  const std::string& metadata = log->get_recovery().metadata;
  return {metadata.empty() ? DurableState{} : decode<DurableState>(metadata), log->get_state(),
          log->get_recovery().condition};
}

}  // namespace

void FaultInjector::start() {
  schedule_next_fault();
  // Most bugs need a fault in the middle of a transition, which random times rarely hit.
  environment_.model.set_transition_observer([this](std::size_t node_index) {
    Random& random = environment_.scheduler.get_random();
    if (random.draw_percent(environment_.parameters.transition_fault_percent)) {
      schedule_unless_frozen(draw_duration(random, 0s, random.draw_percent(50) ? 100us : 20ms),
                             [this, node_index] { inject_fault(*nodes_[node_index]); });
    }
  });
}

void FaultInjector::freeze() {
  spdlog::info("simulator: freeze faults");
  is_frozen_ = true;
  environment_.network.set_conditions({});
  for (const auto& node : nodes_) {
    operator_.set_restart_time(node->get_index(), Duration::max());
    node->extend_disk_hang();
  }
}

void FaultInjector::repair_nodes(NodeSet nodes) {
  spdlog::info("simulator: repair nodes={}", fmt::join(list_node_indexes(nodes), ","));
  environment_.network.set_links_cut(nodes, nodes, false);
  for (const std::size_t index : list_node_indexes(nodes)) {
    nodes_[index]->clear_faults();
    operator_.set_restart_time(index, 0s);
  }
}

void FaultInjector::schedule_next_fault() {
  Random& random = environment_.scheduler.get_random();
  const Duration mean_interval = environment_.parameters.mean_fault_interval;
  // Bursts put a fault inside the recovery from the previous one.
  schedule_unless_frozen(
      draw_duration(random, 0s, random.draw_percent(25) ? 60ms : 2 * mean_interval), [this] {
        inject_fault(draw_node());
        schedule_next_fault();
      });
}

void FaultInjector::schedule_unless_frozen(Duration delay, Task task) {
  environment_.scheduler.schedule(delay, [this, task = std::move(task)]() mutable {
    if (!is_frozen_) {
      workload_.record_connectivity();
      task();
    }
  });
}

Duration FaultInjector::draw_fault_duration() {
  Random& random = environment_.scheduler.get_random();
  return draw_duration(
      random, 0s, random.draw_percent(25) ? 200ms : environment_.parameters.max_fault_duration);
}

SimulatedNode& FaultInjector::draw_node() {
  Random& random = environment_.scheduler.get_random();
  if (SimulatedNode* sequencer = random.draw_percent(35) ? operator_.find_sequencer() : nullptr) {
    return *sequencer;
  }
  const auto indexes = list_node_indexes(operator_.get_configured_nodes());
  return *nodes_[random.draw_element(indexes)];
}

NodeSet FaultInjector::draw_side(const SimulatedNode& node) {
  Random& random = environment_.scheduler.get_random();
  NodeSet side;
  side.set(node.get_index());
  for (std::uint64_t count = random.draw_between(0, operator_.get_configured_nodes().count() / 2);
       count > 0; --count) {
    side.set(draw_node().get_index());
  }
  return side;
}

void FaultInjector::inject_fault(SimulatedNode& node) {
  Random& random = environment_.scheduler.get_random();
  const FaultKind kind = random.draw_element(environment_.parameters.fault_kinds);
  switch (kind) {
    case FaultKind::crash:
      return crash_node(node, random.draw_percent(70));
    case FaultKind::crash_during_disk_write:
      spdlog::info("simulator: fail_disk node=n{}", node.get_index());
      return node.fail_disk_after(random.draw_below(20));
    case FaultKind::total_power_loss:
      for (const std::size_t index : list_node_indexes(operator_.get_provisioned_nodes())) {
        crash_node(*nodes_[index], true);
      }
      return;
    case FaultKind::graceful_restart:
      return restart_gracefully(node);
    case FaultKind::pause:
      spdlog::info("simulator: pause node=n{}", node.get_index());
      return set_temporarily(node, &SimulatedNode::set_paused);
    case FaultKind::hung_disk:
      spdlog::info("simulator: hang_disk node=n{}", node.get_index());
      return set_temporarily(node, &SimulatedNode::set_disk_hung);
    case FaultKind::full_disk:
      spdlog::info("simulator: fill_disk node=n{}", node.get_index());
      return set_temporarily(node, &SimulatedNode::set_disk_full);
    case FaultKind::wiped_disk:
    case FaultKind::restored_disk:
    case FaultKind::rolled_back_disk:
    case FaultKind::damaged_disk:
      return lose_disk(node, kind);
    case FaultKind::all_disks_copied:
      return copy_all_disks();
    case FaultKind::partition:
    case FaultKind::one_way_partition: {
      const NodeSet side = random.draw_percent(50) ? draw_side(node) : ~draw_side(node);
      return cut_links(side, ~side, kind == FaultKind::partition, draw_fault_duration());
    }
    case FaultKind::cut_links: {
      const NodeSet side = draw_side(draw_node());
      const bool is_symmetric = random.draw_percent(70);
      return cut_links(NodeSet().set(node.get_index()), side, is_symmetric, draw_fault_duration());
    }
    case FaultKind::flapping: {
      const NodeSet side = draw_side(node);
      return flap_links(side, random.draw_between(2, 6));
    }
    case FaultKind::degraded_network:
      return degrade_network();
    case FaultKind::wrong_clock:
      return set_wrong_clock();
    case FaultKind::wrong_time_server:
      return set_all_clocks_wrong();
    case FaultKind::monotonic_clock_jump:
      return advance_monotonic_clock();
    case FaultKind::runtime_directory_error:
      spdlog::info("simulator: fail_runtime_directory node=n{}", node.get_index());
      return node.fail_runtime_directory();
    case FaultKind::configuration_change:
      return operator_.change_configuration();
    case FaultKind::stalled_submission:
      spdlog::info("simulator: stall_submission node=n{}", node.get_index());
      return node.stall_submission();
    case FaultKind::isolated_sequencer:
      return isolate_sequencer();
    case FaultKind::late_submissions:
      return delay_submissions_past_election();
    case FaultKind::disjoint_configuration:
      return request_disjoint_configuration();
    case FaultKind::damaged_storage:
      return damage_storage(node);
    case FaultKind::lost_storage:
      return lose_storage(node);
  }
}

void FaultInjector::submit_on_nodes(NodeSet nodes, void (Workload::*submit)(SimulatedNode&)) {
  for (const std::size_t index : list_node_indexes(nodes)) {
    if (nodes_[index]->is_synced()) {
      (workload_.*submit)(*nodes_[index]);
    }
  }
}

// Reads on the sequencer while the others elect its successor and write.
void FaultInjector::isolate_sequencer() {
  SimulatedNode* sequencer = operator_.find_sequencer();
  if (sequencer == nullptr) {
    return;
  }
  const NodeSet side = NodeSet().set(sequencer->get_index());
  cut_links(side, ~side, true, 600ms);
  for (Duration delay = 200ms; delay < 500ms; delay += 40ms) {
    schedule_unless_frozen(delay, [this, sequencer, side] {
      submit_on_nodes(~side, &Workload::submit_probe);
      if (sequencer->is_running()) {
        workload_.submit_barrier(*sequencer);
      }
    });
  }
}

// Copies of these submissions arrive in a later epoch, often at the same sequencer.
void FaultInjector::delay_submissions_past_election() {
  environment_.network.set_conditions(
      {.duplication_percent = 100, .reordering_percent = 50, .max_extra_delay = 2s});
  submit_on_nodes(NodeSet().set(), &Workload::submit_marker);
  schedule_unless_frozen(20ms, [this] { environment_.network.set_conditions({}); });
  schedule_unless_frozen(80ms,
                         [this] { cut_links(NodeSet().set(), NodeSet().set(), false, 550ms); });
}

// Cuts the sequencer off, and asks it to remove all other nodes before it notices.
void FaultInjector::request_disjoint_configuration() {
  const SimulatedNode* sequencer = operator_.find_sequencer();
  if (sequencer == nullptr || operator_.get_recovering_nodes()[sequencer->get_index()]) {
    return;
  }
  Configuration configuration;
  configuration.nodes.set(sequencer->get_index());
  configuration.weights[sequencer->get_index()] = 1;
  cut_links(configuration.nodes, ~configuration.nodes, true, draw_fault_duration());
  operator_.request_configuration(configuration);
}

void FaultInjector::crash_node(SimulatedNode& node, bool loses_power) {
  node.crash(loses_power);
  operator_.set_restart_time(node.get_index(),
                             environment_.scheduler.get_time() + draw_fault_duration());
}

void FaultInjector::restart_gracefully(SimulatedNode& node) {
  if (!node.is_running()) {
    return;
  }
  spdlog::info("simulator: leave node=n{}", node.get_index());
  node.get_replica().leave_group(
      [this, &node, generation = node.get_generation()](const absl::Status&) {
        environment_.scheduler.schedule(0s, [this, &node, generation] {
          if (generation == node.get_generation()) {
            is_frozen_ ? node.crash(false) : crash_node(node, false);
          }
        });
      });
}

void FaultInjector::set_temporarily(SimulatedNode& node, void (SimulatedNode::*set_fault)(bool)) {
  (node.*set_fault)(true);
  schedule_unless_frozen(draw_fault_duration(), [&node, set_fault] {
    spdlog::info("simulator: end a fault of node=n{}", node.get_index());
    (node.*set_fault)(false);
  });
}

void FaultInjector::lose_disk(SimulatedNode& node, FaultKind kind) {
  const std::size_t index = node.get_index();
  Random& random = environment_.scheduler.get_random();
  // Restoring every node from an old backup is a deliberate rollback, which loses commits.
  const bool needs_backup = kind == FaultKind::restored_disk || kind == FaultKind::rolled_back_disk;
  if (needs_backup && loses_any_disk_ && index == 0) {
    kind = FaultKind::wiped_disk;
  } else if (needs_backup && !backups_[index]) {
    back_up_disk(node);
    schedule_unless_frozen(draw_fault_duration(), [this, &node, kind] { lose_disk(node, kind); });
    return;
  }
  const bool has_cluster = !environment_.model.get_decided_view().nodes.empty();
  if (!has_cluster || (!loses_any_disk_ && !operator_.is_voting_quorum(~NodeSet().set(index)))) {
    return;
  }
  // The fault model excludes a rollback in place while another disk lacks data.
  const NodeSet other_nodes = ~NodeSet().set(index);
  if ((operator_.get_rolled_back_nodes() & other_nodes).any() ||
      (kind == FaultKind::rolled_back_disk && operator_.is_any_node_recovering(other_nodes))) {
    return;
  }
  if (kind != FaultKind::damaged_disk || random.draw_percent(70)) {
    crash_node(node, kind == FaultKind::damaged_disk && random.draw_percent(50));
  }
  operator_.record_disk_loss(index);
  if (kind == FaultKind::restored_disk || kind == FaultKind::rolled_back_disk) {
    kind == FaultKind::rolled_back_disk ? roll_back_disk(node) : restore_backup(node, false);
    if (random.draw_percent(60)) {
      node.reboot_host();
    }
  } else if (kind == FaultKind::damaged_disk) {
    damage_log(node);
  } else if (const std::uint64_t choice = random.draw_below(10); choice == 0) {
    spdlog::info("simulator: wipe_storage node=n{}", index);
    node.get_disk().storage = make_memory_storage();
  } else if (choice == 1) {
    spdlog::info("simulator: wipe_log node=n{}", index);
    node.get_disk().log_directory->restore_contents({});
  } else {
    spdlog::info("simulator: wipe_disk node=n{}", index);
    node.wipe_disk();
  }
}

// Any number of nodes may have a damaged block, and all of them still count as voters.
void FaultInjector::damage_storage(SimulatedNode& node) {
  spdlog::info("simulator: damage_storage node=n{}", node.get_index());
  crash_node(node, false);
  node.get_disk().is_storage_damaged = true;
}

// The node still counts as a voter, provided that any other node can replace its storage.
void FaultInjector::lose_storage(SimulatedNode& node) {
  crash_node(node, false);
  Disk& disk = node.get_disk();
  const auto [state, log_state, condition] =
      inspect_log(disk.log_directory->copy_durable_contents());
  const auto can_donate = [&](std::size_t index) {
    return nodes_[index]->get_disk().storage->get_flushed_position() >= log_state.base_position;
  };
  if (!state.stable_view.nodes.empty() &&
      contains_position(log_state, std::max(state.stable_position, log_state.base_position)) &&
      contains_position(log_state, disk.storage->get_applied_state().position) &&
      std::ranges::all_of(list_node_indexes(operator_.get_configured_nodes()), can_donate)) {
    spdlog::info("simulator: lose_storage node=n{}", node.get_index());
    disk.storage = make_memory_storage();
    disk.is_storage_damaged = false;
    // As after a discard for a checkpoint that no node can supply any more.
    if (environment_.scheduler.get_random().draw_percent(30)) {
      const LogPosition position{log_state.last_position.epoch,
                                 log_state.last_position.sequence_number + 1};
      disk.storage->begin_staging({.state = {position}, .files = {{"rows", 2}}}).IgnoreError();
      disk.storage->stage_chunk(0, "?").IgnoreError();
    }
  }
}

// As when a stopped cluster moves to other machines: nothing is lost, but no node can know that.
void FaultInjector::copy_all_disks() {
  if (operator_.is_any_node_recovering() || !operator_.is_voting_quorum(NodeSet().set())) {
    return;
  }
  spdlog::info("simulator: copy_all_disks");
  for (const std::size_t index : list_node_indexes(operator_.get_provisioned_nodes())) {
    crash_node(*nodes_[index], false);
    operator_.record_disk_loss(index);
    SimulatedFileSystem& directory = *nodes_[index]->get_disk().log_directory;
    directory.restore_contents(directory.copy_contents());
  }
}

void FaultInjector::back_up_disk(const SimulatedNode& node) {
  spdlog::info("simulator: back_up node=n{}", node.get_index());
  const Disk& disk = node.get_disk();
  backups_[node.get_index()] = {disk.log_directory->copy_contents(),
                                disk.storage->copy_flushed_state()};
}

void FaultInjector::roll_back_disk(SimulatedNode& node) {
  restore_backup(node, true);
  operator_.record_rollback(node.get_index());
}

void FaultInjector::back_up_all_disks() {
  for (const std::size_t index : list_node_indexes(operator_.get_provisioned_nodes())) {
    nodes_[index]->crash(false);
    back_up_disk(*nodes_[index]);
  }
}

LogPosition FaultInjector::read_last_position(std::size_t node_index) const {
  return inspect_log(nodes_[node_index]->get_disk().log_directory->copy_contents())
      .log_state.last_position;
}

void FaultInjector::restore_all_disks(bool keeps_identity, NodeSet skipped_nodes) {
  for (const std::size_t index :
       list_node_indexes(operator_.get_provisioned_nodes() & ~skipped_nodes)) {
    nodes_[index]->crash(false);
    nodes_[index]->reboot_host();
    restore_backup(*nodes_[index], keeps_identity);
    // A heartbeat in flight would expose the rollback to some nodes, which then wait for the rest.
    operator_.set_restart_time(index, environment_.scheduler.get_time() + 1s);
  }
}

void FaultInjector::restore_backup(SimulatedNode& node, bool keeps_identity) {
  spdlog::info("simulator: restore_disk node=n{} keeps_identity={}", node.get_index(),
               keeps_identity);
  std::optional<Backup>& backup = backups_[node.get_index()];
  const Incarnation incarnation = inspect_log(backup->log_files).durable_state.incarnation;
  operator_.record_faulty_incarnation(incarnation);
  node.forbid_incarnation(keeps_identity ? Incarnation{} : incarnation);
  SimulatedFileSystem& directory = *node.get_disk().log_directory;
  keeps_identity ? directory.roll_back_contents(backup->log_files)
                 : directory.restore_contents(backup->log_files);
  node.get_disk().storage = backup->storage->copy_flushed_state();
  if (environment_.scheduler.get_random().draw_percent(50)) {
    backup.reset();
  }
}

void FaultInjector::damage_log(SimulatedNode& node) {
  Random& random = environment_.scheduler.get_random();
  SimulatedFileSystem& directory = *node.get_disk().log_directory;
  SimulatedFileSystem::Contents files = directory.copy_contents();
  node.expect_disk_errors();
  const LogContents original = inspect_log(files);
  operator_.record_faulty_incarnation(original.durable_state.incarnation);
  // A running node's damage is in a closed segment, which it does not write.
  const std::uint64_t choice = node.is_running() ? 9 : random.draw_below(10);
  if (choice == 0) {
    spdlog::info("simulator: damage node=n{} file=manifests", node.get_index());
    directory.overwrite_file("manifest-a", "");
    directory.overwrite_file("manifest-b", "");
    return;
  }
  std::erase_if(files, [](const auto& file) {
    return !file.first.ends_with(".segment") || file.second.empty();
  });
  if (node.is_running() && !files.empty()) {
    files.erase(std::prev(files.end()));
  }
  if (files.empty()) {
    return;
  }
  auto& [name, contents] = choice < 6 ? *files.rbegin() : random.draw_element(files);
  // Damage to the last write resembles a torn tail.
  const std::size_t end_offset =
      log_format::find_segment_tail(*directory.open_file(name, OpenMode::existing).value(),
                                    log_format::parse_segment_name(name).value(), name)
          .value()
          .end_offset;
  const std::size_t offset = end_offset > 0 && random.draw_percent(40)
                                 ? end_offset - 1
                                 : random.draw_below(contents.size());
  const bool is_truncated = random.draw_percent(50);
  spdlog::info("simulator: damage node=n{} file={} offset={} is_truncated={}", node.get_index(),
               name, offset, is_truncated);
  contents[offset] ^= 0x10;
  directory.overwrite_file(name, is_truncated ? contents.substr(0, offset) : contents);
  const LogContents damaged = inspect_log(directory.copy_contents());
  QUORATE_EXPECT(damaged.condition == LogCondition::damaged ||
                     (damaged.durable_state == original.durable_state &&
                      damaged.log_state.last_position == original.log_state.last_position),
                 "P1", "n{} would take the damage at offset {} of {} for a torn tail",
                 node.get_index(), offset, name);
}

void FaultInjector::cut_links(NodeSet senders, NodeSet receivers, bool is_symmetric,
                              Duration duration) {
  const auto set_cut = [this, senders, receivers, is_symmetric](bool is_cut) {
    const NodeSet provisioned = operator_.get_provisioned_nodes();
    spdlog::info("simulator: {} links {} {} {}", is_cut ? "cut" : "heal",
                 fmt::join(list_node_indexes(senders & provisioned), ","),
                 is_symmetric ? "<->" : "->",
                 fmt::join(list_node_indexes(receivers & provisioned), ","));
    environment_.network.set_links_cut(senders, receivers, is_cut);
    if (is_symmetric) {
      // NOLINTNEXTLINE(readability-suspicious-call-argument): the reverse direction.
      environment_.network.set_links_cut(receivers, senders, is_cut);
    }
  };
  set_cut(true);
  schedule_unless_frozen(duration, [set_cut] { set_cut(false); });
}

void FaultInjector::flap_links(NodeSet side, std::uint64_t remaining_count) {
  Random& random = environment_.scheduler.get_random();
  const Duration cut_duration = draw_duration(random, 100ms, 1s);
  cut_links(side, ~side, true, cut_duration);
  if (remaining_count > 1) {
    schedule_unless_frozen(
        cut_duration + draw_duration(random, 10ms, 700ms),
        [this, side, remaining_count] { flap_links(side, remaining_count - 1); });
  }
}

void FaultInjector::degrade_network() {
  Random& random = environment_.scheduler.get_random();
  const NetworkConditions conditions{
      .max_jitter = draw_duration(random, 0ms, 40ms),
      .loss_percent = random.draw_below(40),
      .duplication_percent = random.draw_below(30),
      .reordering_percent = random.draw_below(25),
      .max_extra_delay = draw_duration(random, 10ms, random.draw_percent(50) ? 300ms : 3s),
  };
  spdlog::info("simulator: degrade_network loss_percent={} max_extra_delay_us={}",
               conditions.loss_percent, conditions.max_extra_delay.count());
  environment_.network.set_conditions(conditions);
  schedule_unless_frozen(2 * draw_fault_duration(), [this] {
    spdlog::info("simulator: restore_network");
    environment_.network.set_conditions({});
  });
}

// Always the same node. Its clock can be outvoted only if every quorum has another node's too.
void FaultInjector::set_wrong_clock() {
  if (wrong_clock_node_ == nullptr) {
    wrong_clock_node_ = &draw_node();
  }
  const Parameters& parameters = environment_.parameters;
  if (parameters.configuration.nodes.count() < 3 ||
      std::ranges::count(parameters.fault_kinds, FaultKind::configuration_change) > 0) {
    environment_.model.allow_wrong_timestamps();
  }
  environment_.model.allow_expiry_lag();
  const Duration error = draw_duration(environment_.scheduler.get_random(), 0h, 48h) - 24h;
  spdlog::info("simulator: set_clock node=n{} error_s={}", wrong_clock_node_->get_index(),
               error / 1s);
  wrong_clock_node_->set_wall_clock_error(error);
}

// The first error waits until the start of the cluster no longer counts as a restart.
void FaultInjector::set_all_clocks_wrong() {
  const auto indexes = list_node_indexes(operator_.get_configured_nodes());
  if (!has_set_all_clocks_) {
    if (!std::ranges::all_of(indexes, [&](std::size_t index) {
          return nodes_[index]->has_seen_expiry_clock_advance();
        })) {
      return;
    }
    has_set_all_clocks_ = true;
    environment_.model.begin_wrong_time_server();
  }
  const auto set_errors = [this, indexes](Duration error) {
    spdlog::info("simulator: set_all_clocks error_s={}", error / 1s);
    for (const std::size_t index : indexes) {
      nodes_[index]->set_wall_clock_error(error);
    }
  };
  set_errors(draw_duration(environment_.scheduler.get_random(), 0h, 60h) - 12h);
  schedule_unless_frozen(draw_fault_duration(), [set_errors] { set_errors(0s); });
}

// Always the same node.
void FaultInjector::advance_monotonic_clock() {
  if (wrong_clock_node_ == nullptr) {
    wrong_clock_node_ = &draw_node();
  }
  spdlog::info("simulator: advance_monotonic_clock node=n{}", wrong_clock_node_->get_index());
  wrong_clock_node_->advance_monotonic_clock(2h);
}

}  // namespace quorate::simulation
