/* What a replica does. Each d_step is one durable change. The including file supplies
 * ROOM (may the leader append?), WRITES (is there a client?), MAY_EVICT (is an incarnation left?),
 * GROUNDS(absent) (may a reset open without these seats?), CALLS_ROLL(b) (is this new ballot a
 * roll call's?), on_eviction() and check(s). */

#define ME   replica[me]
#define MINE ballot[ME.promise]

#ifdef WORDS
#include "words.pml"
#else
#define ESTABLISHED(b)        true
#define STEPS_OF_WORDS
#define on_standing(s, b)     skip
#define forget_answers(b)     skip
#define ask_for_notes(absent) skip
#define publish_words(s)      skip
#define forget_words(s)       skip
#endif

inline end_election(b) { ballot[b].witnesses = 0; forget_answers(b); forget_votes(b) }

inline step_down(s) {
	if
	:: ballot[replica[s].promise].owner == s ->
		ballot[replica[s].promise].owner = LAPSED;
		end_election(replica[s].promise)
	:: else
	fi
}

/* Follows every step, within the same atomic sequence. */
inline finish_step(s) { publish(s); publish_words(s); check(s) }

inline appended() {
	j = LATEST(ME.promise);
	printf("seat %d appends %d.%d: epoch %d", me, PLACE(j), MINE.epoch); SHOW_ROSTER(j)
}

inline promise_to(s, b) { step_down(s); replica[s].promise = b; SHOW(s) }

/* Only the candidate has a new ballot's certificate, so the candidate promises it first. A witness
 * that has already been replaced never promises, so the present incarnations are the best case.
 * Voters can win any ballot. One that is not a roll call's has no witnesses. */
inline stand(s, b) {
	printf("seat %d stands for ballot %d: resets %d\n", s, b, ballot[b].resets);
	ballot[b].owner = s;
	on_standing(s, b);
	for (i : 0 .. SEATS - 1) { NAME(ballot[b].witnesses, i, (CALLS_ROLL(b) -> replica[i].incarnation : NOBODY)) }
	promise_to(s, b)
}

inline become_voter(s) { replica[s].voter = true; replica[s].returned = false; set_stranger(replica[s], false) }

/* Log sync needs no leader: any whole log that is higher and within the promise, or that
 * fills a hole. The founders of a reset or a roll call become voters when they store
 * its log while they promise its ballot. */
#define WANTS(s, tip) (BALLOT(tip) <= replica[s].promise && !REFUSES(s, tip) && \
                       (ABOVE(tip, replica[s].head) || (tip) == replica[s].head && !replica[s].whole))
inline take(s, tip) {
#ifdef LINEAGES
	if
	:: OTHER_HISTORY(s, tip) -> step_down(s); AFTER_WIPE(s)
	:: else
	fi;
#endif
	replica[s].head = tip;
	replica[s].whole = true;
	if
	:: MAY_BEGIN(s, tip) -> become_voter(s)
	:: else
	fi;
	SHOW(s)
}

inline append() {
	roster[LATEST(ME.promise) + 1] = roster[LATEST(ME.promise)];
	MINE.length++
}

inline admit(s, in) {
	append();
	SEAT(LATEST(ME.promise), s, in);
	MINE.founders = FOUNDERS_AFTER(s, MINE.founders);
	appended()
}

inline open(previous) {
	MINE.owner = me;
	MINE.base = previous;
	MINE.epoch = EPOCH(previous);
	MINE.last_reset = ballot[BALLOT(previous)].last_reset;
	MINE.last_call = ballot[BALLOT(previous)].last_call;
	MINE.length = 1;
	roster[OPENING(ME.promise)] = (previous == EMPTY -> VACANT : roster[previous])
}

#define CANDIDATE (MINE.length == 0 && (MINE.owner == me || MINE.owner == ANYONE))

inline win() { j = ME.head; open(j); end_election(ME.promise); appended() }

/* A roll call opens an epoch, and makes a founder of every witness that is not absent. Being a founder means nothing
 * to a witness that is a voter already, so its bit is left out, which halves the search. */
#define STILL_VOTES(s) (replica[s].voter && replica[s].incarnation == WITNESS(ME.promise, s))
inline win_roll_call(absent) {
	printf("seat %d wins a roll call: absent %d\n", me, absent);
	j = ME.head;
	open(j);
	MINE.epoch = EPOCH_OF_ROLL_CALL(ME.promise);
	MINE.last_call = ME.promise;
	for (i : 0 .. SEATS - 1) {
		if
		:: !HAS(absent, i) ->
			SEAT(OPENING(ME.promise), i, WITNESS(ME.promise, i));
			MINE.founders = MINE.founders | (!STILL_VOTES(i)) << i
		:: else
		fi
	}
	ask_for_notes(absent);
	end_election(ME.promise);
	appended()
}

/* A reset counts seats, blank or not. Its founders are all seats outside the set `absent`: a
 * majority has promised, and no ordinary election is possible among them. It goes on from the
 * best whole log that they have, which may be lower than a head whose bytes are gone. */
#define FOUNDS(s, absent)      (HAS(absent, s) || replica[s].here && replica[s].promise <= ME.promise && \
                                MAY_FOUND(s, ME.promise) && !OPENED(s, MINE.era))
