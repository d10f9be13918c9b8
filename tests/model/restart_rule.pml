/*
 * The restart rule. Node 0 restarts once with any earlier state of its disk, and nothing detects
 * that. Checks that no two different entries become stable at one index.
 *
 * As in epoch_change.pml, promises and acknowledgements stay available for ever once sent, also
 * those of node 0's earlier process. The other nodes are always confirmed: an unconfirmed one would
 * only remove executions. An epoch has one candidate, and a follower copies its whole log at once.
 *
 * Parameters: NODE_COUNT, MAX_EPOCH, MAX_LENGTH, and the bit masks OLD_NODES and NEW_NODES. If those
 * differ, epoch 1 may change the configuration from the first to the second.
 * Each WITHOUT_ macro removes one part of the rule, and must produce a counterexample.
 */

#define OPENING 1
#define DATA 2
#define ADMITS_NEW_BOOT 3
#define STARTS_CHANGE 4
#define ENDS_CHANGE 5
#define make_entry(epoch, kind) ((epoch) * 8 + (kind))
#define get_kind(entry) ((entry) % 8)

/* The log is the first `length` entries that log_epoch has ordered. */
typedef Disk {
  byte promised_epoch = 1;
  byte log_epoch = 1;
  byte length
}

typedef Epoch {
  bool is_open;
  /* Until the epoch opens: one bit per promise, and the epoch of the candidate's last entry. */
  byte votes;
  byte candidate_log_epoch;
  byte length;
  byte entries[MAX_LENGTH];
  byte stable_length;
  byte acknowledged_length[NODE_COUNT];
  /* Node 0's promise, or its acknowledgement once the epoch is open, counts as unconfirmed. */
  bool has_unconfirmed_vote
}

Disk disks[NODE_COUNT];
Disk snapshot;
Epoch epochs[MAX_EPOCH + 1];
byte stable_entries[MAX_LENGTH];
mtype = { original, copied, unconfirmed, confirmed };
mtype phase = original;

hidden byte entry_index, other, prefix_length, kinds, supporters, is_complete;

#define count_nodes(nodes) (((nodes) & 1) + ((nodes) >> 1 & 1) + ((nodes) >> 2 & 1) + \
    ((nodes) >> 3 & 1) + ((nodes) >> 4 & 1))
#define is_majority(nodes, configured) (2 * count_nodes((nodes) & configured) > count_nodes(configured))
/* The rule: the absent nodes and the unconfirmed node 0 are no majority. */
#define is_quorum(nodes, configured, is_unconfirmed) (is_majority(nodes, configured) && \
    !((is_unconfirmed) && is_majority((31 ^ (nodes)) | 1, configured)))
#define has_kind(kind) ((kinds >> kind & 1) == 1)

inline read_kinds(epoch, entry_count) {
  kinds = 0;
  for (other : 0 .. entry_count - 1) { kinds = kinds | 1 << get_kind(epochs[epoch].entries[other]) }
}

/* Sets is_complete, for the configuration that `kinds` describes. */
inline count_quorum(nodes, is_unconfirmed) {
  if
  :: !has_kind(STARTS_CHANGE) -> is_complete = is_quorum(nodes, OLD_NODES, is_unconfirmed)
#ifndef WITHOUT_JOINT_QUORUM
  :: has_kind(STARTS_CHANGE) && !has_kind(ENDS_CHANGE) ->
     is_complete = is_quorum(nodes, OLD_NODES, is_unconfirmed) && is_quorum(nodes, NEW_NODES, is_unconfirmed)
#endif
  :: else -> is_complete = is_quorum(nodes, NEW_NODES, is_unconfirmed)
  fi
}

#ifdef WITHOUT_RULE_IN_ELECTIONS
#define has_unconfirmed_promise(epoch) false
#else
#define has_unconfirmed_promise(epoch) epochs[epoch].has_unconfirmed_vote
#endif
#ifdef WITHOUT_RULE_IN_STABILITY
#define has_unconfirmed_acknowledgement(epoch) false
#elif defined(WITHOUT_EPOCH_OF_CONFIRMATION)
#define has_unconfirmed_acknowledgement(epoch) (epochs[epoch].has_unconfirmed_vote && phase != confirmed)
#else
#define has_unconfirmed_acknowledgement(epoch) epochs[epoch].has_unconfirmed_vote
#endif

/* What any member may conclude from the acknowledgements, whichever prefix of the log it holds. */
inline update_stability(epoch) {
  for (prefix_length : 1 .. epochs[epoch].length) {
    read_kinds(epoch, prefix_length);
    for (entry_index : epochs[epoch].stable_length .. prefix_length - 1) {
      supporters = 0;
      for (other : 0 .. NODE_COUNT - 1) {
        supporters = supporters | (epochs[epoch].acknowledged_length[other] > entry_index) << other
      }
      count_quorum(supporters, has_unconfirmed_acknowledgement(epoch));
      if
      :: is_complete && epochs[epoch].entries[entry_index] / 8 == epoch -> epochs[epoch].stable_length = entry_index + 1
      :: else
      fi
    }
  }
  for (entry_index : 0 .. epochs[epoch].stable_length - 1) {
    assert(stable_entries[entry_index] == 0 || stable_entries[entry_index] == epochs[epoch].entries[entry_index]);
    stable_entries[entry_index] = epochs[epoch].entries[entry_index]
  }
  /* Merges states that differ only in who acknowledged entries that are already stable. */
  for (other : 0 .. NODE_COUNT - 1) {
    if
    :: epochs[epoch].acknowledged_length[other] <= epochs[epoch].stable_length ->
       epochs[epoch].acknowledged_length[other] = 0
    :: else
    fi
  }
}

