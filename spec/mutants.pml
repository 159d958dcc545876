/* Plausible rules that are wrong. Each replaces a rule of rules.pml, and Spin must object. */

/* A wiped replica keeps its incarnation, asks BOTH peers for ballot and log, then votes. */
#ifdef RECOVER_FROM_PEERS
#undef AFTER_WIPE
#define HIGHEST(s, field) (replica[(s + 1) % 3].field > replica[(s + 2) % 3].field -> \
                           replica[(s + 1) % 3].field : replica[(s + 2) % 3].field)
#define AFTER_WIPE(s) replica[s].promise = HIGHEST(s, promise); replica[s].head = HIGHEST(s, head)
#endif

/* Acknowledgements count by the roster alone, without the voter flag. */
#ifdef ACKS_BY_ROSTER
#undef MAY_ACK
#define MAY_ACK(w) (w.whole && BALLOT(w.head) == w.promise)
#endif

/* Votes count by the roster alone. */
#ifdef VOTES_BY_ROSTER
#undef MAY_VOTE
#define MAY_VOTE(w) w.whole
#endif

/* Votes count by the voter flag alone. */
#ifdef VOTES_BY_FLAG
#undef VOTES
#define VOTES(s, b, tip) (VOTED(s, 0, b, tip) || VOTED(s, 1, b, tip) || VOTED(s, 2, b, tip))
#endif

/* Votes count by the roster before the tip, since the tip is not known to be committed. */
#ifdef VOTES_BY_COMMITTED_ROSTER
#undef VOTES
#define BEFORE(e) ((e) <= 1 -> (e) : ((e) == OPENING(BALLOT(e)) -> ballot[BALLOT(e)].base : (e) - 1))
#define VOTES(s, b, tip) VOTED(s, HOLDER(BEFORE(tip), s), b, tip)
#endif

/* Every boot is a new incarnation. */
#ifdef REBOOT_IS_NEW
#undef REBOOT_MATTERS
#undef AFTER_REBOOT
#define REBOOT_MATTERS(s) (replica[s].incarnation < 2)
#define AFTER_REBOOT(s)   AFTER_WIPE(s)
#endif

/* Being a non-voter is not durable: after a reboot, one that its own log lists looks sound. */
#ifdef FLAG_IN_MEMORY
#undef REBOOT_MATTERS
#undef AFTER_REBOOT
#define REBOOT_MATTERS(s) true
#define AFTER_REBOOT(s)   replica[s].voter = replica[s].voter || LISTED(s, replica[s].head)
#undef EVICTED
#define EVICTED(s, e)     false	/* so that the search goes on to the loss */
#endif

/* Admission without compare-and-swap. */
#ifdef BLIND_ADMISSION
#undef ADMISSIBLE
#define ADMISSIBLE(s, in, tip) (HOLDER(tip, s) != (in) && ASKED(s, in, 0, 0))
#endif

/* One round of answers starts a reset. */
#ifdef ONE_ROUND
#undef ROUNDS
#define ROUNDS 1
#endif

/* Logs are ranked by epoch first. */
#ifdef EPOCH_FIRST
#undef ABOVE
#define ABOVE(a, b) (EPOCH(a) > EPOCH(b) || EPOCH(a) == EPOCH(b) && (a) > (b))
#endif

/* A head whose bytes are gone is skipped. */
#ifdef SKIP_HOLES
#undef MAY_VOTE
#undef VOTE_HEAD
#define MAY_VOTE(w)  w.voter
#define VOTE_HEAD(w) (w.whole -> w.head : EMPTY)
#endif

/* A reset takes as founders whichever incarnations it hears, however young. */
#ifdef YOUNG_FOUNDERS
#undef MAY_FOUND
#define MAY_FOUND(s, b) true
#endif

/* A seat stays a founder's after its founder has been replaced. */
#ifdef INHERITED_FOUNDERS
#undef FOUNDERS_AFTER
#define FOUNDERS_AFTER(s, founders) (founders)
#endif

/* A leader lives while it reaches a majority, voters or not. */
#ifdef LEADER_BY_REACH
#undef WORKING
#define WORKING(s, _) (LEADER(s) && MAJORITY(ANSWERED, replica, _))
#endif

/* A leader admits only others. */
#ifdef NO_SELF_ADMISSION
#undef ADMISSIBLE
#define ADMISSIBLE(s, in, tip) ((s) != me && HOLDER(tip, s) != (in) && ASKED(s, in, HOLDER(tip, s), BALLOT(tip)))
#endif

/* There is no reset. */
#ifdef NO_RESET
#undef RESET
#define RESET(w) false
#endif

/* Only a corrupt majority resets; three answers that are not enough do not. */
#ifdef RESET_ONLY_IF_CORRUPT
#undef RESET
#define RESET(w) (!ELECT(w) && MAJORITY(CORRUPT, w, _))
#endif

/* A voter that the roster omits goes on believing that it is one. */
#ifdef NO_EVICTION
#undef EVICTED
#define EVICTED(s, e) false
#endif
