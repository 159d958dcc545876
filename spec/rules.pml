/* The protocol's conditions, one macro each, so that a mutant can replace one.
 * VOTED, ACKED and ASKED say which words a replica may have heard: see network.pml. */

#define ABOVE(a, b) ((a) > (b))

/* Whose word is a vote, and whose an acknowledgement. */
#define MAY_VOTE(w)  (w.voter && w.whole)
#define MAY_ACK(w)   (w.voter && w.whole && BALLOT(w.head) == w.promise)
#define VOTE_HEAD(w) w.head

/* Election: a majority of the tip's own roster promised b, with heads that the tip covers. */
#define VOTES(s, b, tip) VOTED(s, HOLDER(tip, s), b, tip)
#define ELECTED(b, tip)  MAJORITY(VOTES, b, tip)

/* Commit: counted by any replica, by the roster of its own tip, which is of e's ballot. */
#define ACKS(s, e, tip)   ACKED(s, HOLDER(tip, s), e)
#define COMMITTED(e, tip) ((e) <= (tip) && MAJORITY(ACKS, e, tip))

/* Admission is a compare-and-swap: the newcomer's own tip names whom it replaces. */
#define ADMISSIBLE(s, in, tip) (HOLDER(tip, s) != (in) && ASKED(s, in, HOLDER(tip, s), BALLOT(tip)))

/* A replica is a voter, or no longer one, when a committed entry and its own tip agree on it. */
#define LISTED(s, e)           (HOLDER(e, s) == replica[s].incarnation)
#define SEATED(s, e)           (!replica[s].voter && LISTED(s, e) && LISTED(s, replica[s].head))
#define EVICTED(s, e)          (replica[s].voter && !LISTED(s, e) && !LISTED(s, replica[s].head))

/* The verdict on an array w of answers: elect, else reset, else doubt. */
#define ANSWERED(s, w, _) w[s].here
#define CORRUPT(s, w, _)  (w[s].here && !(w[s].voter && w[s].whole))
#define BACKS(s, w, tip)  (w[s].here && w[s].voter && w[s].whole && \
                           w[s].incarnation == HOLDER(tip, s) && !ABOVE(w[s].head, tip))
#define ELECTABLE(s, w)   (w[s].here && w[s].whole && MAJORITY(BACKS, w, w[s].head))
#define ELECT(w)          SOME(ELECTABLE, w)
#define RESET(w)          (!ELECT(w) && (MAJORITY(CORRUPT, w, _) || w[0].here && w[1].here && w[2].here))

/* A reset's founders are older than its ballot, and the clock puts its era above every era
 * that was promised by then. So none of them has forgotten a promise of that era or later. */
#define MAY_FOUND(s, b) (forgotten[s] < ballot[b].era || forgotten[s] == 0)

/* Rival resets can share an era, but only one may open its epoch. */
#define OPENED(s, e) ((e) > 0 && EPOCH(replica[s].head) == (e))

/* A founder's successor is no founder: it must see its admission commit. */
#define FOUNDERS_AFTER(s, founders) ((founders) & ~(1 << (s)))

/* A leader is working while voters, not merely seats, confirm its tip. */
#define WORKING(s, _) (LEADER(s) && COMMITTED(TIP(s), TIP(s)))

/* Rounds of answers that it takes to justify a reset. */
#define ROUNDS 2

/* What a reboot and the loss of the mark leave behind. Only a leader has anything to
 * forget: all else that is modelled is durable. */
#define REBOOT_MATTERS(s) LEADER(s)
#define AFTER_REBOOT(s)   skip
#define AFTER_WIPE(s)     replica[s].incarnation++; replica[s].voter = false

#include "mutants.pml"
