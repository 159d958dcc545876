/* One replica's log is forged, with a ballot that nobody won. safety.pml includes this if FORGERY is set.
 *
 * The log lacks the first write, which a majority of the other seats has stored, and whose seal they have.
 * The forger can still win an election with it. So no_loss here is only that nothing commits without that write. */

#define HAS_SEAL(s, forger, _) ((s) != (forger) && chosen[1] >= SEALED && replica[s].head >= SEALED)
#define MAY_FORGE(b)           (sealers == 0 && MAY_STAND(b) && MAJORITY(HAS_SEAL, me, _))

inline forge(b) {
	printf("seat %d gets a forged log\n", me);
	for (i : 0 .. SEATS - 1) { sealers = sealers | HAS_SEAL(i, me, _) << i }
	promise_to(me, b);
	j = OPENING(1);
	open(j);
	MINE.owner = LAPSED;
	ME.head = OPENING(b)
}
