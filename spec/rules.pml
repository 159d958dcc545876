/* The protocol's conditions, one macro each, so that a mutant can replace one.
 * VOTED, ACKED, ASKED, COVERED and LEVEL say which messages a replica may have heard: see network.pml. */

#define ABOVE(a, b) ((a) > (b))

/* Whose message counts as a vote, and whose as an acknowledgement. */
#define MAY_VOTE(w)  (w.voter && w.whole)
#define MAY_ACK(w)   (w.voter && w.whole && BALLOT(w.head) == w.promise)
#define VOTE_HEAD(w) REACH(w)

/* A note counts against a log as the entry itself would. */
#ifdef WORDS
#define REACH(w) (w.noted > BALLOT(w.head) -> OPENING(w.noted) : w.head)
#else
#define REACH(w) w.head
#endif

/* Election: a majority of the tip's own roster promised b, with heads that the tip covers. */
#define VOTES(s, b, tip) VOTED(s, HOLDER(tip, s), b, tip)
#define ELECTED(b, tip)  MAJORITY(VOTES, b, tip)

/* Roll call: every seat promised b, through the incarnation that it had when the candidate stood.
 * The tip covers every head, except where the log is lacking. A majority is whole, is not
 * blank, and has exactly the tip as its head. */
#define INTACT(w)           (w.whole && (w.voter || w.returned))
#define ALL_COVERED(b, tip) (COUNT(COVERED, b, tip) == SIZE)
#define MOST_LEVEL(b, tip)  MAJORITY(LEVEL, b, tip)
#define ROLL_CALLED(b, tip) (ALL_COVERED(b, tip) && MOST_LEVEL(b, tip) && MAY_OPEN(b, tip))
#define note_witness(s)     skip	/* the witnesses of a ballot never change */

/* Commit: counted by any replica, by the roster of its own tip, which is of e's ballot. */
#define ACKS(s, e, tip)   ACKED(s, HOLDER(tip, s), e)
#define COMMITTED(e, tip) ((e) <= (tip) && MAJORITY(ACKS, e, tip))

/* Admission is a compare-and-swap: the newcomer's own tip names whom it replaces. */
#define ADMISSIBLE(s, in, tip) (HOLDER(tip, s) != (in) && ASKED(s, in, HOLDER(tip, s), BALLOT(tip)))

/* A replica is a voter, or no longer one, when a committed entry and its own tip agree on it. */
#define LISTED(s, e)           (HOLDER(e, s) == replica[s].incarnation)
#define SEATED(s, e)           (!replica[s].voter && LISTED(s, e) && LISTED(s, replica[s].head))
#define EVICTED(s, e)          (replica[s].voter && !LISTED(s, e) && !LISTED(s, replica[s].head))
#define LEARNS(s, e)           (replica[s].whole && replica[s].head != EMPTY && \
                                BALLOT(replica[s].head) == replica[s].promise && (SEATED(s, e) || EVICTED(s, e)) && \
                                COMMITTED(e, replica[s].head) && LAST_COMMITTED(e))

/* The decision on an array w of answers: elect, else roll call, else reset, else doubt.
 * The best whole log covers every whole head, so a roll call needs no test of the logs here. */
#define ANSWERED(s, w, _) w[s].here
#define USABLE(s, w, _)   (w[s].here && INTACT(w[s]))
#define CORRUPT(s, w, _)  (w[s].here && !INTACT(w[s]) && !ONLY_STRANGER(w[s]))
#define BACKS(s, w, tip)  (w[s].here && w[s].voter && w[s].whole && \
                           w[s].incarnation == HOLDER(tip, s) && !ABOVE(w[s].head, tip))
#define ELECTABLE(s, w)   (w[s].here && w[s].whole && MAJORITY(BACKS, w, w[s].head))
#define ELECT(w)          SOME(ELECTABLE, w)
#define ROLL_CALL(w)      (!ELECT(w) && COUNT(ANSWERED, w, _) == SIZE && MAJORITY(USABLE, w, _))
#define RESET(w)          (!ELECT(w) && MAJORITY(CORRUPT, w, _) && MAY_GO_ON(COUNT(ANSWERED, w, _) == SIZE, COUNT(USABLE, w, _)))

/* A corrupt majority goes on from a whole state, or else only when it has heard every seat. */
#define MAY_GO_ON(all_here, intact) ((all_here) || (intact) > 0)

/* A stranger is blank because it took the log of another history, and has lost nothing. */
#ifdef STRANGERS
#define ONLY_STRANGER(w)    (w.stranger && w.whole)
#define set_stranger(w, is) w.stranger = is
#else
#define ONLY_STRANGER(w)    false
#define set_stranger(w, is) skip
#endif

/* A log is of another history only if its last reset is not the head's, and went on from an earlier epoch than the head's.
 * The runs with LINEAGES have no reset but the precaution, so all their logs have one origin. */
#define LAST_RESET(e)         ballot[BALLOT(e)].last_reset
#define RESUMES(tip, head)    (EPOCH(head) <= ballot[BALLOT(ballot[LAST_RESET(tip)].base)].era)
#define OTHER_HISTORY(s, tip) (LAST_RESET(tip) != LAST_RESET(replica[s].head) && !RESUMES(tip, replica[s].head) && \
                               (replica[s].voter || replica[s].returned) && !LISTED(s, tip))

