/* A fixed beginning for five seats. Two wrong roll calls fail only after some 30 steps, which is
 * too deep for a search from the start.
 *
 * Seat 1 stands for ballot 2 while seat 0 still leads ballot 1. Then READMITTED other seats, one
 * after another, promise ballot 2, forget that on an old disk, and are admitted again by seat 0.
 * So seat 1 holds promises that no longer bind anybody. The search goes on from there.
 * Each step asserts its guard from replica.pml, so the story is a run of the model. */

hidden byte follower, newest;

inline story() {
	byte me = 1;
	d_step { j = 2; stand(me, j); finish_step(me) }
	for (s : 2 .. READMITTED + 1) {
		d_step {
			promise_to(s, 2); finish_step(s);
			me = s;
			assert(rollbacks < ROLLBACKS && STAYS_MINORITY);
			roll_back(s); finish_step(s);
			me = 0;
			assert(MAY_APPEND && ADMISSIBLE(s, 1, TIP(me)));
			admit(s, 1);
			newest = TIP(me)
		}
		d_step {
			for (follower : 0 .. SEATS - 1) {
				if
				:: follower != 1 -> assert(WANTS(follower, newest)); take(follower, newest); finish_step(follower)
				:: else
				fi
			}
			me = s;
			assert(LEARNS(me, newest));
			learn(); finish_step(me)
		}
	}
}
