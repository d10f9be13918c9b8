/*
 * Epoch change, restart and disk loss in a cluster of three nodes. Checks that an epoch has one
 * sequencer, and that no two different entries become stable at one index.
 *
 * Messages are modelled by their effect. An epoch's log, promises and acknowledgements stay
 * available for ever once sent, and any node may act on them at any later step, or never. That
 * covers delay, loss, duplication and partitions. A sequencer's log runs ahead of its own disk,
 * which copies from it like any other member's.
 *
 * Parameters: MAX_EPOCH, MAX_LENGTH, and LOSES_DISK (node 0 may lose its disk once).
 * Each WITHOUT_ macro removes one rule, and must produce a counterexample.
 */

#define CLUSTER_SIZE 3
/* Voting identities: the three original disks, and the replacement of node 0's. */
#define NEW_DISK 3
#define get_identity(node) (((node) == 0 && has_new_incarnation) -> NEW_DISK : (node))

/* An entry is its epoch and its kind. */
#define OPENING 1
#define DATA 2
#define OTHER_DATA 3
#define NAMES_NEW_DISK 4
#define ADMITS_NEW_DISK 5
#define make_entry(epoch, kind) ((epoch) * 8 + (kind))
#define get_epoch(entry) ((entry) / 8)
#define get_kind(entry) ((entry) % 8)

typedef Log {
  byte length;
  byte entries[MAX_LENGTH]
}
/* Epoch 1's opening entry is stable on all nodes, and is left out of the logs. */
#define get_last_epoch(log) (log.length == 0 -> 1 : get_epoch(log.entries[log.length - 1]))

typedef Node {
  Log disk;
  byte promised_epoch = 1;
  bool is_sequencer;
  /* Of a candidate: one bit per identity that has promised. Zero for other nodes. */
  byte votes
}

typedef Epoch {
  bool is_open;
  Log ordered;
  byte stable_length;
  byte acknowledged_length[CLUSTER_SIZE + 1]
}

Node nodes[CLUSTER_SIZE];
Epoch epochs[MAX_EPOCH + 1];
Log stable;
bool has_lost_disk;
bool has_new_incarnation;

hidden byte entry_index, prefix_length, identity, supporters, voters, naming_length;

#define own_log nodes[node].disk
#define own_epoch epochs[nodes[node].promised_epoch]

#ifdef WITHOUT_QUORUM
#define is_quorum(identities) ((identities) != 0)
#else
#define is_quorum(identities) (((identities) & ((identities) - 1)) != 0)
#endif

#ifdef WITHOUT_EPOCH_RANK
#define is_at_least(log, other) (log.length >= other.length)
#elif defined(WITHOUT_HIGHEST_LOG)
#define is_at_least(log, other) true
#else
#define is_at_least(log, other) (get_last_epoch(log) > get_last_epoch(other) || \
    (get_last_epoch(log) == get_last_epoch(other) && log.length >= other.length))
#endif

/* Sets `voters` and naming_length from the views among the first entry_count entries. */
inline read_view(log, entry_count) {
  voters = 7;
  naming_length = 0;
  for (entry_index : 0 .. entry_count - 1) {
    if
    :: get_kind(log.entries[entry_index]) == NAMES_NEW_DISK -> voters = 6; naming_length = entry_index + 1
    :: get_kind(log.entries[entry_index]) == ADMITS_NEW_DISK -> voters = 14
    :: else
    fi
  }
}

inline truncate_log(log, new_length) {
  do
  :: log.length > new_length -> log.length--; log.entries[log.length] = 0
  :: else -> break
  od
}

inline append_entry(log, entry) {
  log.entries[log.length] = entry;
  log.length++
}

inline copy_log(destination, source) {
  for (entry_index : 0 .. MAX_LENGTH - 1) { destination.entries[entry_index] = source.entries[entry_index] }
  destination.length = source.length
}

inline promise_epoch(epoch) {
  nodes[node].promised_epoch = epoch;
  nodes[node].is_sequencer = false;
  nodes[node].votes = 0
}

#ifdef WITHOUT_OPENING_ENTRY
#define includes_opening_entry(epoch, entry_index) true
#else
#define includes_opening_entry(epoch, entry_index) \
    (get_epoch(epochs[epoch].ordered.entries[entry_index]) == epoch)
#endif

/* What any member may conclude from the acknowledgements, whichever prefix of the log it holds. */
inline update_stability(epoch) {
  for (prefix_length : 1 .. epochs[epoch].ordered.length) {
    read_view(epochs[epoch].ordered, prefix_length);
    for (entry_index : epochs[epoch].stable_length .. prefix_length - 1) {
      supporters = 0;
      for (identity : 0 .. NEW_DISK) {
        supporters = supporters | ((epochs[epoch].acknowledged_length[identity] > entry_index) << identity)
      }
      if
      :: is_quorum(supporters & voters) && includes_opening_entry(epoch, entry_index) ->
         epochs[epoch].stable_length = entry_index + 1
      :: else
      fi
    }
  }
  /* Merges states that differ only in who acknowledged entries that are already stable. */
  for (identity : 0 .. CLUSTER_SIZE - 1) {
    if
    :: epochs[epoch].acknowledged_length[identity] <= epochs[epoch].stable_length ->
       epochs[epoch].acknowledged_length[identity] = 0
    :: else
    fi
  }
  for (entry_index : 0 .. epochs[epoch].stable_length - 1) {
    if
    :: entry_index == stable.length -> append_entry(stable, epochs[epoch].ordered.entries[entry_index])
    :: else -> assert(stable.entries[entry_index] == epochs[epoch].ordered.entries[entry_index])
    fi
  }
}

