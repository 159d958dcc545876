/* The clock by which an era is numbered, for every set of present seats and every minority of wrong clocks.
 * safety.pml assumes that this clock is right. Here all that are present may be on old disks, so their marks say nothing. */

#define MAJORITY (SEATS / 2 + 1)
#define UNSET 0
#define SLOW 1
#define RIGHT 2
#define FAST 3

/* The reading at a place, counted from 0, among those of the present seats in rising order. */
#define READING(place) ((place) < unset -> UNSET : ((place) < unset + slow -> SLOW : ((place) < unset + slow + right -> RIGHT : FAST)))

#if defined(MARKS_WILL_DO)
#define DISPUTED false
#elif defined(ANY_FAST_CLOCK)
#define DISPUTED (READING(present - 1) > median || not_fast < median)
#else
#define DISPUTED (not_slow > median || not_fast < median)
#endif

byte unset, slow, right, fast, present, median, not_slow, not_fast;
bool right_era, no_needless_wait;

init {
	select (unset : 0 .. SEATS); select (slow : 0 .. SEATS); select (right : 0 .. SEATS); select (fast : 0 .. SEATS);
	present = unset + slow + right + fast;
	if
	:: present >= MAJORITY && present <= SEATS && 2 * (present - right) < SEATS ->
		printf("seats read: %d unset, %d slow, %d right, %d fast\n", unset, slow, right, fast);
		median = READING(unset + (present - unset - 1) / 2);
		not_slow = READING(MAJORITY - 1);
		not_fast = READING(present - MAJORITY + unset);
		right_era = median == RIGHT || present < SEATS && DISPUTED;
		no_needless_wait = right < MAJORITY || !DISPUTED;
		assert(right_era);
		assert(no_needless_wait)
	:: else
	fi
}
