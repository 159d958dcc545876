# The scenarios of an operator's commands, which are run by name.

# The first change the members. Each ends with nine again, under the same names.

member() { timeout 90 "$BIN/keelhaul" member "$@" --dir "$GROUP" >>"$RUN/operated" 2>&1; }
dismiss() { for m in "${@:2}"; do member $1 r$m || breach "could not $1 r$m"; done; }

# renew N begins to add a new machine under a removed member's name, and leaves the command running as $adding.
# With "replace OLD" after N, it replaces that member.
renew() {
	crash $1; rm -rf "$GROUP/r$1" "$GROUP/r$1".* "$GROUP/keys/r$1" "$GROUP/keys/r$1.kept"
	member ${2:-add} ${3:+r$3} r$1 --host 192.0.2.$1 &
	adding=$!
	while [[ ! -s $GROUP/r$1.toml ]] && kill -0 $adding; do sleep 0.2; done
	start $1
}
recruit() { for m; do renew $m; wait $adding || breach "could not add r$m"; done; }

# Five are removed while they are cut off. They are a majority of the founders, and boot on disks from before any change.
removed_unawares() {
	local operator=100
	begin
	crash 5; inject 'save --copy $RUN/old' 5; start 5; settle 1
	split "1 2 3 4 5" "6 7 8 9"; deafen "6 7 8 9" $operator; dismiss remove 6 7 8 9
	split "1 2 3 4" 5; deafen 5 $operator; dismiss remove 5
	reboot 5 6 7 8 9; inject 'restore --copy $RUN/old' 5; rm -r "$RUN/old"
	rejoin; split "1 2 3 4" "5 6 7 8 9"; mute 5 6 7 8 9
	start 5 6 7 8 9; sleep 12
	rejoin; sleep 3; unmute
	recruit 5 6 7 8 9
	end
}

# Each step of a change meets a kill of the leader, a kill of all, or a blackout.
faults_during_changes() {
	begin roll_calls=3 min_roll_calls=1
	for fault in 'crash $l; start $l' 'crash $up; start $up' 'reboot $up; start $up'; do
		local l=$(leader) up=$ALL
		member remove r9 &
		local removing=$!
		sleep 0.$((RANDOM % 3))$((RANDOM % 10)); eval "$fault"
		wait $removing || breach "could not remove r9"
		renew 9; l=$(leader); await 'standby|serving' 9
		eval "$fault"; wait $adding || breach "could not add r9"
	done
	end
}

# The secret changes while one member sleeps. Four then lose their disks, and all their power.
eviction() {
	begin roll_calls=1 min_roll_calls=1
	pause 2; { sleep 5; resume 2; } &
	dismiss evict 9; recruit 9
	crash 2 3 4 5; inject wipe 2 3 4 5; start 2 3 4 5; settle 1
	reboot $ALL; start $ALL
	end
}

# r9 replaces r8, and then r8 replaces r9. Each time the newcomer and two voters are wiped on the way.
wipes_during_replacements() {
	begin
	dismiss remove 9
	for new in 9 8 9; do
		local old=$((17 - new))
		renew $new replace $old; await 'standby|serving' $new; sleep 0.$((RANDOM % 10))
		local three="$new $(shuf -i 1-7 -n 2 | xargs)"
		crash $three; inject wipe $three; start $three
		wait $adding || breach "r$new did not replace r$old"
		await serving $three
	done
	recruit 8
	end
}

# The leader is evicted. The command is killed part of the way, all lose power, and two lose their disks. It is then run again.
interrupted_evictions() {
	begin roll_calls=3 min_roll_calls=1
	for after in 0.1 0.4 1.2; do
		local l=$(leader)
		timeout -s KILL $after "$BIN/keelhaul" member evict r$l --dir "$GROUP" >>"$RUN/operated" 2>&1
		reboot $ALL; inject wipe $(others 2 $l); start $ALL
		dismiss evict $l; recruit $l; settle 1
	done
	end
}

go_on() { timeout 60 "$BIN/keelhaul" go-on --dir "$GROUP" --dead "$@" >>"$RUN/operated" 2>&1; }

# Five write alone, all lose power, and four of the five stay dead. go-on must keep the fifth's writes, though it is killed meanwhile.
go_on_with_one_holder() {
	begin roll_calls=1 min_roll_calls=1
	split "1 2 3 4 5" "6 7 8 9"; sleep 3
	reboot $ALL; mute $ALL; rejoin; start 5 6 7 8 9; expect doubt; await doubt 5 6 7 8 9; sleep 2
	go_on r1,r2,r3,r4,r5 && breach "it went on without one that is up"
	go_on r1,r2,r3 && breach "it went on without naming all"
	unmute
	{ sleep 0.$((RANDOM % 5)); crash 5; start 5; } &
	local killing=$!
	go_on r1,r2,r3,r4; wait $killing; await 'doubt|serving' 5
	go_on r1,r2,r3,r4 || breach "it did not go on"
	sleep 3; start 1 2 3 4
	end
}

# The rest are of machines that are warned before they lose power.

shut_down() { each '"$BIN/keelhaul" last-words --config "$r.toml" --run-dir "$r.run" >>"$RUN/operated" 2>&1' "$@"; reboot "$@"; }

# The last five write alone, and two of them stay dead. The other seven must serve, with all those writes.
warned_two_dead() {
	begin roll_calls=1 min_roll_calls=1 stall=30
	for m in 9 8 7 6 5 4 3 2 1; do shut_down $m; sleep 0.3; done
	start 3 4 5 6 7 8 9; sleep 30
	start 1 2
	end
}

# Four disks go back to earlier last words, which two more still have. Only r3 knows of a later epoch, and it lacks its writes.
stale_last_words() {
	begin roll_calls=2 min_roll_calls=2
	shut_down $ALL; inject 'save --copy $RUN/old$n' 4 5 6 7
	start 1 2 3 4 5 6 7; await 'warming|serving' 1
	split 3 "1 2 4 5 6 7"; sleep 4
	shut_down 1 2 3 4 5 6 7; mute $ALL; rejoin
	inject 'restore --copy $RUN/old$n' 4 5 6 7; rm -r "$RUN"/old?
	start 3 4 5 6 7 8 9; sleep 20
	unmute; start 1 2
	end
}
