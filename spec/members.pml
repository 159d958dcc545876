/* Changes of members. The including command sets M0, M1 and perhaps M2: the voting seats of each
 * manifest, with one bit for each seat.
 *
 * This is coarser than safety.pml, which shows that late votes and incarnations do no harm under one
 * manifest. Here a ballot is won in one step, and so is an admission. Entries are still stored one
 * seat at a time, and a deposed leader goes on for as long as anybody follows it. */

#ifndef M2
#define LAST 1
#define M2 M1
#else
#define LAST 2
#endif
#ifndef WIPES
#define WIPES 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef BLACKOUTS
#define BLACKOUTS 0
#endif

#define SEATS 5
#define USED            (M0 | M1 | M2)
#define SEATS_OF(m)     ((m) == 0 -> M0 : ((m) == 1 -> M1 : M2))
#define HAS(seats, s)   ((seats) >> (s) & 1)
#define COUNT(seats)    (HAS(seats, 0) + HAS(seats, 1) + HAS(seats, 2) + HAS(seats, 3) + HAS(seats, 4))
#define QUORUM(m)       (COUNT(SEATS_OF(m)) / 2 + 1)
#define MINORITY(m)     ((COUNT(SEATS_OF(m)) - 1) / 2)
#define MAJORITY(seats, m) (COUNT((seats) & SEATS_OF(m)) >= QUORUM(m))

/* Ballots are numbered as they are won. Ballot b has the opening entry 2b + 1, and may have the write 2b + 2. */
byte ballots = 1, manifest[BALLOTS], era[BALLOTS], epoch[BALLOTS], latest[BALLOTS], founders[BALLOTS];
#define EMPTY     0
#define BALLOT(e) ((e) == EMPTY -> 0 : ((e) - 1) / 2)
#ifdef ERA_FIRST
#define RANK(b)   (era[b] * 64 + manifest[b] * 8 + (b))
#else
#define RANK(b)   (manifest[b] * 64 + era[b] * 8 + (b))
#endif
#define ORDER(e)  (RANK(BALLOT(e)) * 16 + (e))

short contents[2 * BALLOTS + 1];	/* the entries of the log that each entry ends */
byte acks[2 * BALLOTS + 1];
short committed;

byte obeys[SEATS], promise[SEATS], head[SEATS];
byte voters, blank, damaged;	/* a voter is in the roster, and may still be a standby */

/* The last manifest that is signed, and the last that has committed an entry. */
byte issued, in_force;
byte writes, wipes, rollbacks, blackouts;

hidden byte s, e, f, stored, tip, able, newest;
hidden byte no_loss, one_group, latest_wins, electable, allowed;

/* Sets able to the voters that follow ballot b. */
inline followers(b) {
	able = 0;
	for (s : 0 .. SEATS - 1) {
		able = able | (HAS(voters, s) && promise[s] == b && obeys[s] <= manifest[b]) << s
	}
}

inline check_logs() {
	no_loss = true; latest_wins = true;
	for (f : 1 .. 2 * ballots) {
		for (e : 1 .. 2 * ballots) {
			if
			:: HAS(committed, e) && contents[f] != 0 && RANK(BALLOT(f)) > RANK(BALLOT(e)) ->
#ifdef ANY_DAMAGE
				no_loss = no_loss && (HAS(contents[f], e) || epoch[BALLOT(f)] > epoch[BALLOT(e)]);
#else
				no_loss = no_loss && HAS(contents[f], e);
#endif
				latest_wins = latest_wins && manifest[BALLOT(f)] >= manifest[BALLOT(e)]
			:: else
			fi
		}
	}
#if !defined(ONLY_GROUPS) && !defined(STRANDED)
	assert(latest_wins);
#ifndef ONLY_RANKS
	assert(no_loss)
#endif
#endif
}

inline check_groups() {
	one_group = true;
	for (f : 0 .. ballots - 1) {
		followers(f);
		one_group = one_group && (manifest[f] >= in_force || !MAJORITY(able, manifest[f]))
	}
	electable = wipes + rollbacks + blackouts > 0 || MAJORITY(voters | founders[ballots - 1], issued);
#if !defined(ONLY_RANKS) && !defined(ONLY_LOGS) && !defined(STRANDED)
	assert(electable);
	assert(one_group)
#endif
}

