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

/* A killed process comes back as if its machine had booted. Two kills then need a roll call. */
#ifdef KILL_IS_BOOT
#undef KILL_MATTERS
#undef AFTER_KILL
#define KILL_MATTERS(s) (replica[s].incarnation < 2)
#define AFTER_KILL(s)   AFTER_BOOT(s)
#endif

/* A replica that boots comes back blank, so a power cut needs a reset. */
#ifdef BOOT_IS_BLANK
#undef AFTER_BOOT
#define AFTER_BOOT(s) AFTER_WIPE(s)
#endif

/* The voter flag is not durable: after a kill, a replica that its own log lists is a voter. */
#ifdef FLAG_IN_MEMORY
#undef KILL_MATTERS
#undef AFTER_KILL
#define KILL_MATTERS(s) true
#define AFTER_KILL(s)   replica[s].voter = replica[s].voter || LISTED(s, replica[s].head)
#undef EVICTED
#define EVICTED(s, e)   false	/* so that the search goes on to the loss */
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

/* A reset takes as founders whichever incarnations it hears, however young. For a roll call this
 * is no rule, but clocks that are behind. */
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

/* A corrupt majority goes on without the absent, though it has no whole state. */
#ifdef GO_ON_FROM_NOTHING
#undef MAY_GO_ON
#define MAY_GO_ON(all_here, intact) true
#endif

/* A stranger counts towards a corrupt majority. */
#ifdef STRANGER_IS_CORRUPT
#undef CORRUPT
#define CORRUPT(s, w, _) (w[s].here && !INTACT(w[s]))
#endif

/* There is no roll call. */
#ifdef NO_ROLL_CALL
#undef ROLL_CALLED
#define ROLL_CALLED(b, tip) false
#undef ROLL_CALL
#define ROLL_CALL(w)        false
#endif

/* A voter that the roster omits goes on believing that it is one. */
#ifdef NO_EVICTION
#undef EVICTED
#define EVICTED(s, e) false
#endif

/* A replica that boots keeps its incarnation and its vote. */
#ifdef VOTE_OUTLIVES_BOOT
#undef AFTER_BOOT
#define AFTER_BOOT(s) skip
#undef ROLL_CALLED
#define ROLL_CALLED(b, tip) false	/* nobody needs one */
#endif

/* A replica that boots keeps its incarnation, and votes again once it is level with a majority of voters. */
#ifdef VOUCHED_FOR
#undef AFTER_BOOT
#undef LEARNS
#define AFTER_BOOT(s)       replica[s].returned = true; replica[s].voter = false
#define NOT_AHEAD(p, s, _)  (replica[p].voter && replica[p].promise <= replica[s].promise && \
                             !ABOVE(replica[p].head, replica[s].head))
#define LEARNS(s, e)        (replica[s].returned && MAJORITY(NOT_AHEAD, s, _))
#undef ROLL_CALLED
#define ROLL_CALLED(b, tip) false	/* so that the loss is not a roll call's */
#endif

/* A roll call may miss one seat. */
#ifdef ALL_BUT_ONE
#undef ALL_COVERED
#define ALL_COVERED(b, tip) (COUNT(COVERED, b, tip) >= SEATS - 1)
#endif

/* A roll call keeps the epoch. */
#ifdef QUIET_ROLL_CALL
#undef EPOCH_OF_ROLL_CALL
#define EPOCH_OF_ROLL_CALL(b) ballot[b].epoch
#endif

/* A roll call opens an epoch only if some witness shows damage: it is blank, lacking or behind. */
#ifdef EPOCH_IF_DAMAGED
#undef EPOCH_OF_ROLL_CALL
#define EPOCH_OF_ROLL_CALL(b) (COUNT(LEVEL, b, ME.head) < SEATS -> ballot[b].era : ballot[b].epoch)
#endif

