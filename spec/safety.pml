/* Safety without any timing: every ballot is certified from the start, anyone may stand
 * for it, and every word and log ever sent may still arrive.
 *
 * By default only a minority is at fault at a time. With RESETS any replica may fail, and any
 * ballot may be a reset's, with or without grounds. SURVEY adds survey.pml. */

#ifndef HOLES
#define HOLES 0
#endif
#define SPAN (APPENDS + 1)

#include "state.pml"
#include "rules.pml"
#include "network.pml"

byte wipes, holes;			/* marks, and data directories alone, lost so far */
byte chosen[BALLOTS + 1];		/* the highest committed entry of each ballot */

/* APPENDS bounds the writes and admissions of all ballots together. */
#define APPENDED(b) ((b) <= BALLOTS && ballot[(b) % (BALLOTS + 1)].length > 0 -> \
                     ballot[(b) % (BALLOTS + 1)].length - 1 : 0)
#define ROOM   (APPENDED(1) + APPENDED(2) + APPENDED(3) + APPENDED(4) < APPENDS)
#define WRITES true

#ifdef RESETS
#define MAJORITY_FAULTS true
#else
#define MAJORITY_FAULTS false
#endif
#define on_eviction() REQUIRE(no_eviction, MAJORITY_FAULTS)

#define ANNOUNCED(a, b) (ballot[b].last_reset > (a) && ballot[b].epoch > ballot[a].epoch)

hidden byte entry, counter, earlier, later;

inline check(s) {
	/* Whatever anybody could count as committed, from any tip, is taken as acknowledged. */
	earlier = replica[s].promise;
	for (counter : OPENING(earlier) .. LATEST(earlier)) {
		for (entry : OPENING(earlier) .. counter) {
			chosen[earlier] = (entry > chosen[earlier] && COMMITTED(entry, counter) -> entry : chosen[earlier])
		}
	}
	/* Every later leader holds it, unless a later reset announces that it may not. Commits
	 * are made of leaders' logs, so this also says that they never fork. */
	for (earlier : 1 .. BALLOTS) {
		for (later : earlier + 1 .. BALLOTS) {
			if
			:: chosen[earlier] != EMPTY && ballot[later].length > 0 && !ANNOUNCED(earlier, later) ->
				entry = OPENING(later);
				require_in_log(no_loss, entry, chosen[earlier])
			:: else
			fi
		}
	}
	REQUIRE(no_reset, MAJORITY_FAULTS || ELECT(replica))
}

#include "replica.pml"

#define SOUND(s, but) ((s) == (but) || replica[s].voter && replica[s].whole)
#define MAY_FAIL      (MAJORITY_FAULTS || ALL(SOUND, me))
/* Where evictions can happen, one incarnation is left for them. */
#define MAY_WIPE      (MAY_FAIL && wipes < WIPES && ME.incarnation < 2 - MAJORITY_FAULTS)

proctype Adversary(byte me) {
end:	do
	:: d_step { REBOOT_MATTERS(me) -> reboot(me) }
	:: d_step { MAY_WIPE -> wipes++; lose_mark(me) }
	:: d_step { MAY_FAIL && holes < HOLES && ME.whole && ME.head != EMPTY -> holes++; lose_data(me) }
	od
}

#ifdef SURVEY
#include "survey.pml"
#endif

init {
	byte s;
	atomic {
		for (s : 1 .. BALLOTS) {
			ballot[s].owner = ANYONE;
			if
			:: ballot[s].era = ballot[s - 1].era
#ifdef RESETS
			:: s > 1 -> ballot[s].era = ballot[s - 1].era + 1; ballot[s].resets = true
			:: ballot[s - 1].resets -> ballot[s].era = ballot[s - 1].era; ballot[s].resets = true
#endif
			fi
		}
		/* A settled group: seat 0 leads ballot 1, and all hold its opening entry. */
		ballot[1].owner = 0;
		ballot[1].length = 1;
		for (s : 0 .. SEATS - 1) {
			d_step {
				replica[s].here = true; replica[s].voter = true; replica[s].whole = true;
				replica[s].promise = 1; replica[s].head = 1;
				publish(s); skip
			}
			run Replica(s); run Adversary(s)
		}
		chosen[1] = 1;
#ifdef SURVEY
		run Surveyor()
#endif
	}
}
