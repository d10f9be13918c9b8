#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simulated_node.h"

namespace quorate::simulation {

// Clients on every node that lock a row or an advisory key, hold it, and then commit under it or
// release it. Checks that nothing else commits on the key between a grant and the commit that names
// it, and that an advisory lock lasts while its node stays a synced member. Some requests also hold
// the other row FOR KEY SHARE.
class LockWorkload {
 public:
  LockWorkload(const Environment& environment, const NodeList& nodes)
      : environment_(environment), nodes_(nodes) {}

  void start() { run_step(); }
  // The running clients continue.
  void stop() { is_stopped_ = true; }
  // Whether every client has ended and no synced node knows of a lock.
  [[nodiscard]] bool is_finished() const;

 private:
  struct Client {
    SimulatedNode& node;
    std::uint64_t generation = 0;
    std::uint64_t state_change_count = 0;
    bool is_advisory = false;
    std::size_t key_index = 0;
    LockId owner;
    std::shared_ptr<const LockTicket> ticket;
    LockMode mode = LockMode::exclusive;
    bool has_parent = false;
    bool was_node_absent = false;
    // What the node had applied when it saw the grant.
    SequenceNumber grant_sequence_number;
    bool is_committing = false;
    bool is_finished = false;

    [[nodiscard]] std::string get_key() const {
      return (is_advisory ? "\xFF" : "") + format_key(key_index);
    }
    [[nodiscard]] std::string get_parent_key() const { return format_key(1 - key_index); }
  };
  struct HoldingPeriod {
    SequenceNumber grant;
    SequenceNumber commit;
    LockMode mode;
  };

  void run_step();
  void start_client(SimulatedNode& node);
  void advance_client(Client& client);
  void submit_commit(Client& client);
  void add_holding_period(const std::string& key, HoldingPeriod period);

  Environment environment_;
  const NodeList& nodes_;
  bool is_stopped_ = false;
  std::list<Client> clients_;
  // By key, for each commit under its lock.
  std::map<std::string, std::vector<HoldingPeriod>> holding_periods_;
};

}  // namespace quorate::simulation