#ifdef WITHOUT_PROMISE_CHECK
#define can_follow(epoch) (epoch <= MAX_EPOCH && epochs[epoch].is_open)
#else
#define can_follow(epoch) \
    (epoch <= MAX_EPOCH && epochs[epoch].is_open && epoch >= nodes[node].promised_epoch)
#endif

/* Truncates from the first entry that differs, or else syncs one more. Then acknowledges. */
inline follow_epoch(epoch) {
  if
  :: epoch > nodes[node].promised_epoch || nodes[node].votes != 0 -> promise_epoch(epoch)
  :: else
  fi;
  prefix_length = 0;
  do
  :: prefix_length < own_log.length &&
     get_epoch(own_log.entries[prefix_length]) ==
         get_epoch(epochs[epoch].ordered.entries[prefix_length]) -> prefix_length++
  :: else -> break
  od;
  if
#ifndef WITHOUT_TRUNCATION
  :: prefix_length < own_log.length -> truncate_log(own_log, prefix_length)
#endif
  :: else ->
     if
     :: own_log.length < epochs[epoch].ordered.length ->
        append_entry(own_log, epochs[epoch].ordered.entries[own_log.length])
     :: else
     fi
  fi;
  if
  :: own_log.length > epochs[epoch].acknowledged_length[get_identity(node)] &&
     includes_opening_entry(epoch, own_log.length - 1) ->
     epochs[epoch].acknowledged_length[get_identity(node)] = own_log.length
  :: else
  fi;
  update_stability(epoch)
}

#define can_vote_for(candidate) (nodes[candidate].votes != 0 && \
    nodes[candidate].promised_epoch > nodes[node].promised_epoch && \
    is_at_least(nodes[candidate].disk, own_log))

inline vote_for(candidate) {
  promise_epoch(nodes[candidate].promised_epoch);
  nodes[candidate].votes = nodes[candidate].votes | (1 << get_identity(node))
}

inline try_open_epoch() {
  read_view(own_log, own_log.length);
  if
  :: is_quorum(nodes[node].votes & voters) ->
     assert(!own_epoch.is_open);
     nodes[node].votes = 0;
     nodes[node].is_sequencer = true;
     own_epoch.is_open = true;
     copy_log(own_epoch.ordered, own_log);
     append_entry(own_epoch.ordered, make_entry(nodes[node].promised_epoch, OPENING))
  :: else
  fi
}

#define can_order (nodes[node].is_sequencer && own_epoch.ordered.length < MAX_LENGTH)
#define order_entry(kind) \
    append_entry(own_epoch.ordered, make_entry(nodes[node].promised_epoch, kind))

inline try_admit_new_disk() {
  read_view(own_epoch.ordered, own_epoch.ordered.length);
  if
#ifdef WITHOUT_STABLE_ADMISSION
  :: voters == 7 -> order_entry(ADMITS_NEW_DISK)
#else
  :: voters == 7 -> order_entry(NAMES_NEW_DISK)
  :: voters == 6 && own_epoch.stable_length >= naming_length &&
     own_epoch.acknowledged_length[NEW_DISK] >= naming_length -> order_entry(ADMITS_NEW_DISK)
#endif
  :: else
  fi
}

inline restart_node() {
#ifdef WITHOUT_DURABLE_PROMISE
  nodes[node].promised_epoch = get_last_epoch(own_log);
#endif
#ifdef WITHOUT_SYNC
  prefix_length = own_log.length - (own_log.length > 0);
  truncate_log(own_log, prefix_length);
#endif
#ifdef WITHOUT_NEW_EPOCH_AFTER_RESTART
  if
  :: nodes[node].is_sequencer && own_log.length < MAX_LENGTH ->
     copy_log(own_epoch.ordered, own_log);
     order_entry(OTHER_DATA)
  :: else
  fi
#else
  promise_epoch(nodes[node].promised_epoch)
#endif
}

inline lose_disk() {
  has_lost_disk = true;
#ifndef WITHOUT_NEW_INCARNATION
  has_new_incarnation = true;
#endif
  truncate_log(own_log, 0);
  promise_epoch(1)
}

proctype run_node(byte node) {
  do
  :: d_step { nodes[node].promised_epoch < MAX_EPOCH ->
       promise_epoch(nodes[node].promised_epoch + 1);
       nodes[node].votes = 1 << get_identity(node) }
  :: d_step { can_vote_for((node + 1) % CLUSTER_SIZE) -> vote_for((node + 1) % CLUSTER_SIZE) }
  :: d_step { can_vote_for((node + 2) % CLUSTER_SIZE) -> vote_for((node + 2) % CLUSTER_SIZE) }
  :: d_step { nodes[node].votes != 0 && own_log.length < MAX_LENGTH -> try_open_epoch() }
  /* In later epochs the opening entry stands for data, which keeps the search small. */
  :: d_step { can_order && nodes[node].promised_epoch == 1 &&
       own_epoch.ordered.length < 2 - LOSES_DISK -> order_entry(DATA) }
  :: d_step { can_order && has_new_incarnation -> try_admit_new_disk() }
  :: d_step { can_follow(1) -> follow_epoch(1); skip }
  :: d_step { can_follow(2) -> follow_epoch(2); skip }
  :: d_step { can_follow(3) -> follow_epoch(3); skip }
#if MAX_EPOCH >= 4
  :: d_step { can_follow(4) -> follow_epoch(4); skip }
#endif
  :: d_step { restart_node() }
  :: d_step { LOSES_DISK && node == 0 && !has_lost_disk -> lose_disk() }
  od
}

init {
  atomic {
    epochs[1].is_open = true;
    /* Nodes 1 and 2 are symmetric. */
    if
    :: LOSES_DISK -> nodes[0].is_sequencer = true
    :: nodes[1].is_sequencer = true
    fi;
    run run_node(0);
    run run_node(1);
    run run_node(2)
  }
}