#define PROMISED(s, absent, _) (!HAS(absent, s) && replica[s].promise == ME.promise)
#define STANDS(s, absent, tip) (!HAS(absent, s) && BACKS(s, replica, tip))
#define SUFFICES(s, absent)    (!HAS(absent, s) && replica[s].whole && MAJORITY(STANDS, absent, replica[s].head))
#define MAY_RESET(absent)      (CANDIDATE && MINE.resets && !HAS(absent, me) && GROUNDS(absent) && \
                                ALL(FOUNDS, absent) && MAJORITY(PROMISED, absent, _) && !SOME(SUFFICES, absent))
inline reset(absent) {
	j = EMPTY;
	for (i : 0 .. SEATS - 1) {
		j = (!HAS(absent, i) && replica[i].whole && ABOVE(replica[i].head, j) -> replica[i].head : j)
	}
#ifdef GROUNDED
	REQUIRE(no_loss, j != EMPTY || COUNT(USABLE, replica, _) == 0);
#endif
	open(j);
	MINE.epoch = EPOCH_OF_RESET(ME.promise);
	MINE.last_reset = ME.promise;
	for (i : 0 .. SEATS - 1) {
		if
		:: !HAS(absent, i) ->
			SEAT(OPENING(ME.promise), i, replica[i].incarnation);
			MINE.founders = MINE.founders | 1 << i
		:: else
		fi
	}
	forget_ended(absent);
	end_election(ME.promise);
	appended()
}

/* A replica sees a roster committed that disagrees with its voter flag. A voter that the roster
 * omits does what it does after a boot. Any other replica becomes a voter. */
inline learn() {
	if
	:: ME.voter ->
		on_eviction();
		step_down(me);
		AFTER_BOOT(me);
		REQUIRE(within_bounds, ME.incarnation < NOBODY)
	:: else -> become_voter(me)
	fi;
	SHOW(me)
}

#define MAY_APPEND (LEADER(me) && ROOM)

/* Promela cannot quantify over a guard, so each choice is spelled out by a macro. */
#define FOR_OFFER(n) \
	:: d_step { BALLOT_OFFERED(n) > ME.promise -> j = BALLOT_OFFERED(n); promise_to(me, j) } \
	:: d_step { LOG_OFFERED(n) && WANTS(me, LOG(n)) -> j = LOG(n); take(me, j) }
#define FOR_ABSENT(seats) \
	:: d_step { MAY_RESET(seats) -> reset(seats) }
#define FOR_SEAT(p) \
	FOR_NEWCOMER(p, 1) FOR_NEWCOMER(p, 2)
#define FOR_NEWCOMER(s, in) \
	:: d_step { MAY_APPEND && ADMISSIBLE(s, in, TIP(me)) -> admit(s, in) }
#define FOR_ENTRY(k) \
	:: d_step { (k) < SPAN && (!ME.voter || MAY_EVICT) && LEARNS(me, OPENING(BALLOT(ME.head)) + (k)) -> learn() }

proctype Replica(byte me) {
end:	do
	:: atomic {
		if
		:: d_step { CANDIDATE && ME.whole && ELECTED(ME.promise, ME.head) -> win() }
		:: d_step { CANDIDATE && ME.whole && ROLL_CALLED(ME.promise, ME.head) -> win_roll_call(0) }
		STEPS_OF_WORDS
		:: d_step { MAY_APPEND && WRITES -> append(); appended() }
		OFFERS(FOR_OFFER)
		MINORITIES(FOR_ABSENT)
		EACH_SEAT(FOR_SEAT)
		FOR_ENTRY(0) FOR_ENTRY(1) FOR_ENTRY(2) FOR_ENTRY(3) FOR_ENTRY(4)
		fi;
		d_step { finish_step(me) }
	}
	od
}

/* Faults. */

inline kill(s) { printf("seat %d is killed\n", s); step_down(s); AFTER_KILL(s); SHOW(s) }

inline boot(s) { printf("seat %d boots\n", s); step_down(s); AFTER_BOOT(s); SHOW(s) }

/* The data and the mark go back together to the start of the run, and the machine boots. The
 * replica may then take any promise and any log, which covers every disk that is less old. */
inline get_old_disk(s) {
	printf("seat %d boots on an old disk\n", s);
	step_down(s);
	note_forgotten(s);
	forget_words(s);
	replica[s].promise = 1;
	replica[s].head = OPENING(1);
	replica[s].whole = true;
	become_voter(s);
	AFTER_BOOT(s);
	SHOW(s)
}

/* The mark survives, on the disk or in memory, but the log that it names does not. An old disk
 * without a boot is this fault. */
inline lose_data(s) { printf("seat %d loses its data\n", s); step_down(s); replica[s].whole = false; SHOW(s) }

inline lose_mark(s) {
	printf("seat %d loses its mark\n", s);
	step_down(s);
	note_forgotten(s);
	forget_words(s);
	replica[s].promise = 0;
	replica[s].head = EMPTY;
	replica[s].whole = true;
	set_stranger(replica[s], false);
	AFTER_WIPE(s);
	SHOW(s)
}

/* With STRANGERS, any replica may take its log for another history's. */
inline become_stranger(s) {
	printf("seat %d becomes a stranger\n", s);
	step_down(s);
	set_stranger(replica[s], true);
	AFTER_WIPE(s);
	SHOW(s)
}
