/* Which messages can be heard. Nothing is ever received or consumed: a step that needs a
 * message looks it up here, and a message that no step looks up was lost. */

#ifdef SYNCHRONOUS

/* The channels have been flushed: only the current messages of running replicas are heard. */
#define SAYS(s, in)          (replica[s].here && replica[s].incarnation == (in))
#define VOTED(s, in, b, tip) (SAYS(s, in) && MAY_VOTE(replica[s]) && replica[s].promise == (b) && \
                              !ABOVE(VOTE_HEAD(replica[s]), tip))
#define ACKED(s, in, e)      (SAYS(s, in) && MAY_ACK(replica[s]) && \
                              replica[s].promise == BALLOT(e) && replica[s].head >= (e))
#define ASKED(s, in, old, b) (SAYS(s, in) && !replica[s].voter && replica[s].whole && replica[s].promise == (b) && \
                              BALLOT(replica[s].head) == (b) && HOLDER(replica[s].head, s) == (old))
#define CALLED(s, b)         (SAYS(s, WITNESS(b, s)) && replica[s].promise == (b))
#define COVERED(s, b, tip)   (CALLED(s, b) && (!replica[s].whole || !ABOVE(replica[s].head, tip)))
#define LEVEL(s, b, tip)     (CALLED(s, b) && INTACT(replica[s]) && replica[s].head == (tip))
/* Each replica offers its promise and its log; to itself too, so a leader saves its tip. */
#define OFFERS(F)            EACH_SEAT(F)
#define BALLOT_OFFERED(s)    (replica[s].here -> replica[s].promise : 0)
#define LOG_OFFERED(s)       (replica[s].here && (replica[s].whole || LEADER(s)))
#define LOG(s)               TIP(s)

/* With all messages at hand, counting finds only the last committed entry. */
#define LAST_COMMITTED(e) (!COMMITTED(e + 1, ME.head))
#define publish(s)           skip
#define forget_votes(b)      skip
#define forget_ended(absent) skip

#else

/* Every message ever sent can be heard by anyone, at any later time, any number of times.
 * Only what a rule can read from it is kept. */
#define WHO(s, in) (3 * (s) + (in))
typedef Votes {
	byte lowest[3 * SEATS];	/* for each WHO: 1 + the lowest head in a vote for this ballot */
	/* What each seat's witness said with this promise, voter or not. */
	byte first[SEATS];	/* 1 + its lowest head */
	byte last[SEATS];	/* 1 + its highest head while whole and not blank */
	byte lacking		/* a bit for each witness that lacked part of its log */
}
Votes votes[BALLOTS + 1];
short acks[ENTRIES];			/* a bit for each WHO at or past this entry */

#define VOTED(s, in, b, tip) ((in) != NOBODY && votes[b].lowest[WHO(s, in)] > 0 && \
                              !ABOVE(votes[b].lowest[WHO(s, in)] - 1, tip))
#define ACKED(s, in, e)      ((in) != NOBODY && (acks[e] >> WHO(s, in) & 1))
#define STARTED_BELOW(s, b, tip) (votes[b].first[s] > 0 && !ABOVE(votes[b].first[s] - 1, tip))
#define COVERED(s, b, tip)       (STARTED_BELOW(s, b, tip) || HAS(votes[b].lacking, s))
/* More than can happen: a witness has said every head between its first and its last. */
#define LEVEL(s, b, tip)         (STARTED_BELOW(s, b, tip) && votes[b].last[s] > 0 && !ABOVE(tip, votes[b].last[s] - 1))
/* More than can happen: an incarnation has asked to replace every one before it. It cannot
 * have named a later one, since no roster listed that while it lived. */
#define ASKED(s, in, old, b) ((in) <= replica[s].incarnation && ((old) < (in) || (old) == NOBODY))

#if ENTRIES > 13
#error "OFFERS does not reach every entry"
#endif
/* Every ballot and every log that ever existed is on offer. */
#define OFFERS(F)         F(1) F(2) F(3) F(4) F(5) F(6) F(7) F(8) F(9) F(10) F(11) F(12)
#define BALLOT_OFFERED(b) ((b) <= BALLOTS && ballot[(b) % (BALLOTS + 1)].owner != UNUSED -> (b) : 0)
#define LOG_OFFERED(e)    ((e) < ENTRIES && EXISTS(e))
#define LOG(e)            (e)

#define LAST_COMMITTED(e) true
#define SELF(s) WHO(s, replica[s].incarnation)
#define SAID(s) votes[replica[s].promise]
#define VOTE(s) SAID(s).lowest[SELF(s)]

inline publish(s) {
	if
	:: MAY_VOTE(replica[s]) && CONTESTED(replica[s].promise) &&
	   (VOTE(s) == 0 || ABOVE(VOTE(s) - 1, VOTE_HEAD(replica[s]))) ->
		VOTE(s) = VOTE_HEAD(replica[s]) + 1
	:: else
	fi;
	note_witness(s);
	if
	:: CONTESTED(replica[s].promise) && WITNESS(replica[s].promise, s) == replica[s].incarnation ->
		SAID(s).first[s] = (SAID(s).first[s] == 0 -> replica[s].head + 1 : SAID(s).first[s]);
		SAID(s).last[s] = (INTACT(replica[s]) -> replica[s].head + 1 : SAID(s).last[s]);
		SAID(s).lacking = SAID(s).lacking | (!replica[s].whole) << s
	:: else
	fi;
	if
	:: MAY_ACK(replica[s]) && replica[s].head != EMPTY ->
		for (i : OPENING(replica[s].promise) .. replica[s].head) {
			acks[i] = acks[i] | 1 << SELF(s)
		}
	:: else
	fi
}

/* A ballot has one candidate, so its votes are of no use once the candidate has won or stepped down. */
inline forget_votes(b) {
	for (i : 0 .. 3 * SEATS - 1) { votes[b].lowest[i] = 0 }
	for (i : 0 .. SEATS - 1) { votes[b].first[i] = 0; votes[b].last[i] = 0 }
	votes[b].lacking = 0
}

/* A process believes only what was sent after its start, and counts and relays only the votes of its own ballot. */
inline forget_ended(absent) {
	for (i : 0 .. SEATS - 1) {
		for (j : 1 .. ENTRIES - 1) {
			acks[j] = (ALL_MOVED_ON(absent) -> acks[j] & ~((1 << SELF(i)) - (1 << WHO(i, 0))) : acks[j])
		}
	}
}

#endif
