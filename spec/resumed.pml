/* A machine is resumed from a snapshot of the start of the run, and notices. safety.pml includes this if RESUMPTION is set.
 *
 * It is no leader afterwards, since the model has one chain for each ballot. It has missed over a second, so
 * nobody counts its earlier acknowledgements any more. While it catches up it has no vote, so that is one step here. */

#define MAY_RESUME (rollbacks < ROLLBACKS && STAYS_MINORITY && ME.incarnation == 0)

inline resume(unheard) {
	printf("seat %d is resumed, and does not hear %d\n", me, unheard);
	roll_back(me);
	for (i : 1 .. ENTRIES - 1) { acks[i] = (i > chosen[BALLOT(i)] -> acks[i] & ~(1 << WHO(me, 0)) : acks[i]) }
	if
	:: KEEPS_VOTE(me, unheard) ->
		ME.incarnation = 0;
		become_voter(me);
		for (i : 0 .. SEATS - 1) {
			ME.promise = (MUST_COVER(i, me, unheard) && replica[i].promise > ME.promise -> replica[i].promise : ME.promise);
			ME.head = (MUST_COVER(i, me, unheard) && ABOVE(replica[i].head, ME.head) -> replica[i].head : ME.head)
		}
	:: else
	fi;
	SHOW(me)
}

#define FOR_UNHEARD(seats) :: d_step { MAY_RESUME -> resume(seats) }
