/* Safety without any timing: any replica may stand for any unused ballot at any moment, and
 * every vote and log ever sent may still arrive.
 *
 * Kills are unlimited. BOOTS, ROLLBACKS (boots on an old disk), WIPES and HOLES bound the other
 * faults. Any replica may boot, but only a minority is damaged at a time. The switches:
 *
 *   PRECAUTION    a ballot may be a reset's, which opens if the precaution allows it
 *   LOSSY         a reset may lose writes, if its epoch announces that
 *   RESETS        LOSSY, and a reset needs no grounds, and wipes and holes may damage a majority
 *   GROUNDED      with RESETS: a reset does need grounds, and may not open on nothing while any replica is intact
 *   STRANGERS     so many replicas may become strangers, which is no damage
 *   LINEAGES      with PRECAUTION: a replica becomes blank if it takes the log of another history
 *   TICKETS       starts from a group that has never run
 *   RESUMPTION    adds resumed.pml: any of the ROLLBACKS may take the machine's memory back too
 *   FORGERY       adds forged.pml
 *   ANY_DAMAGE    old disks too may damage a majority. A roll call may then lose writes, if its epoch
 *                 announces that
 *   ANY_CLOCKS    an era need not be above those that are forgotten. Any other epoch then announces a loss
 *   ANY_WINNER    every ballot exists from the start, and its winner may be the last to promise it.
 *                 That is more than can happen, and lets three seats reach elections that really take
 *                 five. There are then no roll calls, which rely on the candidate promising first.
 *   NO_READS      reads are not checked, so that the search of a mutant goes on to a lost write
 *   WORDS         adds words.pml, and bounds the last words
 *   HALTED        starts after the last words of these seats, a bit for each
 *   ANSWERING     and after these have promised ballot 2, for which seat 0 stands
 *   STORING       and after it has won that roll call, and these have stored its entry
 *   RIVAL         or after seat 2 has voted for seat 1 in ballot 3, and gone back
 *   STANDING      lets only these seats stand, FAULTY only these be damaged, and NOTING only these note an entry without storing it
 *   SURVEY        adds survey.pml
 *   HALF_STORED   starts from a write that the leader holds and one old disk has forgotten, and one more boot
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
#ifndef ANY_CLOCKS
#define ANY_CLOCKS 0
#endif
#ifndef FAULTY
#define FAULTY 31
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
#ifdef WORDS
byte words;
#define BOOTED true
#else
#define BOOTED (boots > 0)
#endif
#ifdef STRANGERS
byte strangers;
#define ESTRANGED (strangers > 0)
#else
#define ESTRANGED false
#endif
#ifdef FORGERY
#define SEALED (OPENING(1) + 1)
byte sealers, refuted;			/* a bit for each seat with that entry's seal, and for each ballot that lacks it */
#define FORGED (sealers != 0)
#else
#define FORGED false
#endif
byte old;				/* a bit for each seat that got an old disk and is not yet a voter again */
bool refounded;				/* a reset or a roll call has replaced a whole roster */
byte chosen[BALLOTS + 1];		/* the highest committed entry of each ballot */

/* APPENDS bounds the writes and admissions of all ballots together. */
#define APPENDED(b) ((b) <= BALLOTS && ballot[(b) % (BALLOTS + 1)].length > 0 -> \
                     ballot[(b) % (BALLOTS + 1)].length - 1 : 0)
#define ROOM   (APPENDED(1) + APPENDED(2) + APPENDED(3) + APPENDED(4) < APPENDS)
#define WRITES true

#ifdef GROUNDED
#define PRESENT_IS(s, absent, intact) (!HAS(absent, s) && INTACT(replica[s]) == (intact))
#define GROUNDS(absent) (MAJORITY(PRESENT_IS, absent, false) && MAY_GO_ON((absent) == 0, COUNT(PRESENT_IS, absent, true)))
#else
#define GROUNDS(absent) (RESETS || PRECAUTION && MAY_TAKE_PRECAUTION(COUNT(VOUCHES, absent, _)))
#endif

/* Only a reset or a roll call may evict a live voter: it can name the voter's predecessor. */
#define on_eviction() REQUIRE(no_eviction, RESETS || refounded)
#define MAY_EVICT     (ME.incarnation < 2 || !refounded)

/* Once a majority is damaged, only the clock puts a roll call's era above those that old disks
 * have forgotten, as it does a reset's. While a majority is healthy nothing is assumed of it. */
#define CALLS_ROLL(b) (!ballot[b].resets && (!ANY_DAMAGE || ANY_CLOCKS || ALL(MAY_FOUND, b)))

/* Without ANY_DAMAGE a roll call's epoch excuses nothing. */
#define ANNOUNCED(a, b) ((LOSSY && ballot[b].last_reset > (a) || ANY_DAMAGE && ballot[b].last_call > (a)) && \
                         ballot[b].epoch > ballot[a].epoch && SET_ASIDE(a, b) || ANY_CLOCKS && !SAME_EPOCH(a, b))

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
			chosen[earlier] = (entry > chosen[earlier] && COMMITTED(entry, counter) -> entry : chosen[earlier])
		}
	}