inline order_entry(kind) {
  epochs[epoch].entries[epochs[epoch].length] = make_entry(epoch, kind);
  epochs[epoch].length++
}

inline order_entry_once(kind, condition) {
  read_kinds(epoch, epochs[epoch].length);
  if
  :: !has_kind(kind) && (condition) -> order_entry(kind)
  :: else
  fi
}

inline promise_epoch() {
  disks[node].promised_epoch = epoch;
  if
  :: node == 0 -> epochs[epoch].has_unconfirmed_vote = (phase == unconfirmed)
  :: else
  fi
}

#define can_promise (!epochs[epoch].is_open && epoch > disks[node].promised_epoch)
#define has_candidate_highest_log (epochs[epoch].candidate_log_epoch > disks[node].log_epoch || \
    (epochs[epoch].candidate_log_epoch == disks[node].log_epoch && \
     epochs[epoch].length >= disks[node].length))

proctype run_node_in_epoch(byte node; byte epoch) {
end:
  do
  :: d_step { can_promise && epochs[epoch].votes == 0 ->
       promise_epoch();
       epochs[epoch].votes = 1 << node;
       epochs[epoch].candidate_log_epoch = disks[node].log_epoch;
       for (entry_index : 0 .. disks[node].length - 1) {
         epochs[epoch].entries[entry_index] = epochs[disks[node].log_epoch].entries[entry_index]
       }
       epochs[epoch].length = disks[node].length }
  :: d_step { can_promise && has_candidate_highest_log ->
       promise_epoch();
       epochs[epoch].votes = epochs[epoch].votes | 1 << node }
  :: d_step { epochs[epoch].is_open && epoch >= disks[node].promised_epoch ->
       promise_epoch();
       disks[node].log_epoch = epoch;
       disks[node].length = epochs[epoch].length;
       epochs[epoch].acknowledged_length[node] = epochs[epoch].length;
       update_stability(epoch);
       skip }
  od
}

#define can_order (epochs[epoch].is_open && epochs[epoch].length < MAX_LENGTH)

/* A deposed sequencer may go on ordering for ever. */
proctype run_sequencer(byte epoch) {
end:
  do
  :: d_step { epochs[epoch].votes != 0 && epochs[epoch].length < MAX_LENGTH ->
       read_kinds(epoch, epochs[epoch].length);
       count_quorum(epochs[epoch].votes, has_unconfirmed_promise(epoch));
       if
       :: is_complete ->
          epochs[epoch].is_open = true;
          epochs[epoch].votes = 0;
          epochs[epoch].candidate_log_epoch = 0;
          epochs[epoch].has_unconfirmed_vote = false;
          order_entry(OPENING)
       :: else
       fi }
  /* In later epochs the opening entry stands for data, as does a configuration change. */
  :: d_step { can_order && epoch == 1 ->
       order_entry_once((OLD_NODES == NEW_NODES -> DATA : STARTS_CHANGE), true) }
  :: d_step { can_order && OLD_NODES != NEW_NODES ->
       read_kinds(epoch, epochs[epoch].stable_length);
       is_complete = has_kind(STARTS_CHANGE);
       order_entry_once(ENDS_CHANGE, is_complete) }
  :: d_step { epochs[epoch].is_open && phase == confirmed -> update_stability(epoch); skip }
  :: d_step { can_order && phase == unconfirmed -> order_entry_once(ADMITS_NEW_BOOT, true) }
  od
}

#define own_epoch epochs[disks[0].log_epoch]
#ifdef WITHOUT_STABLE_VIEW
#define confirming_length disks[0].length
#else
#define confirming_length \
    (own_epoch.stable_length < disks[0].length -> own_epoch.stable_length : disks[0].length)
#endif
#ifdef WITHOUT_BOOT_IN_VIEW
#define is_admitted (kinds != 0)
#else
#define is_admitted has_kind(ADMITS_NEW_BOOT)
#endif

inline copy_disk(destination, source) {
  destination.promised_epoch = source.promised_epoch;
  destination.log_epoch = source.log_epoch;
  destination.length = source.length
}

init {
  byte node, epoch;
  atomic {
    epochs[1].is_open = true;
    for (epoch : 1 .. MAX_EPOCH) {
      run run_sequencer(epoch);
      for (node : 0 .. NODE_COUNT - 1) { run run_node_in_epoch(node, epoch) }
    }
  }
  d_step { copy_disk(snapshot, disks[0]); phase = copied }
  d_step {
    copy_disk(disks[0], snapshot);
    snapshot.promised_epoch = 0;
    snapshot.log_epoch = 0;
    snapshot.length = 0;
    phase = unconfirmed
  }
end:
  do
  :: d_step { phase == unconfirmed ->
       prefix_length = confirming_length;
       read_kinds(disks[0].log_epoch, prefix_length);
       if
       :: is_admitted -> phase = confirmed; epochs[disks[0].promised_epoch].has_unconfirmed_vote = false
       :: else
       fi }
  od
}
