/* Last words, the short roll call, and the notes that founders await. safety.pml includes this if WORDS is set.
 * Three seats have no short roll call, and need no notes. Without WORDS, founders of five vote
 * at once, which is more than can happen. */

#define SHORT_ROLL ((SIZE + QUORUM - 1) / 2 + 1)
#define NOTES      (SIZE - SHORT_ROLL + QUORUM)

typedef Call {
	byte stood_with;	/* the candidate's tip when it stood */
	byte reach[SEATS];	/* 1 + what the first vote of each witness shows */
	byte ended[SEATS];	/* the last words in that vote */
	byte asked, noted;	/* a bit for each founder, and for each that has noted the opening entry */
	bool was_short;
	byte notes		/* how many must have; zero once they have */
}
Call call[BALLOTS + 1];

/* Each seat's disk after its first last words, which an old disk may bring back. */
Word halted[SEATS];

#define ANSWER(w) REACH(w)

/* A short roll call hears enough witnesses. A majority of them is level, and a majority is accounted for:
 * the incarnation that the tip names has left last words, or has voted for this ballot. */
#define AMONG(s, seats, _)       HAS(seats, s)
#define OTHERS(seats)            (((1 << SEATS) - 1) & ~(seats))
#define HEARD(s, absent)         (HAS(absent, s) || call[ME.promise].reach[s] > 0 && !ABOVE(call[ME.promise].reach[s] - 1, ME.head))
#define HAS_ENDED(s, b, tip)     (call[b].ended[s] == HOLDER(tip, s) + 1)
#define ACCOUNTED(s, absent, b)  (!HAS(absent, s) && (HAS_ENDED(s, b, ME.head) || WITNESS(b, s) == HOLDER(ME.head, s) && VOTES(s, b, ME.head)))
#define HERE_LEVEL(s, absent, b) (!HAS(absent, s) && LEVEL(s, b, ME.head))
#define MOST_ACCOUNTED(absent)   MAJORITY(ACCOUNTED, absent, ME.promise)
#define SAME_LOG                 (ME.head == call[ME.promise].stood_with)
#define SHORT_CALLED(absent)     (SIZE - COUNT(AMONG, absent, _) >= SHORT_ROLL && CANDIDATE && ME.whole && SAME_LOG && ALL(HEARD, absent) && \
                                  MOST_ACCOUNTED(absent) && MAJORITY(HERE_LEVEL, absent, ME.promise) && MAY_OPEN(ME.promise, ME.head))

/* All founders of a short roll call must note it. */
#define NOTES_OF_SHORT(absent) (SIZE - COUNT(AMONG, absent, _))
#define NOTES_OF_FULL          NOTES
#define ESTABLISHED(b)         (call[b].notes == 0)

/* Only a voter leaves last words, and they end its incarnation. They outlive further boots. */
#define MAY_END(s)          replica[s].voter
#define LAST_WORDS(s)       (replica[s].incarnation + 1)
#define AFTER_LAST_WORDS(s) boot(s)

#include "word-mutants.pml"

/* Nobody follows the highest ballot. No later one could lose its writes, and the search is several times shorter. */
#undef LOG_OFFERED
#define LOG_OFFERED(e)   (BALLOT(e) < BALLOTS && EXISTS(e))
#define ASKED_TO_NOTE(s) (replica[s].promise < BALLOTS && HAS(call[replica[s].promise].asked, s) && LISTED(s, OPENING(replica[s].promise)))

inline on_standing(s, b) { call[b].stood_with = replica[s].head }

inline forget_answers(b) {
	call[b].stood_with = 0;
	for (i : 0 .. SEATS - 1) { call[b].reach[i] = 0; call[b].ended[i] = 0 }
}

inline ask_for_notes(absent) {
	call[ME.promise].asked = OTHERS(absent);
	call[ME.promise].was_short = ANY_DAMAGE && absent != 0;	/* nothing else reads it */
	call[ME.promise].notes = (absent == 0 -> NOTES_OF_FULL : NOTES_OF_SHORT(absent))
}

/* A note counts for ever, but only if it was made before any higher promise. */
inline publish_words(s) {
	j = replica[s].promise;
	if
	:: CONTESTED(j) && WITNESS(j, s) == replica[s].incarnation && call[j].reach[s] == 0 ->
		call[j].reach[s] = ANSWER(replica[s]) + 1;
		call[j].ended[s] = replica[s].ended
	:: ASKED_TO_NOTE(s) && BALLOT(REACH(replica[s])) == j -> call[j].noted = call[j].noted | 1 << s
	:: else
	fi;
	if
	:: COUNT(AMONG, call[j].noted, _) >= call[j].notes -> call[j].asked = 0; call[j].noted = 0; call[j].notes = 0
	:: else
	fi;
	replica[s].noted = (replica[s].noted > BALLOT(replica[s].head) -> replica[s].noted : 0)
}

inline forget_words(s) { replica[s].ended = 0; replica[s].noted = 0 }

inline say_last_words(s) {
	printf("seat %d says its last words\n", s);
	replica[s].ended = LAST_WORDS(s);
	if
	:: halted[s].ended == 0 ->
		halted[s].ended = replica[s].ended; halted[s].noted = replica[s].noted;
		halted[s].promise = replica[s].promise; halted[s].head = replica[s].head
	:: else
	fi;
	AFTER_LAST_WORDS(s)
}

/* Follows get_old_disk. */
inline go_back_to_halt(s) {
	replica[s].ended = halted[s].ended; replica[s].noted = halted[s].noted;
	replica[s].promise = halted[s].promise; replica[s].head = halted[s].head;
	printf("seat %d has the disk of its last words\n", s)
}

#ifndef NOTING
#define NOTING 31
#endif
#define FOR_SHORT(absent) \
	:: d_step { absent != 0 && SHORT_CALLED(absent) -> win_roll_call(absent) }
#define STEPS_OF_WORDS \
	MINORITIES(FOR_SHORT) \
	:: d_step { HAS(NOTING, me) && ASKED_TO_NOTE(me) && BALLOT(REACH(ME)) < ME.promise -> ME.noted = ME.promise; printf("seat %d notes it\n", me) } \
	:: d_step { !ME.voter && ME.whole && MAY_BEGIN(me, ME.head) -> become_voter(me); SHOW(me) }
