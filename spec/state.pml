/* The state of a group of three replicas, or of five. The including file sets BALLOTS and SPAN. */

#ifndef SEATS
#define SEATS 3
#endif

/* With NINE, each of five seats stands for as many machines as its digit says, which always act together.
 * That is only some of what nine can do, but has failures that five are too few for. */
#ifdef NINE
#define SIZE          9
#define WEIGHT(place) (NINE / place % 10)
#else
#define SIZE          SEATS
#define WEIGHT(place) 1
#endif
#define QUORUM (SIZE / 2 + 1)

/* Promela has no quantifiers, so these macros spell out every seat. MINORITIES lists every set
 * of seats that is smaller than a quorum, with one bit for each seat. */
#if SEATS == 3
#define ALL(P, x)      (P(0, x) && P(1, x) && P(2, x))
#define SOME(P, x)     (P(0, x) || P(1, x) || P(2, x))
#define COUNT(P, x, y) (P(0, x, y) + P(1, x, y) + P(2, x, y))
#define EACH_SEAT(F)   F(0) F(1) F(2)
#define MINORITIES(F)  F(0) F(1) F(2) F(4)
#define Roster         byte
#define SHOW_ROSTER(e) printf(" roster %d%d%d\n", HOLDER(e, 0), HOLDER(e, 1), HOLDER(e, 2))
#else
#define ALL(P, x)      (P(0, x) && P(1, x) && P(2, x) && P(3, x) && P(4, x))
#define SOME(P, x)     (P(0, x) || P(1, x) || P(2, x) || P(3, x) || P(4, x))
#define COUNT(P, x, y) (WEIGHT(10000) * P(0, x, y) + WEIGHT(1000) * P(1, x, y) + WEIGHT(100) * P(2, x, y) + \
                        WEIGHT(10) * P(3, x, y) + WEIGHT(1) * P(4, x, y))
#define EACH_SEAT(F)   F(0) F(1) F(2) F(3) F(4)
#define MINORITIES(F)  F(0) F(1) F(2) F(4) F(8) F(16) F(3) F(5) F(6) F(9) F(10) F(12) F(17) F(18) F(20) F(24)
#define Roster         short
#define SHOW_ROSTER(e) printf(" roster %d%d%d%d%d\n", HOLDER(e, 0), HOLDER(e, 1), HOLDER(e, 2), HOLDER(e, 3), HOLDER(e, 4))
#endif
#define MAJORITY(P, x, y) (COUNT(P, x, y) >= QUORUM)
#define HAS(seats, s)     ((seats) >> (s) & 1)

#define NOBODY 3	/* no incarnation */
#define LAPSED 5	/* as a ballot's owner: the candidate or leader has stepped down */
#define UNUSED 6	/* as a ballot's owner: no replica has stood for the ballot yet */
#define ANYONE 7	/* as a ballot's owner: any replica that promises the ballot may win it */

/* A certified ballot is its rank among ballots, 1..BALLOTS. */
typedef Ballot {
	byte owner = LAPSED;	/* its candidate, then its leader; kept in memory only */
	Roster witnesses;	/* for a roll call, the incarnations that the candidate knew when it stood */
	bool resets;		/* round 0 of its era */
	byte era;
	byte epoch;		/* of its entries */
	byte last_reset;	/* the ballot of the last reset entry in its log */
	byte last_call;		/* the ballot of the last roll call in its log */
	byte founders;		/* a bit for each seat that its reset or roll call filled */
	byte base;		/* the entry before its opening entry */
	byte length		/* entries made in it, at most SPAN */
}
Ballot ballot[BALLOTS + 1];

/* An entry is numbered by its ballot and its place there, so that < on entries is
 * the protocol's (ballot, length) order. An entry stands for the log that it ends. */
#define EMPTY       0
#define ENTRIES     (BALLOTS * SPAN + 1)
#define BALLOT(e)   (((e) + SPAN - 1) / SPAN)
#define OPENING(b)  (((b) - 1) * SPAN + 1)
#define LATEST(b)   (OPENING(b) + ballot[b].length - 1)
#define EXISTS(e)   ((e) <= LATEST(BALLOT(e)))
#define EPOCH(e)    ballot[BALLOT(e)].epoch
#define FOUNDER(s, e) HAS(ballot[BALLOT(e)].founders, s)

/* Each entry carries the whole roster: two bits of incarnation for each seat. */
Roster roster[ENTRIES];
#define VACANT         ((1 << 2 * SEATS) - 1)	/* NOBODY in every seat */
#define NAMED(r, s)    ((r) >> 2 * (s) & 3)
#define NAME(r, s, in) r = r & ~(3 << 2 * (s)) | (in) << 2 * (s)
#define HOLDER(e, s)   ((e) == EMPTY -> NOBODY : NAMED(roster[e], s))
#define SEAT(e, s, in) NAME(roster[e], s, in)
#define WITNESS(b, s)  NAMED(ballot[b].witnesses, s)

/* What a replica keeps on disk, which is also the vote that it keeps re-sending. */
typedef Word {
	bool here;		/* running and reachable; in a survey, has answered */
	byte incarnation;	/* 0..2, counted for each seat */
	bool voter;
	bool returned;		/* was a voter until a boot or an eviction; with neither flag a replica is blank */
	byte promise;
	byte head;
#ifdef STRANGERS
	bool stranger;
#endif
#ifdef WORDS
	byte ended;		/* 1 + the incarnation that its last words name */
	byte noted;		/* a ballot above its head's, whose opening entry it has heard of */
#endif
	bool whole		/* holds the log that head names */
}
Word replica[SEATS];

/* Known to no replica: the highest era that an earlier holder of each seat promised. */
byte forgotten[SEATS];
#define ERA(s) ballot[replica[s].promise].era
#define note_forgotten(s) forgotten[s] = (ERA(s) > forgotten[s] -> ERA(s) : forgotten[s])

#define CONTESTED(b) (ballot[b].owner < SEATS && ballot[b].length == 0 || ballot[b].owner == ANYONE)
#define LEADS(s, b) (ballot[b].owner == (s) && ballot[b].length > 0)
#define LEADER(s)   LEADS(s, replica[s].promise)
/* A leader's newest entry can reach its peers before its own disk. */
#define TIP(s)      (LEADER(s) -> LATEST(replica[s].promise) : replica[s].head)

hidden byte i, j, walk;	/* scratch, used within one d_step */

/* For counter-examples. A roster is printed as one digit for each seat, its incarnation. */
#define PLACE(e)  BALLOT(e), ((e) == EMPTY -> 0 : (e) - OPENING(BALLOT(e)) + 1)
#define SHOW(s)   printf("seat %d: incarnation %d voter %d returned %d promise %d head %d.%d whole %d", \
                         s, replica[s].incarnation, replica[s].voter, replica[s].returned, replica[s].promise, \
                         PLACE(replica[s].head), replica[s].whole); SHOW_ROSTER(replica[s].head)

/* A property gets a variable of its own, so that Spin names the one that failed. */
hidden byte no_loss, no_stale_read, no_reset, no_eviction, electable, closure, within_bounds;
#define REQUIRE(property, condition) property = (condition); assert(property)

/* Requires that sought is part of the log that ends in tip. */
inline require_in_log(property, tip, sought) {
	walk = tip;
	do
	:: BALLOT(walk) > BALLOT(sought) -> walk = ballot[BALLOT(walk)].base
	:: else -> break
	od;
	REQUIRE(property, BALLOT(walk) == BALLOT(sought) && walk >= sought)
}
