/* What a replica does. Each d_step is one durable change. The including file supplies
 * ROOM (may the leader append?), WRITES (is there a client?), on_eviction() and check(s). */

#define ME   replica[me]
#define MINE ballot[ME.promise]

inline step_down(s) {
	if
	:: ballot[replica[s].promise].owner == s -> ballot[replica[s].promise].owner = NOBODY
	:: else
	fi
}

inline done(s) { SHOW(s); publish(s); check(s) }

inline appended() {
	j = LATEST(ME.promise);
	printf("seat %d appends %d.%d: roster %d%d%d epoch %d\n", me, PLACE(j), DIGITS(j), MINE.epoch);
	check(me)
}

inline promise_to(s, b) { step_down(s); replica[s].promise = b; done(s) }

/* Log sync needs no leader: any whole log that is higher and within the promise, or that
 * fills a hole. The founders of a reset become voters by holding it under its ballot. */
#define WANTS(s, tip) (BALLOT(tip) <= replica[s].promise && \
                       (ABOVE(tip, replica[s].head) || (tip) == replica[s].head && !replica[s].whole))
inline take(s, tip) {
	replica[s].head = tip;
	replica[s].whole = true;
	if
	:: FOUNDER(s, tip) && LISTED(s, tip) && BALLOT(tip) == replica[s].promise -> replica[s].voter = true
	:: else
	fi;
	done(s)
}

inline append() {
	roster[LATEST(ME.promise) + 1] = roster[LATEST(ME.promise)];
	MINE.length++
}

inline admit(s, in) {
	append();
	SEAT(LATEST(ME.promise), s, in);
	MINE.founders = FOUNDERS_AFTER(s, MINE.founders);
	appended()
}

inline open(previous) {
	MINE.owner = me;
	MINE.base = previous;
	MINE.epoch = EPOCH(previous);
	MINE.last_reset = ballot[BALLOT(previous)].last_reset;
	MINE.length = 1;
	roster[OPENING(ME.promise)] = (previous == EMPTY -> VACANT : roster[previous]);
	forget_votes(ME.promise)
}

#define CANDIDATE (MINE.length == 0 && (MINE.owner == me || MINE.owner == ANYONE))

inline win() { j = ME.head; open(j); appended() }

/* A reset counts seats, blank or not. Its founders are all but the seat `absent`: a majority
 * of them has promised, and no ordinary election is possible among them. It goes on from the
 * best whole log that they have, which may be lower than a head whose bytes are gone. */
#define FOUNDS(s, absent)      ((s) == (absent) || replica[s].here && replica[s].promise <= ME.promise && \
                                MAY_FOUND(s, ME.promise) && !OPENED(s, MINE.era))
#define PROMISED(s, absent, _) ((s) != (absent) && replica[s].promise == ME.promise)
#define STANDS(s, absent, tip) ((s) != (absent) && BACKS(s, replica, tip))
#define SUFFICES(s, absent)    ((s) != (absent) && replica[s].whole && MAJORITY(STANDS, absent, replica[s].head))
#define MAY_RESET(absent)      (CANDIDATE && MINE.resets && me != (absent) && ALL(FOUNDS, absent) && \
                                MAJORITY(PROMISED, absent, _) && !SOME(SUFFICES, absent))
inline reset(absent) {
	j = EMPTY;
	for (i : 0 .. SEATS - 1) {
		j = (i != absent && replica[i].whole && ABOVE(replica[i].head, j) -> replica[i].head : j)
	}
	open(j);
	MINE.epoch = MINE.era;
	MINE.last_reset = ME.promise;
	for (i : 0 .. SEATS - 1) {
		if
		:: i != absent ->
			SEAT(OPENING(ME.promise), i, replica[i].incarnation);
			MINE.founders = MINE.founders | 1 << i
		:: else
		fi
	}
	appended()
}

/* What a replica learns by counting acknowledgements for entry e of its tip's ballot. */
#define NTH(k)    (OPENING(BALLOT(ME.head)) + (k))
#define LEARNS(e) (ME.whole && ME.head != EMPTY && BALLOT(ME.head) == ME.promise && \
                   (SEATED(me, e) || EVICTED(me, e)) && COMMITTED(e, ME.head) && LAST_COMMITTED(e))
inline learn() {
	if
	:: ME.voter ->
		on_eviction();
		step_down(me);
		ME.incarnation++; ME.voter = false;
		REQUIRE(within_bounds, ME.incarnation < NOBODY)
	:: else     -> ME.voter = true
	fi;
	done(me)
}

#define MAY_APPEND (LEADER(me) && ROOM)

/* Promela cannot quantify over a guard, so each choice is spelled out by a macro. */
#define FOR_OFFER(n) \
	:: d_step { BALLOT_OFFERED(n) > ME.promise -> j = BALLOT_OFFERED(n); promise_to(me, j) } \
	:: d_step { LOG_OFFERED(n) && WANTS(me, LOG(n)) -> j = LOG(n); take(me, j) }
#define FOR_SEAT(p) \
	:: d_step { MAY_RESET(p) -> reset(p) } \
	FOR_NEWCOMER(p, 1) FOR_NEWCOMER(p, 2)
#define FOR_NEWCOMER(s, in) \
	:: d_step { MAY_APPEND && ADMISSIBLE(s, in, TIP(me)) -> admit(s, in) }
#define FOR_ENTRY(k) \
	:: d_step { (k) < SPAN && LEARNS(NTH(k)) -> learn() }

proctype Replica(byte me) {
end:	do
	:: d_step { CANDIDATE && ME.whole && ELECTED(ME.promise, ME.head) -> win() }
	:: d_step { MAY_RESET(NOBODY) -> reset(NOBODY) }
	:: d_step { MAY_APPEND && WRITES -> append(); appended() }
	OFFERS(FOR_OFFER)
	FOR_SEAT(0) FOR_SEAT(1) FOR_SEAT(2)
	FOR_ENTRY(0) FOR_ENTRY(1) FOR_ENTRY(2) FOR_ENTRY(3) FOR_ENTRY(4)
	od
}

/* Faults. */

inline reboot(s) { printf("seat %d reboots\n", s); step_down(s); AFTER_REBOOT(s); done(s) }

inline lose_data(s) { printf("seat %d loses its data\n", s); step_down(s); replica[s].whole = false; done(s) }

inline lose_mark(s) {
	printf("seat %d loses its mark\n", s);
	step_down(s);
	note_forgotten(s);
	replica[s].promise = 0;
	replica[s].head = EMPTY;
	replica[s].whole = true;
	AFTER_WIPE(s);
	done(s)
}
