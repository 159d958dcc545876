/* Someone looks for grounds to reset. Each answer is from a moment of its own, and a round
 * begins after the one before is complete. With only a minority at fault it must find none. */

Word answer[SEATS];
byte round = 1;
byte witness[SEATS];	/* the incarnations that answered in the round before */

#define MAY_ANSWER(s) (!answer[s].here && (round == 1 || witness[s] == replica[s].incarnation))

inline hear(s) {
	printf("seat %d answers round %d\n", s, round);
	answer[s].here = true;
	answer[s].incarnation = replica[s].incarnation;
	answer[s].voter = replica[s].voter;
	answer[s].returned = replica[s].returned;
	set_stranger(answer[s], replica[s].stranger);
	answer[s].whole = replica[s].whole;
	answer[s].head = replica[s].head
}

inline conclude() {
	printf("round %d finds grounds for a reset\n", round);
	REQUIRE(no_reset, round < ROUNDS);
	for (i : 0 .. SEATS - 1) {
		witness[i] = (answer[i].here -> answer[i].incarnation : NOBODY);
		answer[i].here = false; answer[i].incarnation = 0; answer[i].voter = false;
		answer[i].returned = false; answer[i].whole = false; answer[i].head = EMPTY;
		set_stranger(answer[i], false)
	}
	round++
}

proctype Surveyor() {
end:	do
	:: d_step { MAY_ANSWER(0) -> hear(0) }
	:: d_step { MAY_ANSWER(1) -> hear(1) }
	:: d_step { MAY_ANSWER(2) -> hear(2) }
	:: d_step { RESET(answer) -> conclude() }
	od
}
