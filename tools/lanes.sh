#!/usr/bin/env bash
# Schedules the steps of ./check, which sources this file and gives it step_NAME, fetch_NAME, computing, clocked and lane_cores.
#
# A lane has cores and a network of its own, and runs one clocked step at a time. The computing steps run beside the
# lanes, on all cores, but only when a lane does not want them. A machine that cannot have two lanes runs everything in turn.
# shellcheck disable=SC2154

# run_gate [STEP...]
run_gate() {
	if [[ ${1-} == --inside ]]; then # a lane's own call: WORK STEP
		work=$2 scratch=$2/$3
		"step_$3"
		return
	fi

	local step lanes=() steps=("$@")
	(($#)) || read -ra steps <<<"${computing[*]} ${clocked[*]}"
	for step in "${steps[@]}"; do
		[[ $(type -t "step_$step") ]] || { echo "no step is called $step; there are: ${computing[*]} ${clocked[*]} explore" >&2 && exit 2; }
	done
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT

	# A lane reaches no registry.
	go mod download
	for step in "${steps[@]}"; do
		if [[ $(type -t "fetch_$step") ]]; then "fetch_$step"; fi
	done

	(($#)) || mapfile -t lanes < <(cores_of_lanes)
	if ((${#lanes[@]} < 2)); then
		for step in "${steps[@]}"; do run_step "$step"; done
	else
		local cores list
		for cores in "${lanes[@]}"; do in_background run_lane "$cores"; done
		for list in "${computing[@]}"; do in_background run_computing "$list"; done
		wait
	fi
	summarize "${steps[@]}"
}

# cores_of_lanes prints a list of cores for each lane. It prints none where a process cannot be given a network of its own.
cores_of_lanes() {
	unshare --net ip link set lo up 2>/dev/null && chrt --idle 0 true 2>/dev/null || return 0
	local range
	for range in $(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , ' '); do
		seq "${range%-*}" "${range#*-}"
	done | xargs -n "$lane_cores" | awk -v OFS=, -v whole="$lane_cores" 'NF == whole { $1 = $1; print }'
}

# Without the trap, a job in the background would ignore Ctrl-C.
in_background() { (trap - INT QUIT && "$@") & }

# run_lane CORES takes each clocked step that no other lane has taken.
run_lane() {
	local step
	for step in "${clocked[@]}"; do
		mkdir "$work/$step" 2>/dev/null || continue
		aside "$step" taskset --cpu-list "$1" unshare --net sh -c 'ip link set lo up && exec "$@"' - ./check --inside "$work" "$step"
	done
}

run_computing() {
	local step
	chrt --idle --pid 0 "$BASHPID"
	for step in $1; do aside "$step"; done
}

# aside STEP [COMMAND...] is run_step beside others. It prints all of the output when the step ends.
aside() {
	run_step "$@" >"$work/$1.log" 2>&1
	flock "$work/printing" cat "$work/$1.log"
}

# run_step STEP [COMMAND...] runs the step, or the command for it, and leaves its line of the summary in a file.
run_step() {
	local step=$1 began=$SECONDS verdict=ok scratch=$work/$1 status command=("${@:2}")
	((${#command[@]})) || command=("step_$step")
	mkdir -p "$scratch"
	printf '\n=== %s\n' "$step"
	# In the condition of an if, bash would ignore the failure of all but the step's last command.
	set +e
	(set -e && "${command[@]}")
	status=$?
	set -e
	((status == 0)) || verdict=FAIL
	printf '%-4s  %-14s %5d s, from %d s\n' $verdict "$step" $((SECONDS - began)) "$began" | tee "$work/$step.verdict"
}

# summarize STEP... fails unless each has passed. One that left no verdict has failed.
summarize() {
	local step passed=0
	echo
	for step; do
		cat "$work/$step.verdict" 2>/dev/null || echo "FAIL  $step did not run"
		if grep -qs ^ok "$work/$step.verdict"; then passed=$((passed + 1)); fi
	done
	echo "steps: $passed passed, $(($# - passed)) failed"
	((passed == $#))
}
