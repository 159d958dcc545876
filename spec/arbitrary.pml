/* Chooses any well-formed state: one that passes checksums, signatures and certificates,
 * whether or not any run leads to it. No rule reads an era, an epoch or a base except to
 * copy it, so those stay zero. */

byte b, s, made, last;	/* zero again once the state is chosen */

#define ANY(x) if :: x = 0 :: x = 1 fi

#define ALL_ALIVE (ALIVE << 4 | ALIVE << 2 | ALIVE)

/* With POWER_CUT, at most one replica is down or corrupt. The seats before s are already chosen. */
#if !defined(POWER_CUT)
#define MAY_BE_CORRUPT(s) true
#elif defined(ONE_DOWN)
#define MAY_BE_CORRUPT(s) false
#else
#define CORRUPT_BEFORE(p, s) ((p) < (s) && !INTACT(replica[p]))
#define MAY_BE_CORRUPT(s)    (!SOME(CORRUPT_BEFORE, s))
#endif

/* Moves x on to any existing entry at or after it, up to limit. */
inline any_entry(x, limit) {
	do
	:: break
	:: x < limit -> x++; do :: EXISTS(x) -> break :: else -> x++ od
	od
}

inline arbitrary_logs() {
	for (b : 1 .. OLD_BALLOTS) {
		ANY(ballot[b].resets);
		if
		:: skip	/* never won */
		:: made < OLD_ENTRIES ->
			if
			:: skip
			:: ballot[b].resets -> select(s : 4 .. 7); ballot[b].founders = (s == 4 -> 3 : s)
			fi;
			do
			:: made < OLD_ENTRIES ->
				made++; ballot[b].length++; last = LATEST(b);
				for (s : 0 .. SEATS - 1) {
					if :: SEAT(last, s, DEAD) :: SEAT(last, s, ALIVE) fi
				}
			:: ballot[b].length > 0 -> break
			od
		fi
	}
}

inline arbitrary_replicas() {
	for (s : 0 .. SEATS - 1) {
		replica[s].here = true;
		replica[s].incarnation = ALIVE;
		/* Seats are interchangeable, so it is enough to try heads in rising order. */
		replica[s].head = (s > 0 -> replica[s - 1].head : EMPTY);
		any_entry(replica[s].head, last);
		replica[s].promise = BALLOT(replica[s].head);
		do :: break :: replica[s].promise < OLD_BALLOTS -> replica[s].promise++ od;
		if :: replica[s].whole = true :: replica[s].head != EMPTY && MAY_BE_CORRUPT(s) fi;
		if
		:: !replica[s].whole || MAY_BE_CORRUPT(s)	/* blank */
		:: replica[s].head != EMPTY -> replica[s].voter = true
#ifndef NONE_RETURNED
		:: replica[s].returned = true
#endif
		fi;
		b = replica[s].promise;
		if
		:: skip
		:: b > 0 && replica[s].whole && ballot[b].owner == LAPSED ->
			ballot[b].owner = s;
			/* A candidate with one wrong witness can win no roll call, as if all were wrong. */
			if :: skip :: CONTESTED(b) -> ballot[b].witnesses = ALL_ALIVE fi
		fi
	}
}

inline arbitrary_state() {
	arbitrary_logs();
	arbitrary_replicas();
#ifdef ONE_DOWN
	select(s : 0 .. SEATS - 1);
	replica[s].here = false;
	step_down(s);
	replica[s].voter = false; replica[s].returned = false;
	replica[s].promise = 0; replica[s].head = EMPTY; replica[s].whole = false;
#endif
	b = 0; s = 0; made = 0; last = 0
}
