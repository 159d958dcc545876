/* The record of a change, and two manifests of one number. members.pml includes this if STRANDED is set.
 *
 * M1 and M2 both follow M0, and each has its own copy of the authority. M2 is the later to be recorded, and so wins a tie.
 * A record is a ballot's write. A command may be interrupted after any step, and run again.
 * With PLEDGES, a manifest is signed only once a majority is pledged to it. Without, the machines are taken to have lost their pledges.
 * A manifest is stranded if it reaches some seats of M0, but no majority of them. STRANDED bounds how many may be.
 * These runs check only no_rival, since the other properties take each manifest to follow the last. */

byte record[3];		/* the entry that records each manifest */
byte kept, given;	/* a bit for each manifest that its authority keeps, and for each that has reached a seat */
byte stranded;
byte pledged[3];	/* the seats that are pledged to each manifest */
hidden byte no_rival, used;

#define RECORDS(b, m) HAS(contents[latest[b]], record[m])

#ifdef HASHES_DECIDE
#define WINNER 1
#else
#define WINNER 2
#endif
#ifdef NO_COMPARE
#define FREE(b) true
#else
#define FREE(b) (!RECORDS(b, 1))
#endif
#ifndef KEEP_AT_ONCE
#define KEEP_AT_ONCE 0
#endif

/* The winner spreads from any seat, and nothing that the loser has committed verifies under it. */
inline check_rivals() {
	used = false; no_rival = true;
	for (e : 1 .. 2 * ballots) { used = used || HAS(committed, e) && manifest[BALLOT(e)] == 3 - WINNER }
	for (s : 0 .. SEATS - 1) { no_rival = no_rival && !(used && obeys[s] == WINNER) }
	assert(no_rival)
}

/* Sets allowed if ballot b answers a command under M0. */
inline serves(b) {
	followers(b);
	allowed = b < ballots && manifest[b] == 0 && MAJORITY(able, 0) && HAS(committed, latest[b])
}

inline propose(m, b) {
	serves(b);
	if
	:: allowed && record[m] == EMPTY && (m == 1 || record[1] != EMPTY) && latest[b] == 2 * b + 1 && FREE(b) ->
		write(b); record[m] = latest[b];
		printf("seats are offered entry %d, the record of manifest %d\n", latest[b], m)
	:: else
	fi
}

#ifdef PLEDGES
#define MAY_SIGN(m) MAJORITY(pledged[m], 0)
#else
#define PLEDGES 0
#define MAY_SIGN(m) true
#endif
#ifdef PLEDGES_TWICE
#define UNPLEDGED(seat) true
#else
#define UNPLEDGED(seat) (!HAS(pledged[1] | pledged[2], seat))
#endif

/* A seat pledges itself to any proposal that was ever recorded, however late that reaches it. */
inline pledge(m, seat) {
	if
	:: PLEDGES && record[m] != EMPTY && HAS(M0, seat) && obeys[seat] == 0 && UNPLEDGED(seat) ->
		printf("seat %d is pledged to manifest %d\n", seat, m);
		pledged[m] = pledged[m] | 1 << seat
	:: else
	fi
}

/* A manifest goes to some seats, or to none: from a command that has just read its record or a pledge, or from whoever has it. */
inline give(m, seats) {
	used = HAS(kept | given, m);
	for (f : 0 .. ballots - 1) { serves(f); used = used || allowed && (PLEDGES || RECORDS(f, m)) && MAY_SIGN(m) }
	allowed = seats == 0 || HAS(given, m) || MAJORITY(seats, 0);
	if
	:: used && (allowed || stranded < STRANDED) ->
		printf("seats %x are given manifest %d\n", seats, m);
		stranded = stranded + !allowed; kept = kept | KEEP_AT_ONCE << m; given = given | (seats != 0) << m;
		for (s : 0 .. SEATS - 1) { obeys[s] = (HAS(seats, s) && obeys[s] != WINNER -> m : obeys[s]) }
	:: else
	fi
}

#define OBEYED(m) ((m) == 0 || HAS(given, m))
#define STEPS_OF_THE_AUTHORITY \
	:: select (i : 1 .. 2); select (j : 0 .. 1); d_step { propose(i, j); skip } \
	:: select (i : 1 .. 2); select (j : 0 .. 2); d_step { pledge(i, j); skip } \
	:: select (i : 1 .. 2); select (j : 0 .. M0); d_step { give(i, j); skip }