#ifdef FORGERY
	for (later : 2 .. BALLOTS) {
		entry = ballot[later].base;
		refuted = refuted | (ballot[later].length > 0 && (entry < SEALED || HAS(refuted, BALLOT(entry)))) << later;
		REQUIRE(no_loss, sealers == 0 || chosen[later] == EMPTY || !HAS(refuted, later))
	}
#endif
	/* Every later leader holds it, unless a later epoch announces that it may not. Commits
	 * are made of leaders' logs, so this also says that they never fork. */
	for (earlier : 1 .. BALLOTS) {
		for (later : earlier + 1 .. BALLOTS) {
			if
			:: chosen[earlier] != EMPTY && ballot[later].length > 0 && !ANNOUNCED(earlier, later) && !FORGED ->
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
	 * need no roll call either, and so keep the epoch. A stranger helps with neither. */
	REQUIRE(no_reset, RESETS || ESTRANGED || ANY_DAMAGE || ELECT(replica) || ROLL_CALL(replica));
	REQUIRE(electable, RESETS || ESTRANGED || ANY_DAMAGE || refounded || BOOTED || ELECT(replica))
}

#include "replica.pml"

/* A replica that has only booted is not damaged. */
#define DAMAGED(s, also, _) ((s) == (also) || HAS(old, s) || !INTACT(replica[s]) && !ONLY_STRANGER(replica[s]))
#define STAYS_MINORITY      (HAS(FAULTY, me) && (ANY_DAMAGE || !MAJORITY(DAMAGED, me, _)))
#define MAY_DAMAGE          (STAYS_MINORITY || RESETS && old == 0)
/* Incarnations are numbered 0 to 2. With RESETS, damage leaves the last number for a boot or an eviction. */
#define MAY_REPLACE_DISK    (ME.incarnation < 2 - RESETS)

inline roll_back(s) { rollbacks++; old = old | 1 << s; get_old_disk(s) }

#ifdef STANDING
#define ELIGIBLE(b) HAS(STANDING, me)
#else
/* All followers start alike, so it is enough to let one of them stand for ballot 2. */
#define ELIGIBLE(b) ((b) != 2 || me < 2)
#endif
#define MAY_STAND(b) ((b) <= BALLOTS && ballot[(b) % (BALLOTS + 1)].owner == UNUSED && (b) > ME.promise && ELIGIBLE(b))

#ifdef FORGERY
#include "forged.pml"
#endif
#ifdef RESUMPTION
#include "resumed.pml"
#endif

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
#ifdef FORGERY
		:: d_step { MAY_FORGE(2) -> forge(2) }
#endif
#ifdef RESUMPTION
		MINORITIES(FOR_UNHEARD)
#endif
#ifdef STRANGERS
		:: d_step { strangers < STRANGERS && INTACT(ME) && ME.incarnation < 2 -> strangers++; become_stranger(me) }
#endif
#ifdef WORDS
		:: d_step { words < WORDS && MAY_END(me) && ME.incarnation < 2 -> words++; say_last_words(me) }
		:: d_step { rollbacks < ROLLBACKS && STAYS_MINORITY && MAY_REPLACE_DISK && halted[me].ended != 0 -> roll_back(me); go_back_to_halt(me) }
#endif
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
#ifdef TICKETS
		ballot[1].owner = LAPSED; roster[1] = VACANT; boots = 1;
		for (s : 0 .. SEATS - 1) { replica[s].voter = false; replica[s].returned = true }
#endif
#ifdef READMITTED
		story();
#endif
#ifdef HALTED
		for (s : 0 .. SEATS - 1) {
			d_step {
				if
				:: HAS(HALTED, s) -> say_last_words(s); finish_step(s)
				:: else
				fi
			}
		}
#endif
#ifdef RIVAL
		skip;
		d_step { j = 3; stand(1, j); finish_step(1); promise_to(2, 3); finish_step(2) }
		d_step { roll_back(2); finish_step(2) }
#endif
#ifdef ANSWERING
		skip;
		d_step { j = 2; stand(0, j); finish_step(0) }
		for (s : 1 .. SEATS - 1) {
			d_step {
				if
				:: HAS(ANSWERING, s) -> promise_to(s, 2); finish_step(s)
				:: else
				fi
			}
		}
#endif
#ifdef STORING
		byte me = 0;
		d_step { win_roll_call(0); finish_step(0) }
		for (s : 0 .. SEATS - 1) {
			d_step {
				if
				:: HAS(STORING, s) -> take(s, OPENING(2)); finish_step(s)
				:: else
				fi
			}
		}
#endif
#ifdef HALF_STORED
		byte me = 0;
		d_step { append(); take(0, LATEST(1)); finish_step(0); take(2, LATEST(1)); finish_step(2) }
		d_step { roll_back(2); finish_step(2); boot(3); finish_step(3) }
#endif
		for (s : 0 .. SEATS - 1) { run Replica(s); run Adversary(s) }
#ifdef SURVEY
		run Surveyor()
#endif
	}
}
