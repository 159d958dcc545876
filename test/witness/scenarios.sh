# The faults that run.sh applies. Each says with "begin" what it may cost; by default, no epoch.

scenarios=(
	pause_two stuttering_leader bridge sole_holder torn_sole_holder sleeper_wakes_among_strangers
	theseus rot_while_asleep outvoted_witness spliced_disks crash_loop rot_on_all reset_behind_sleepers
	reset_then_crash lossy_reset one_old_disk one_old_disk_and_reboot power_cut power_cut_two_dead power_cut_three_dead
	power_cut_on_old_disks
)

pause_two() {
	local two=$(leader)
	two+=" $(others 1 $two)"
	begin stall=2 leaders=1
	pause $two; sleep 3; resume $two
	end
}

# Pauses about as long as the failure detector's patience keep a leader half deposed.
stuttering_leader() {
	begin stall=2
	for asleep in 0.1 0.15 0.2 0.3; do
		local l=$(leader)
		stutter 3 $asleep 0.05 $l $(others 3 $l)
	done
	end
}

# Two majorities share only r5, which forgets everything in the middle.
bridge() {
	begin
	split "1 2 3 4" "6 7 8 9"; sleep 3
	crash 5; inject wipe 5; start 5; sleep 6
	rejoin
	end
}

# Five write alone and crash. One returns, and must bring all those writes to the other four.
sole_holder() {
	begin
	split "1 2 3 4 5" "6 7 8 9"; mute 6 7 8 9; sleep 4
	crash 1 2 3 4 5; unmute; rejoin
	start 3; sleep 6
	start 1 2 4 5
	end
}

# The same, but its log is cut short. Nobody present has the writes, so nobody may answer.
torn_sole_holder() {
	begin
	split "1 2 3 4 5" "6 7 8 9"; sleep 4
	crash 1 2 3 4 5; mute $ALL; rejoin
	inject "zero --in log --count 99" 3
	start 3; sleep 13
	unmute; start 1 2 4 5
	end
}

# The leader sleeps with requests in hand, while all who elected it lose their disks and are admitted anew.
sleeper_wakes_among_strangers() {
	local l=$(leader)
	local rest=($(others 8 $l))
	begin
	pause $l
	for some in "${rest[*]:0:3}" "${rest[*]:3:3}" "${rest[*]:6:2}"; do
		crash $some; inject wipe $some; start $some
		for n in $some; do for _ in {1..60}; do status $n | grep -q '"state":"serving"' && break; sleep 0.5; done; done
	done
	resume $l
	end
}

# Every disk is replaced, four at a time, the moment that the last four say that they serve.
theseus() {
	begin
	for some in "1 2 3 4" "5 6 7 8" "9 1 2 3" "4 5 6 7"; do
		crash $some; inject destroy $some; start $some
		for n in $some; do for _ in {1..600}; do status $n | grep -q '"state":"serving"' && break; sleep 0.05; done; done
	done
	end
}

# They wake with stale requests and rotten memory at once, before any scrub can have run.
rot_while_asleep() {
	local four=$(leader)
	four+=" $(others 3 $four)"
	begin stall=2
	pause $four
	inject "memory --in chunks --count 2000" $four
	inject "memory --in heap --count 50" $four
	sleep 2; resume $four
	end 12
}

# Four hold forged records, and the only healthy replica that they can reach is outnumbered.
outvoted_witness() {
	begin
	split "1 2 3 4 5" "6 7 8 9"; sleep 1
	inject "forge-chunk --seed 5" 1 2 3 4; sleep 8
	rejoin
	end 12
}

# Files of different ages, as a disk leaves them that has lost some writes and kept later ones.
spliced_disks() {
	begin stall=2
	inject 'save --copy $RUN/old$n' 1 2 3 4; sleep 6
	crash 1 2 3 4
	inject 'restore --in mark --copy $RUN/old$n' 1
	inject 'restore --in data --copy $RUN/old$n' 2
	inject 'restore --in log --copy $RUN/old$n' 3
	inject 'restore --copy $RUN/old1' 4
	start 1 2 3 4
	rm -rf "$RUN"/old?
	end
}