inline commit(entry) {
	committed = committed | 1 << entry;
	in_force = (manifest[BALLOT(entry)] > in_force -> manifest[BALLOT(entry)] : in_force);
	check_logs()
}

inline admit(seat) {
	voters = voters | 1 << seat; blank = blank & ~(1 << seat); damaged = damaged & ~(1 << seat)
}

/* A seat stores the latest entry of a ballot. */
inline store(seat, b) {
	printf("seat %d stores entry %d\n", seat, latest[b]);
	obeys[seat] = manifest[b]; promise[seat] = b; head[seat] = latest[b];
	if
	:: HAS(founders[b], seat) -> admit(seat); founders[b] = founders[b] & ~(1 << seat)
	:: else
	fi;
	for (stored : 2 * b + 1 .. latest[b]) {
		acks[stored] = acks[stored] | voters & SEATS_OF(manifest[b]) & 1 << seat;
		if
		:: !HAS(committed, stored) && MAJORITY(acks[stored], manifest[b]) -> commit(stored); acks[stored] = USED
		:: else
		fi
	}
	check_groups()
}
#define MAY_FOLLOW(seat, b) (b < ballots && HAS(SEATS_OF(manifest[b]) | SEATS_OF(issued + 1), seat) && obeys[seat] <= manifest[b] && RANK(promise[seat]) <= RANK(b))

#ifdef PRECAUTION_AT_ONCE
#define BEGUN(m) true
#else
#define BEGUN(m) (manifest[BALLOT(tip)] == m)
#endif
#define CALLABLE(present, m)   MAJORITY(present & ~blank, m)
#define ROLL_CALL(present, m)  (CALLABLE(present, m) && present == SEATS_OF(m))
#define TO_HIDE(present, m)    (QUORUM(m) - COUNT(SEATS_OF(m) & (~present | blank)))
#define PRECAUTION(present, m) (CALLABLE(present, m) && TO_HIDE(present, m) > MINORITY(m) && (BEGUN(m) || TO_HIDE(present, (m - 1)) > MINORITY(m)))
#define RESET(present, m)      MAJORITY(present & blank, m)

/* The seats that are present promise a ballot of manifest m, and its candidate takes their best log, if that can win. */
inline campaign(present, m) {
	tip = EMPTY; newest = 0; allowed = (present & ~SEATS_OF(m)) == 0;
	for (s : 0 .. SEATS - 1) {
		if
		:: HAS(present, s) ->
#ifndef SUPPORTS_EARLIER
			allowed = allowed && obeys[s] <= m;
#endif
			allowed = allowed && manifest[promise[s]] <= m;
			tip = (ORDER(head[s]) > ORDER(tip) -> head[s] : tip);
			newest = (era[promise[s]] > newest -> era[promise[s]] : newest)
		:: else
		fi
	}
	if
	:: allowed && (MAJORITY(present & voters, m) || ROLL_CALL(present, m) || PRECAUTION(present, m) || RESET(present, m)) ->
		manifest[ballots] = m; latest[ballots] = 2 * ballots + 1;
		contents[2 * ballots + 1] = contents[tip] | 1 << (2 * ballots + 1);
		if
		:: MAJORITY(present & voters, m) ->
			epoch[ballots] = epoch[BALLOT(tip)];
			era[ballots] = (epoch[ballots] > newest -> epoch[ballots] : newest)
		:: else -> era[ballots] = ballots; epoch[ballots] = ballots; founders[ballots] = present
		fi;
		for (s : 0 .. SEATS - 1) {
			if
			:: HAS(present, s) -> promise[s] = ballots; obeys[s] = m
			:: else
			fi
		}
		printf("seats %x give ballot %d of manifest %d and era %d to entry %d\n", present, ballots, m, era[ballots], tip);
		ballots++; check_logs(); check_groups()
	:: else
	fi
}

