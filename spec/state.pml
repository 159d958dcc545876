/* The state of a group of three. The including file sets BALLOTS and SPAN. */

#define SEATS  3
#define NOBODY 3	/* no seat, or no incarnation */
#define ANYONE 4	/* a ballot whose candidate is left open */

#define ALL(P, x)         (P(0, x) && P(1, x) && P(2, x))
#define SOME(P, x)        (P(0, x) || P(1, x) || P(2, x))
#define MAJORITY(P, x, y) (P(0, x, y) + P(1, x, y) + P(2, x, y) >= 2)

/* A certified ballot is its rank among ballots, 1..BALLOTS. */
typedef Ballot {
	byte owner = NOBODY;	/* its candidate, then its leader; kept in memory only */
	bool resets;		/* round 0 of its era */
	byte era;
	byte epoch;		/* of its entries */
	byte last_reset;	/* the ballot of the last reset entry in its log */
	byte founders;		/* a bit for each seat that its reset entry filled */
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
#define FOUNDER(s, e) (ballot[BALLOT(e)].founders >> (s) & 1)

/* Each entry carries the whole roster: two bits of incarnation for each seat. */
byte roster[ENTRIES];
#define VACANT         63	/* NOBODY in every seat */
#define HOLDER(e, s)   ((e) == EMPTY -> NOBODY : (roster[e] >> 2 * (s)) & 3)
#define SEAT(e, s, in) roster[e] = roster[e] & ~(3 << 2 * (s)) | (in) << 2 * (s)

/* What a replica keeps on disk, which is also the word that it keeps re-sending. */
typedef Word {
	bool here;		/* running and reachable; in a survey, has answered */
	byte incarnation;	/* 0..2, counted for each seat */
	bool voter;
	byte promise;
	byte head;
	bool whole		/* holds the log that head names */
}
Word replica[SEATS];

/* Known to no replica: the highest era that an earlier holder of each seat promised. */
byte forgotten[SEATS];
#define ERA(s) ballot[replica[s].promise].era
#define note_forgotten(s) forgotten[s] = (ERA(s) > forgotten[s] -> ERA(s) : forgotten[s])

#define LEADS(s, b) (ballot[b].owner == (s) && ballot[b].length > 0)
#define LEADER(s)   LEADS(s, replica[s].promise)
/* A leader's newest entry can reach its peers before its own disk. */
#define TIP(s)      (LEADER(s) -> LATEST(replica[s].promise) : replica[s].head)

hidden byte i, j, walk;	/* scratch, used within one d_step */

/* For counter-examples. A roster is three digits, the incarnation of each seat. */
#define DIGITS(e) HOLDER(e, 0), HOLDER(e, 1), HOLDER(e, 2)
#define PLACE(e)  BALLOT(e), ((e) == EMPTY -> 0 : (e) - OPENING(BALLOT(e)) + 1)
#define SHOW(s)   printf("seat %d: incarnation %d voter %d promise %d head %d.%d roster %d%d%d whole %d\n", \
                         s, replica[s].incarnation, replica[s].voter, replica[s].promise, \
                         PLACE(replica[s].head), DIGITS(replica[s].head), replica[s].whole)

/* A property gets a variable of its own, so that Spin names the one that failed. */
hidden byte no_loss, no_reset, no_eviction, closure, within_bounds;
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
