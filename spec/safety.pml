/* Safety without any timing: any replica may stand for any unused ballot at any moment, and
 * every vote and log ever sent may still arrive.
 *
 * Kills are unlimited. BOOTS, ROLLBACKS (boots on an old disk), WIPES and HOLES bound the other
 * faults. Any replica may boot, but only a minority is damaged at a time. The switches:
 *
 *   PRECAUTION    a ballot may be a reset's, which opens if the precaution allows it
 *   LOSSY         a reset may lose writes, if its epoch announces that
 *   RESETS        LOSSY, and a reset needs no grounds, and wipes and holes may damage a majority
 *   ANY_DAMAGE    old disks too may damage a majority. A roll call may then lose writes, if its epoch
 *                 announces that
 *   ANY_WINNER    every ballot exists from the start, and its winner may be the last to promise it.
 *                 That is more than can happen, and lets three seats reach elections that really take
 *                 five. There are then no roll calls, which rely on the candidate promising first.
 *   LATE_COMMITS  demands that the precaution keep even what commits after it has opened
 *   NO_READS      reads are not checked, so that the search of a mutant goes on to a lost write
 *   SURVEY        adds survey.pml
 *   READMITTED    starts from the end of story.pml */

#ifndef BOOTS
#define BOOTS 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef HOLES
#define HOLES 0
#endif
#ifndef PRECAUTION
#define PRECAUTION 0
#endif
#ifndef RESETS
#define RESETS 0
#endif
#ifndef LOSSY
#define LOSSY RESETS
#endif
#ifndef ANY_DAMAGE
#define ANY_DAMAGE 0
#endif
#ifndef LATE_COMMITS
#define LATE_COMMITS 0
#endif
#ifndef NO_READS
#define NO_READS 0
#endif
#define SPAN (APPENDS + 1)

#include "state.pml"
#include "rules.pml"
#include "network.pml"

/* No replica can read these. */
byte boots, rollbacks, wipes, holes;	/* the faults so far */
byte old;				/* a bit for each seat that got an old disk and is not yet a voter again */
bool refounded;				/* a reset or a roll call has replaced a whole roster */
byte chosen[BALLOTS + 1];		/* the highest committed entry of each ballot */

/* APPENDS bounds the writes and admissions of all ballots together. */
#define APPENDED(b) ((b) <= BALLOTS && ballot[(b) % (BALLOTS + 1)].length > 0 -> \
                     ballot[(b) % (BALLOTS + 1)].length - 1 : 0)
#define ROOM   (APPENDED(1) + APPENDED(2) + APPENDED(3) + APPENDED(4) < APPENDS)
#define WRITES true

#define GROUNDS(absent) (RESETS || PRECAUTION && MAY_TAKE_PRECAUTION(COUNT(VOUCHES, absent, _)))

/* Only a reset or a roll call may evict a live voter: it can name the voter's predecessor. */
#define on_eviction() REQUIRE(no_eviction, RESETS || refounded)
#define MAY_EVICT     (ME.incarnation < 2 || !refounded)

/* Once a majority is damaged, only the clock puts a roll call's era above those that old disks
 * have forgotten, as it does a reset's. While a majority is healthy nothing is assumed of it. */
#define CALLS_ROLL(b) (!ballot[b].resets && (!ANY_DAMAGE || ALL(MAY_FOUND, b)))

/* Without ANY_DAMAGE a roll call's epoch excuses nothing. */
#define ANNOUNCED(a, b) ((LOSSY && ballot[b].last_reset > (a) || ANY_DAMAGE && ballot[b].last_call > (a)) && \
                         ballot[b].epoch > ballot[a].epoch)

/* A reset waits for the promises of a majority only. The other seats can still complete a commit
 * in an earlier ballot, with the help of a vote that an old disk has forgotten. No client is told
 * of such a commit: a reply needs a seal, from a majority that has promised no later ballot. */
#define RESET_OPENED(b, a) ((b) > (a) && (b) <= BALLOTS && ballot[(b) % (BALLOTS + 1)].last_reset == (b))
#define TOO_LATE(a)        (!LOSSY && !LATE_COMMITS && (RESET_OPENED(2, a) || RESET_OPENED(3, a) || RESET_OPENED(4, a)))

/* Seat s would answer the read of a replica with this tip, though its head is below entry e. */
#define ANSWERS_BELOW(s, tip, e) (MAY_ACK(replica[s]) && replica[s].promise == BALLOT(tip) && \
                                  LISTED(s, tip) && replica[s].head < (e))

hidden byte entry, counter, earlier, later;