# All nine crash again and again, each time a little further into recovery.
crash_loop() {
	begin
	for awake in 0.1 0.3 0.6 0.9 1.2 1.5 2 2.5; do crash $ALL; start $ALL; sleep $awake; done
	crash $ALL; start $ALL
	end
}

rot_on_all() {
	begin epochs=1
	inject "memory --in chunks --count 300" $ALL
	inject "scribble --in data --count 20" $ALL
	end 12
}

# Four sleep through a reset, and wake in the old epoch with its clients' requests and watches.
reset_behind_sleepers() {
	local four=$(leader)
	four+=" $(others 3 $four)"
	begin epochs=1
	pause $four; sleep 1
	inject "overflow-seal --at $((EPOCHSECONDS + 2))" $(others 5 $four); sleep 4
	resume $four
	end
}

# The founders of an epoch crash just after it opens, and one of them returns to four who never saw it.
reset_then_crash() {
	begin epochs=1
	split "1 2 3 4 5" "6 7 8 9"; sleep 1
	inject "overflow-seal --at $((EPOCHSECONDS + 2))" 1 2 3 4 5; sleep 1
	crash 1 2 3 4 5; rejoin
	start 5; sleep 6
	start 1 2 3 4
	end
}

# Five write alone and are destroyed, so acknowledged writes are really lost.
lossy_reset() {
	begin epochs=1 min_epochs=1 loses=1
	split "1 2 3 4 5" "6 7 8 9"; mute 6 7 8 9; sleep 5
	crash 1 2 3 4 5; inject destroy 1 2 3 4 5
	unmute; rejoin; start 1 2 3 4 5
	end
}

# Not run by default, since it destroys the evidence of all before it. Each reset adds one to the epoch,
# so quick ones could take it past the clock, which is all that a wiped group has.
resets_then_wipe() {
	begin epochs=99 loses=9999
	for _ in {1..8}; do inject overflow-seal $ALL; done
	crash $ALL; inject wipe $ALL; start $ALL
	end
}

# One holder of some writes restarts on a disk from before them, while the other four are paused.
one_old_disk() {
	begin
	crash 5; inject 'save --copy $RUN/old' 5; start 5; settle 1
	split "1 2 3 4 5" "6 7 8 9"; sleep 3
	pause 1 2 3 4; crash 5; rejoin
	inject 'restore --copy $RUN/old' 5; rm -r "$RUN/old"
	start 5; sleep 8
	resume 1 2 3 4
	end
}

# The same, but its machine boots too, so nothing is left to show that the disk is old.
one_old_disk_and_reboot() {
	begin
	crash 5; inject 'save --copy $RUN/old' 5; start 5; settle 1
	split "1 2 3 4 5" "6 7 8 9"; sleep 3
	pause 1 2 3 4; reboot 5; rejoin
	inject 'restore --copy $RUN/old' 5; rm -r "$RUN/old"
	start 5; sleep 8
	resume 1 2 3 4
	end
}

# All nine lose power and return, so a roll call opens an epoch, which must keep everything.
power_cut() {
	begin roll_calls=1 min_roll_calls=1
	reboot $ALL; start $ALL
	end
}

# The same, but every disk has gone back a few seconds. No replica can tell, and the epoch must announce the loss all the same.
power_cut_on_old_disks() {
	begin roll_calls=1 min_roll_calls=1 loses=1
	crash $ALL; inject 'save --copy $RUN/old$n' $ALL; start $ALL; settle 1
	reboot $ALL; inject 'restore --copy $RUN/old$n' $ALL; rm -r "$RUN"/old?
	start $ALL
	end
}

# Two stay dead. With old_disks lowered, the other seven open an epoch as a precaution, and lose nothing.
power_cut_two_dead() {
	begin epochs=1 min_epochs=1
	reboot $ALL; sed -i '1i old_disks = 2' "$GROUP"/r?.toml; start 1 2 3 4 5 6 7; sleep 25
	start 8 9
	end
	sed -i '/^old_disks/d' "$GROUP"/r?.toml # from each replica's next start
}

