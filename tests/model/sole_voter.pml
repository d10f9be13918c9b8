/*
 * A sole voter may grow its cluster, and then restarts with its current disk or with the one from
 * before the growth, including the configuration file. Another node dials it with a committed view,
 * which may be stale. Checks that it stops exactly if its disk lacks that view, and that it commits
 * nothing beside a cluster that has grown.
 *
 * WITHOUT_CONTACT lets the election precede the dial, as a partition does. The sole voter's state
 * then equals that of a cluster that never grew, which must commit.
 * Each WITHOUT_ macro must produce a counterexample.
 */

#define MAX_VIEW 3

/* Views are numbered from 1. The cluster has further voters from growth_view on, or never. */
byte committed_view = 1, growth_view, own_view, shown_view;
bool has_contact, is_stopped;

#define has_grown (growth_view != 0)

proctype dial_sole_voter() {
  d_step {
    has_contact = true;
#if defined(WITHOUT_COMPARISON)
    is_stopped = true;
#elif !defined(WITHOUT_STOP)
    is_stopped = shown_view > own_view;
#endif
    assert(!is_stopped || own_view < committed_view)
  }
}

init {
  byte snapshot_view = 1, stale_view = 1;
  do
  :: committed_view < MAX_VIEW -> committed_view++
  :: committed_view < MAX_VIEW && !has_grown -> committed_view++; growth_view = committed_view
  :: !has_grown -> snapshot_view = committed_view
  :: stale_view = committed_view
  :: break
  od;
  /* A rollback of the only voter is outside the fault model. The added voters are current. */
  if
  :: has_grown -> own_view = snapshot_view; shown_view = committed_view
  :: else -> own_view = committed_view; shown_view = stale_view
  fi;
  run dial_sole_voter();
#ifndef WITHOUT_CONTACT
  has_contact;
#endif
  assert(is_stopped || !has_grown)
}
