/* Landmarks, by themselves. Each epoch opens as if all data and marks had forgotten the last.
 *
 *   LOSSES      so many landmarks may be lost, or go back to nothing
 *   QUORUM      how many seats each epoch hears: 2, or 3 as in a roll call
 *   ANY_CLOCKS  the clocks may be behind. A landmark of an epoch that never answered can then outrank a later one,
 *               so these runs check only stamps_rise
 *   OVERRULING  a majority's lower landmarks overrule the highest on what was given up. That must never befall
 *               an epoch that answered (answered_stands). At 2, stays_away is checked too
 *
 * One old history of two writes survives somewhere, and an epoch goes on from any part of it. */

#define SEATS    3
#define HEADROOM 2
#define LINE(e)  ((e) * 2)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#ifndef ANY_CLOCKS
#define ANY_CLOCKS 0
#endif
#ifndef LOSSES
#define LOSSES 0
#endif
#ifndef OVERRULING
#define OVERRULING 0
#endif

typedef Landmark { byte era; byte ceiling; byte keeps = 2 }

Landmark kept[SEATS];
byte era, index, keeps = 2, epochs, writes, losses;
byte seen_era, seen_index, seen_keeps = 2;	/* the last that a client was told */
hidden byte s, count, best, overruled, stamps_rise, stays_away, answered_stands;

#define COVERS(s) (kept[s].era > era || kept[s].era == era && kept[s].ceiling >= index)

/* The wrong rules. */
#ifdef ANSWERS_AT_ONCE
#define NEEDED 1
#else
#define NEEDED 2
#endif
#ifdef NO_CEILING
#define ABOVE(s) (kept[s].ceiling > 0 -> kept[s].ceiling - HEADROOM : 0)
#else
#define ABOVE(s) kept[s].ceiling
#endif
#ifndef CLOCKS_ALONE
#define CLOCKS_ALONE 0
#endif
#ifndef GIVEN_UP_RETURNS
#define GIVEN_UP_RETURNS 0
#endif
#ifndef OVERRULERS
#define OVERRULERS 2
#endif
#ifndef LOST_IS_LOWER
#define LOST_IS_LOWER 0
#endif

/* The seats in a set open an epoch. */
inline open(seats, time, length) {
	best = SEATS;
	for (s : 0 .. SEATS - 1) {
		if
		:: (seats >> s & 1) && (best == SEATS || kept[s].era > kept[best].era || kept[s].era == kept[best].era && kept[s].ceiling > kept[best].ceiling) -> best = s
		:: else
		fi
	}
	count = 0;
	for (s : 0 .. SEATS - 1) { count = count + ((seats >> s & 1) && (kept[s].era > 0 || LOST_IS_LOWER) && kept[s].era < kept[best].era) }
	overruled = OVERRULING && count >= OVERRULERS;
	answered_stands = !overruled || kept[best].era > seen_era;
	assert(answered_stands);
	era = (CLOCKS_ALONE -> time : MAX(time, kept[best].era + 1));
	index = MAX(LINE(era), ABOVE(best) + 1);
	keeps = (GIVEN_UP_RETURNS || overruled || length < kept[best].keeps -> length : kept[best].keeps);
	epochs++;
	printf("seats %x open era %d at index %d, with %d old writes\n", seats, era, index, keeps);
	stamps_rise = era > seen_era && index > seen_index;
	assert(stamps_rise);
	stays_away = ANY_CLOCKS || OVERRULING == 1 || keeps <= seen_keeps;
	assert(stays_away)
}

inline answer() {
	count = 0;
	for (s : 0 .. SEATS - 1) { count = count + COVERS(s) }
	if
	:: era > 0 && count >= NEEDED -> seen_era = era; seen_index = index; seen_keeps = keeps; printf("seats answer at index %d\n", index)
	:: else
	fi
}

active proctype group() {
	byte i, j, k;
end:	do
	:: atomic {
		epochs < 3 -> select (i : 3 .. 7); select (j : 1 .. 4); select (k : 0 .. 2);
		d_step {
			if
			:: (i & 1) + (i >> 1 & 1) + (i >> 2) >= QUORUM && (ANY_CLOCKS || j > era) -> open(i, j, k)
			:: else
			fi;
			i = 0; j = 0; k = 0
		}
	}
	:: d_step { era > 0 && writes < 4 -> writes++; index++ }
	:: d_step { answer(); skip }
	:: atomic {
		select (i : 0 .. SEATS - 1);
		if
		:: era > 0 && (kept[i].era < era || kept[i].era == era && kept[i].ceiling < index + HEADROOM) ->
			kept[i].era = era; kept[i].ceiling = index + HEADROOM; kept[i].keeps = keeps;
			printf("seat %d keeps a landmark\n", i)
		:: losses < LOSSES -> losses++; kept[i].era = 0; kept[i].ceiling = 0; kept[i].keeps = 2; printf("seat %d loses its landmark\n", i)
		:: true
		fi;
		i = 0
	}
	od
}