# Three stay dead, so the other six must wait for them.
power_cut_three_dead() {
	begin roll_calls=1 min_roll_calls=1
	reboot $ALL; mute $ALL; start 1 2 3 4 5 6; sleep 25
	unmute; start 7 8 9
	end
}

# Not run by default. A firmware bug ruins the same pieces of the checkpoint on all nine, and leaves the log whole.
same_pieces_lost() {
	until [[ -d $GROUP/r1/checkpoints ]]; do sleep 1; done
	sleep 20
	begin epochs=1 loses=9999
	crash $ALL
	inject "scribble --in checkpoints --count ${PIECES:-30} --bytes 64" 1
	inject 'save --copy $RUN/copy' 1
	inject 'restore --in checkpoints --copy $RUN/copy' 2 3 4 5 6 7 8 9; rm -r "$RUN/copy"
	start $ALL
	end
}

# The same by another road: eight are wiped, and a few bits have flipped in the checkpoint of the ninth.
rotten_survivor() {
	until [[ -d $GROUP/r1/checkpoints ]]; do sleep 1; done
	sleep 20
	begin epochs=1 loses=9999
	crash $ALL
	inject "scribble --in checkpoints --count 30" 1
	inject wipe 2 3 4 5 6 7 8 9
	start $ALL
	end
}

# The rest are run by name. README.md has the command.

# Five write alone. Four of them go away and the fifth is wiped, so the others must wait, and lose nothing.
doubt_waits() {
	begin
	split "1 2 3 4 5" "6 7 8 9"; sleep 3
	crash 1 2 3 4 5; mute $ALL; inject wipe 5; rejoin
	start 5; expect doubt; sleep 18
	unmute; start 1 2 3 4
	end
}

# The same with give_up_after, so service returns in a new epoch before the four do. They must then export what was given up.
# The replicas keep the setting until they next start.
give_up() {
	local GIVE_UP=15s
	begin epochs=1 min_epochs=1 loses=1 stall=30 exports=1
	split "1 2 3 4 5" "6 7 8 9"; sleep 3
	crash $ALL; mute $ALL; inject wipe 5; rejoin
	start 5 6 7 8 9; expect doubt; sleep 14
	unmute; sleep 18
	start 1 2 3 4
	end
	# A write is in the log of the history that was set aside, or else in its checkpoint.
	each '{ "$BIN/keelhaul" export --config "$r.toml" --requests; "$BIN/keelhaul" export --config "$r.toml" "$r.backup"; } >"$RUN/exported$n" 2>&1' 1 2 3 4
	note exported "$name" $(grep -ahoP 'witness/receipt/\d+' "$RUN"/exported? "$GROUP"/r?.backup | sort -u)
}

# A backup is taken under load while four replicas are killed. Clients write on, and then the backup is restored.
backup_and_restore() {
	begin epochs=1 min_epochs=1 loses=1 restores=1
	operate backup "$GROUP/backup" >>"$RUN/operated" 2>&1 &
	local backup=$! four=$(leader)
	four+=" $(others 3 $four)"
	crash $four; wait $backup
	start $four; settle
	operate restore "$GROUP/backup" --replace >>"$RUN/operated" 2>&1
	end 6
}

# No side has a majority.
three_sides() {
	begin
	split "1 2 3" "4 5 6 7 8 9"; split "4 5 6" "7 8 9"; mute $ALL; sleep 5
	unmute; rejoin
	end
}

# The leader and three more hear the others, but are not heard.
one_way() {
	local four=$(leader)
	four+=" $(others 3 $four)"
	begin stall=2
	deafen "$four" "$(others 5 $four)"; sleep 6
	rejoin
	end
}

# Each replica reaches only the two on either side, so each has a different majority.
ring() {
	begin
	for from in $ALL; do deafen $from "$(for step in 2 3 4 5; do echo $(((from + step) % 9 + 1)); done)"; done
	sleep 8; rejoin
	end
}

corrupt_supervisors() {
	local four=$(leader)
	four+=" $(others 3 $four)"
	begin stall=2
	inject "memory --supervisor --count 200 --bytes 8" $four
	end 12
}