/* After the wait, the precaution goes on in the same epoch. */
#ifdef QUIET_PRECAUTION
#undef EPOCH_OF_RESET
#define EPOCH_OF_RESET(b) ballot[b].epoch
#endif

/* Any majority that is whole and not blank may take the precaution, however many are absent. */
#ifdef EAGER_PRECAUTION
#undef MAY_TAKE_PRECAUTION
#define MAY_TAKE_PRECAUTION(intact) ((intact) >= QUORUM)
#endif

/* The precaution waits for the promises of a majority only, so an entry can commit after it has opened. */
#ifdef HASTY_PRECAUTION
#undef ALL_MOVED_ON
#define ALL_MOVED_ON(absent) false
#endif

/* The precaution trusts a promise in memory although a seat is absent. */
#ifdef FORGETFUL_PRECAUTION
#undef LEFT_BEHIND
#define LEFT_BEHIND(s, absent) false
#endif

/* The precaution counts blank replicas as if they still had their disks. */
#ifdef BLANK_PRECAUTION
#undef VOUCHES
#define VOUCHES(s, absent, _) (!HAS(absent, s))
#endif

/* A blank replica that boots counts as returned. */
#ifdef BLANK_RETURNS
#undef AFTER_BOOT
#define AFTER_BOOT(s) replica[s].incarnation++; replica[s].returned = true; replica[s].voter = false
#endif

/* A roll call takes promises from incarnations that are younger than the ballot. */
#ifdef YOUNG_WITNESSES
#undef note_witness
#define note_witness(s) \
	if \
	:: CONTESTED(replica[s].promise) && WITNESS(replica[s].promise, s) != replica[s].incarnation -> \
		NAME(ballot[replica[s].promise].witnesses, s, replica[s].incarnation); \
		SAID(s).first[s] = 0; SAID(s).last[s] = 0 \
	:: else \
	fi
#endif

/* A roll call asks only that the tip cover the heads of a majority that is not blank, not that it equal them. */
#ifdef NOT_LEVEL
#undef MOST_LEVEL
#define NOT_BLANK(s, b, _)  (votes[b].last[s] > 0)
#define MOST_LEVEL(b, tip)  MAJORITY(NOT_BLANK, b, _)
#endif

/* An election goes by the heads alone, and ignores notes. */
#ifdef VOTE_IGNORES_NOTES
#undef VOTE_HEAD
#define VOTE_HEAD(w) w.head
#endif

/* An epoch follows from its era alone. */
#ifdef NO_DIGITS
#undef DIGITS
#define DIGITS(b) 0
#endif

/* A short roll call is not in the lineage, so a seat that it left out takes itself to be merely behind. */
#ifdef NO_LINEAGE
#undef SET_ASIDE
#define SET_ASIDE(a, b) (!call[ballot[b].last_call].was_short)
#endif

/* A new group stays in epoch 1, on tickets that can come back with its disks. */
#ifdef STAYS_IN_EPOCH_ONE
#undef EPOCH_OF_ROLL_CALL
#define EPOCH_OF_ROLL_CALL(b) (ballot[b].base == OPENING(1) -> 0 : ballot[b].era)
#endif

/* A replica that has missed a reset is a stranger, though its log is a prefix of the group's. */
#ifdef PREFIX_IS_STRANGE
#undef RESUMES
#define RESUMES(tip, head) false
#endif

/* A replica takes any log that ranks higher, whatever its seal says. */
#ifdef RANK_OUTWEIGHS_SEAL
#undef REFUSES
#define REFUSES(s, tip) false
#endif

/* A machine that has stood still keeps its vote if it hears any majority. */
#ifdef RESUMED_KEEPS_VOTE
#undef KEEPS_VOTE
#define KEEPS_VOTE(s, unheard) true
#endif

/* It votes as soon as it hears enough peers. */
#ifdef RESUMED_VOTES_AT_ONCE
#undef MUST_COVER
#define MUST_COVER(p, s, unheard) false
#endif
