#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <string>
#include <thread>

#include "sql/catalog/descriptors.h"

namespace quorate::sql {

class SchemaService;

// Continues the online changes whose session has gone, with its node or its connection. Every node
// runs one; it takes over a change whose stored position has not moved for a few seconds.
class ChangeSupervisor {
 public:
  // `service` must outlive the supervisor.
  explicit ChangeSupervisor(SchemaService& service);
  ~ChangeSupervisor();

 private:
  void supervise_changes();
  // Updates `positions`, the stored position of each pending change at the previous call.
  void resume_stalled_changes(std::map<Oid, std::string>& positions);

  SchemaService& service_;
  std::mutex mutex_;
  std::condition_variable stop_requested_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace quorate::sql
