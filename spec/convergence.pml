/* Convergence and closure from every well-formed state with OLD_BALLOTS ballots and at
 * most OLD_ENTRIES entries. Faults have stopped and the channels are flushed. Replicas
 * interleave freely, but a timer fires only when nothing else can happen.
 *
 * ONE_DOWN keeps a replica down for ever, and GIVE_UP resets in doubt. POWER_CUT boots every
 * replica first, and starts only from states in which a majority is whole and not blank.
 * NONE_RETURNED leaves out the starting states in which a replica has returned. */

#define SYNCHRONOUS
#define BALLOTS (OLD_BALLOTS + 2)
#define SPAN    5	/* three heads, a tip, and the entry being appended */

#include "state.pml"
#include "rules.pml"
#include "network.pml"

#define DEAD  0	/* the incarnations that an old roster can name */
#define ALIVE 1

byte newest = OLD_BALLOTS;	/* the highest certified ballot */
byte settled_in;		/* the ballot in which the group first settled */
bool written;			/* a client has written since */

/* A leader appends once its ballot has committed something. No bound may hold it back here:
 * that could hide a run that never converges. */
#define ROOM          COMMITTED(OPENING(ME.promise), TIP(me))
#define WRITES        (settled_in && !written)
#define MAY_EVICT     true
#define on_eviction() skip
/* A candidate of the starting state may reset without grounds. */
#define GROUNDS(absent) true
#define CALLS_ROLL(b)   ROLL_CALL(replica)

/* Converged: one leader, and every running replica is a whole voter that follows it.
 * Settled: and no write is in flight, so there is one log. */
#define FOLLOWS(s, b) (!replica[s].here || replica[s].voter && replica[s].whole && \
                       replica[s].promise == (b) && BALLOT(replica[s].head) == (b) && LISTED(s, LATEST(b)))
#define HOLDS(s, b)   (!replica[s].here || replica[s].head == LATEST(b))
#define CONVERGED(b)  (ballot[b].owner != LAPSED && ballot[b].length > 0 && ALL(FOLLOWS, b))
bool settled;

/* With flushed channels the rules read only entries that are somebody's head or tip.
 * Deleting the rest, and closing up, lets runs from different starts meet. */
#define NAMES(s, e) (replica[s].here && (replica[s].head == (e) || TIP(s) == (e)))
#define READS(s, e) (NAMES(s, e) && (replica[s].whole || LEADER(s)))
#define NEEDY(s)    ((!replica[s].voter && replica[s].promise <= i) << (s))
#define CLOSE_UP(s) replica[s].head = replica[s].head - (BALLOT(replica[s].head) == i && replica[s].head > j)
inline collect_garbage() {
	for (i : 1 .. newest) {
		j = LATEST(i);
		do
		:: j < OPENING(i) -> break
		:: j >= OPENING(i) && !SOME(NAMES, j) ->
			for (walk : j .. LATEST(i) - 1) { roster[walk] = roster[walk + 1] }
			roster[LATEST(i)] = 0;
			ballot[i].length--;
			CLOSE_UP(0); CLOSE_UP(1); CLOSE_UP(2);
			j--
		:: else -> roster[j] = (SOME(READS, j) -> roster[j] : 0); j--
		od;
		ballot[i].base = EMPTY;
		ballot[i].last_reset = 0;
		ballot[i].last_call = 0;
		ballot[i].founders = (ballot[i].length > 0 -> ballot[i].founders & (NEEDY(0) | NEEDY(1) | NEEDY(2)) : 0);
		ballot[i].resets = ballot[i].resets && CONTESTED(i)
	}
}

inline check(_s) {
	collect_garbage();
	i = (replica[0].here -> replica[0].promise : replica[1].promise);
	REQUIRE(closure, !settled_in || CONVERGED(settled_in));
	written = written || settled && !ALL(HOLDS, i);
	settled = CONVERGED(i) && ALL(HOLDS, i);
	settled_in = (settled -> i : settled_in)
}

#include "replica.pml"

#ifndef GIVE_UP
#define GIVE_UP false
#endif
/* The precaution and giving up both wait for longer than an election or a roll call takes. */
#define CAN_GO_ON  (ELECT(replica) || ROLL_CALL(replica))
#define WILL_RESET (RESET(replica) || !CAN_GO_ON && (GIVE_UP || MAY_TAKE_PRECAUTION(COUNT(USABLE, replica, _))))

inline campaign(me) {
	REQUIRE(within_bounds, newest < BALLOTS);
#if defined(POWER_CUT) && !defined(ONE_DOWN)
	REQUIRE(no_reset, CAN_GO_ON);
#endif
	newest++;
	ballot[newest].resets = !CAN_GO_ON;
	stand(me, newest);
	finish_step(me)
}

#define ABLE(s)         (replica[s].voter && replica[s].whole && LISTED(s, replica[s].head))
#define MAY_CAMPAIGN(s) (replica[s].here && !SOME(WORKING, _) && \
                         (ELECT(replica) && ABLE(s) || ROLL_CALL(replica) && replica[s].whole || WILL_RESET))

proctype Timers() {
end:	do
	:: atomic { timeout && MAY_CAMPAIGN(0) -> d_step { campaign(0) } }
	:: atomic { timeout && MAY_CAMPAIGN(1) -> d_step { campaign(1) } }
	:: atomic { timeout && MAY_CAMPAIGN(2) -> d_step { campaign(2) } }
	od
}

#include "arbitrary.pml"

inline power_cut() {
	for (s : 0 .. SEATS - 1) {
		d_step { step_down(s); AFTER_BOOT(s) }
	}
	s = 0
}

init {
	atomic {
		arbitrary_state();
#ifdef POWER_CUT
		power_cut();
#endif
		d_step { check(0); SHOW(0); SHOW(1); SHOW(2) }
		run Timers();
		if :: replica[0].here -> run Replica(0) :: else fi;
		if :: replica[1].here -> run Replica(1) :: else fi;
		if :: replica[2].here -> run Replica(2) :: else fi
	}
}

/* Every step changes the state, so no run idles and no fairness need be assumed. */
ltl converges { <>[] settled }
