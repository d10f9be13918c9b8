#pragma once

// The replicated audit trail. See docs/audit.md and docs/formats/rows.md.

#include <string>

#include "common/time.h"
#include "sql/ddl/utility.h"
#include "sql/session/session.h"

namespace quorate::sql {

struct AuditEvent {
  // The node's clock when it submitted the commit.
  WallTime commit_time;
  std::string node_name;
  // The role that logged in. Empty for a command of the administrator's certificate.
  std::string role_name;
  std::string current_role_name;
  std::string client_address;
  std::string database_name;
  std::string command_tag;
  std::string statement;

  void serialize(auto& archive) {
    archive(commit_time, node_name, role_name, current_role_name, client_address, database_name,
            command_tag, statement);
  }
};

// Writes the event with the current time, and returns its key. Below cluster version 6, writes
// nothing and returns an empty string.
std::string write_audit_event(Transaction& transaction, AuditEvent event);
// The same as mutations, for a log entry that is no transaction's.
[[nodiscard]] std::string encode_audit_mutations(AuditEvent event);

// Removes some of the events that were committed before `time`, and returns their number.
std::uint64_t remove_audit_events(Transaction& transaction, WallTime time);

// execute_utility_statement(), plus an event in the same transaction if the statement has changed
// anything in the catalog but temporary objects.
std::string execute_audited_statement(Session::State& session, const ParsedStatement& statement,
                                      UtilityClient& client, const UtilityOptions& options);

// Gives the transaction's events the current time. Call it right before the commit.
void stamp_audit_events(Session::State& session);

// quorate.audit_events
[[nodiscard]] Relation make_audit_events_view();

}  // namespace quorate::sql
