#pragma once

#include <atomic>
#include <future>
#include <map>
#include <thread>

#include "runtime/one_shot_event.h"
#include "sql/catalog/schema_service.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// Runs one thread for each enabled subscription whose lock this node gets. Every node has one, so
// another node takes over when the cluster excludes this one. It also drops the publications of
// slots that have ended. Thread-safe.
class SubscriptionSupervisor {
 public:
  // `service` must outlive the supervisor.
  explicit SubscriptionSupervisor(SchemaService& service);
  ~SubscriptionSupervisor();

 private:
  struct Worker;

  void supervise_subscriptions();
  void inspect_subscriptions();
  void run_worker(Worker& worker) const;

  SchemaService& service_;
  OneShotEvent stop_event_;
  // By subscription. Only thread_ uses it.
  std::map<Oid, std::unique_ptr<Worker>> workers_;
  std::thread thread_;
};

}  // namespace quorate::sql