inline check(s) {
	old = old & ~(replica[s].voter << s);
	refounded = refounded || ballot[replica[s].promise].founders != 0;
	/* Whatever anybody could count as committed, from any tip, is taken as acknowledged. */
	earlier = replica[s].promise;
	for (counter : OPENING(earlier) .. LATEST(earlier)) {
		for (entry : OPENING(earlier) .. counter) {
			chosen[earlier] = (entry > chosen[earlier] && !TOO_LATE(earlier) &&
			                   COMMITTED(entry, counter) -> entry : chosen[earlier])
		}
	}
	/* Every later leader holds it, unless a later epoch announces that it may not. Commits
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
	/* A read runs at the highest head of a majority of voters. No majority is below the last commit. */
	entry = EMPTY;
	for (later : 1 .. BALLOTS) { entry = (chosen[later] > entry -> chosen[later] : entry) }
	for (counter : 1 .. ENTRIES - 1) {
		REQUIRE(no_stale_read, NO_READS || !EXISTS(counter) || !MAJORITY(ANSWERS_BELOW, counter, entry))
	}
	/* If all replicas can hear each other, they can go on without a reset. Without a boot they
	 * need no roll call either, and so keep the epoch. */
	REQUIRE(no_reset, RESETS || ANY_DAMAGE || ELECT(replica) || ROLL_CALL(replica));
	REQUIRE(electable, RESETS || ANY_DAMAGE || refounded || boots > 0 || ELECT(replica))
}

#include "replica.pml"

/* A replica that has only booted is not damaged. */
#define DAMAGED(s, also, _) ((s) == (also) || HAS(old, s) || !INTACT(replica[s]))
#define STAYS_MINORITY      (ANY_DAMAGE || !MAJORITY(DAMAGED, me, _))
#define MAY_DAMAGE          (STAYS_MINORITY || RESETS && old == 0)
/* Incarnations are numbered 0 to 2. With RESETS, damage leaves the last number for a boot or an eviction. */
#define MAY_REPLACE_DISK    (ME.incarnation < 2 - RESETS)

inline roll_back(s) { rollbacks++; old = old | 1 << s; get_old_disk(s) }

/* All followers start alike, so it is enough to let one of them stand for ballot 2. */
#define MAY_STAND(b) ((b) <= BALLOTS && ballot[(b) % (BALLOTS + 1)].owner == UNUSED && (b) > ME.promise && \
                      ((b) != 2 || me < 2))

proctype Adversary(byte me) {
end:	do
	:: atomic {
		if
		:: d_step { MAY_STAND(2) -> j = 2; stand(me, j) }
		:: d_step { MAY_STAND(3) -> j = 3; stand(me, j) }
		:: d_step { MAY_STAND(4) -> j = 4; stand(me, j) }
		:: d_step { KILL_MATTERS(me) -> kill(me) }
		:: d_step { boots < BOOTS && ME.incarnation < 2 -> boots++; boot(me) }
		:: d_step { rollbacks < ROLLBACKS && STAYS_MINORITY && MAY_REPLACE_DISK -> roll_back(me) }
		:: d_step { wipes < WIPES && MAY_DAMAGE && MAY_REPLACE_DISK -> wipes++; old = old & ~(1 << me); lose_mark(me) }
		:: d_step { holes < HOLES && MAY_DAMAGE && ME.whole && ME.head != EMPTY -> holes++; lose_data(me) }
		fi;
		d_step { finish_step(me) }
	}
	od
}

#ifdef READMITTED
#include "story.pml"
#endif
#ifdef SURVEY
#include "survey.pml"
#endif

init {
	byte s;
	atomic {
		for (s : 1 .. BALLOTS) {
#ifdef ANY_WINNER
			ballot[s].owner = ANYONE; ballot[s].witnesses = VACANT;
#else
			ballot[s].owner = UNUSED;
#endif
			if
#ifdef ANY_WINNER
			:: ballot[s].era = ballot[s - 1].era
#else
			/* Voters can win a roll call's ballot, so it covers an election's too. Rivals that
			 * share an era add nothing, unless something depends on eras. */
			:: ballot[s].era = ballot[s - 1].era + (s > 1)
			:: s > 2 && (RESETS || PRECAUTION || ANY_DAMAGE) -> ballot[s].era = ballot[s - 1].era
#endif
#if RESETS || PRECAUTION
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
		}
		chosen[1] = 1;
#ifdef READMITTED
		story();
#endif
		for (s : 0 .. SEATS - 1) { run Replica(s); run Adversary(s) }
#ifdef SURVEY
		run Surveyor()
#endif
	}
}