/* A replica that has a seal takes no log of that epoch which lacks the sealed entry. See forged.pml. */
#ifdef FORGERY
#define REFUSES(s, tip) (HAS(sealers, s) && HAS(refuted, BALLOT(tip)) && EPOCH(tip) == EPOCH(SEALED))
#else
#define REFUSES(s, tip) false
#endif

/* A machine that has stood still keeps its vote only if the seats that it does not hear are no majority with it.
 * The vote counts again once it covers the promises and heads of the others. See resumed.pml. */
#define UNHEARD(p, s, unheard)     ((p) == (s) || HAS(unheard, p))
#define KEEPS_VOTE(s, unheard)     (!MAJORITY(UNHEARD, s, unheard))
#define MUST_COVER(p, s, unheard)  (!UNHEARD(p, s, unheard))

/* Precaution: a reset in doubt, when `intact` replicas are present, whole and not blank. A write
 * has QUORUM holders, so to hide it, all its holders among those must have gone back unnoticed.
 * That must be more old disks than the setting OLD_DISKS allows for. */
#ifndef OLD_DISKS
#define OLD_DISKS (QUORUM - 1)
#endif
#define MAY_TAKE_PRECAUTION(intact) ((intact) >= QUORUM && QUORUM - (SEATS - (intact)) > OLD_DISKS)
#define VOUCHES(s, absent, _)       (!HAS(absent, s) && INTACT(replica[s]) && !LEFT_BEHIND(s, absent))

/* A voter confirms an entry as soon as it has stored it, so any commit may reach a client. Every present seat has
 * promised the precaution's ballot in memory. The model has only the promises on disk, as if each seat restarted at once.
 * A seat without one may yet store an entry of an earlier ballot, and an absent seat may count that beside a vote that
 * an old disk has forgotten. If none is absent, nobody is left to count the votes of incarnations that have ended. */
#define LEFT_BEHIND(s, absent) ((absent) != 0 && replica[s].promise != ME.promise)
#define ALL_MOVED_ON(absent)   (PRECAUTION && (absent) == 0)

/* Every reset opens a new epoch, and so does every roll call, even a new group's. Tickets decide only the index. */
#define EPOCH_OF_RESET(b)     ballot[b].era
#define EPOCH_OF_ROLL_CALL(b) ballot[b].era

/* An epoch ends in digits of a nonce, for which the ballot that opened it stands here. */
#define DIGITS(b)        (ballot[b].last_reset > ballot[b].last_call -> ballot[b].last_reset : ballot[b].last_call)
#define SAME_EPOCH(a, b) (ballot[a].epoch == ballot[b].epoch && DIGITS(a) == DIGITS(b))

/* The lineage of ballot b names the epoch that a short roll call resumed. A seat that was left out, with a log
 * of ballot a, sets that aside if it is of any other epoch. So nothing of the resumed epoch may be lost. */
#ifdef WORDS
#define RESUMED(b)      BALLOT(ballot[ballot[b].last_call].base)
#define SET_ASIDE(a, b) (!call[ballot[b].last_call].was_short || !SAME_EPOCH(a, RESUMED(b)))
#else
#define SET_ASIDE(a, b) true
#endif

/* A reset's founders are older than its ballot, and the clock puts its era above every era
 * that was promised by then. So none of them has forgotten a promise of that era or later. */
#define MAY_FOUND(s, b) (forgotten[s] < ballot[b].era || forgotten[s] == 0)

/* Rival resets and roll calls can share an era, but only one may open its epoch. */
#define OPENED(s, e)     ((e) > 0 && EPOCH(replica[s].head) == (e))
#define MAY_OPEN(b, tip) (ballot[b].era == 0 || EPOCH(tip) < ballot[b].era)

/* A founder votes once it has stored a log of the ballot that it has promised, and enough have noted that: see words.pml. */
#define MAY_BEGIN(s, tip) (FOUNDER(s, tip) && LISTED(s, tip) && BALLOT(tip) == replica[s].promise && ESTABLISHED(BALLOT(tip)))

/* A founder's successor is no founder: it must see its admission commit. */
#define FOUNDERS_AFTER(s, founders) ((founders) & ~(1 << (s)))

/* A leader is working while voters, not merely seats, confirm its tip. */
#define WORKING(s, _) (LEADER(s) && COMMITTED(TIP(s), TIP(s)))

/* Rounds of answers that it takes to justify a reset. */
#define ROUNDS 2

/* What a replica is after a fault. A kill keeps the copy of the mark in memory, so only a
 * leader has anything to forget. A boot drops that copy: the replica keeps its log and its
 * promise, but is a new incarnation with no vote. A blank replica stays blank. */
#define KILL_MATTERS(s) LEADER(s)
#define AFTER_KILL(s)   skip
#define AFTER_BOOT(s)   replica[s].incarnation++; \
                        replica[s].returned = replica[s].voter || replica[s].returned; replica[s].voter = false
#define AFTER_WIPE(s)   replica[s].incarnation++; replica[s].returned = false; replica[s].voter = false

#include "mutants.pml"