/* Sets allowed if the damage is within the assumption: a minority of each manifest from OLDEST on. */
#ifndef OLDEST
#define OLDEST in_force
#endif
inline assume(seats, through) {
	allowed = true;
#ifndef ANY_DAMAGE
	for (f : OLDEST .. through) { allowed = allowed && COUNT((seats) & SEATS_OF(f)) <= MINORITY(f) }
#endif
}

inline boot(seats) {
	voters = voters & ~(seats);
	for (f : 0 .. BALLOTS - 1) { founders[f] = founders[f] & ~(seats) }
}

/* A seat boots with an empty disk, or with its first. Its manifest stays, unless GOES_BACK is set. */
inline damage(seat, entry, count) {
	assume(damaged | 1 << seat, issued);
#if defined(GOES_BACK) && !defined(ANY_GO_BACK)
	for (f : 1 .. obeys[seat]) {	/* those that lack a manifest must not become a majority of the one before */
		able = 1 << seat;
		for (s : 0 .. SEATS - 1) { able = able | (obeys[s] < f) << s }
		allowed = allowed && !MAJORITY(able, f - 1)
	}
#endif
	if
	:: allowed ->
		printf("seat %d goes back to entry %d\n", seat, entry);
		count++; boot(1 << seat);
		damaged = damaged | 1 << seat; promise[seat] = 0; head[seat] = entry;
		blank = (entry == EMPTY -> blank | 1 << seat : blank & ~(1 << seat));
#ifdef GOES_BACK
		obeys[seat] = 0
#endif
	:: else
	fi
}

#ifdef SIGN_AT_ONCE
#define RECORDED true
#else
#define RECORDED (in_force == issued)
#endif
#ifdef BLANK_VOTES
#define READY true
#else
#define READY ((SEATS_OF(issued + 1) & ~SEATS_OF(issued) & blank & ~damaged) == 0)
#endif

inline write(b) { latest[b]++; contents[latest[b]] = contents[2 * b + 1] | 1 << latest[b] }

#ifdef STRANDED
#include "rivals.pml"
#else
#define OBEYED(m)      ((m) <= issued)
#define check_rivals() skip
#define STEPS_OF_THE_AUTHORITY \
	:: d_step { issued < LAST && RECORDED && READY -> assume(damaged, issued + 1); issued = issued + allowed; check_groups(); skip }
#endif

active proctype group() {
	byte i, j;
	d_step {
		latest[0] = 1; contents[1] = 2; committed = 2; acks[1] = USED; voters = M0; blank = USED & ~M0;
		for (s : 0 .. SEATS - 1) { head[s] = HAS(M0, s) }
		skip
	}
end:	do
	:: atomic {
		if
		:: ballots < BALLOTS -> select (i : 1 .. 31); select (j : 0 .. 2);
			d_step { if :: OBEYED(j) -> campaign(i, j) :: else fi; skip }
		:: select (i : 0 .. 4); select (j : 0 .. 3);
			if
			:: d_step { MAY_FOLLOW(i, j) && head[i] != latest[j] -> store(i, j); skip }
			:: d_step { MAY_FOLLOW(i, j) && !HAS(voters, i) ->	/* a majority commits the entry that admits it */
				followers(j);
				if
				:: MAJORITY(able, manifest[j]) && HAS(committed, latest[j]) -> admit(i); store(i, j)
				:: else
				fi; skip }
			:: d_step { writes < WRITES && j < ballots && latest[j] == 2 * j + 1 -> writes++; write(j) }
			:: d_step { HAS(USED, i) && wipes < WIPES -> damage(i, EMPTY, wipes); skip }
			:: d_step { HAS(M0, i) && rollbacks < ROLLBACKS -> damage(i, 1, rollbacks); skip }
			:: skip
			fi
		:: d_step { blackouts < BLACKOUTS -> printf("seats all boot\n"); blackouts++; boot(USED); skip }
		STEPS_OF_THE_AUTHORITY
		fi;
		d_step { check_rivals(); i = 0; j = 0 }
	}
	od
}
