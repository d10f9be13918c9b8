#pragma once

#include "group/group_member.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"

namespace quorate {

// What nearly every part of a replica depends on. A part's Dependencies add only its own needs.
struct ReplicaCore {
  const ReplicaOptions& options;
  const ProtocolThread& thread;
  GroupMember& group;
};

}  // namespace quorate
