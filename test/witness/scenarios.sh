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

# Some keys are changed and deleted after a backup. Their prefix is restored while the leader and three more are killed.
prefix_restore() {
	local own=(operate bench --prefix own/ --seed 2 --size 2MB --controllers 20 --counters 200 --connections 9 --lease-ttl 5s) four
	begin
	"${own[@]}" --load-only >>"$RUN/operated" 2>&1; sleep 8 # until no key has a lease
	operate get --prefix own/ >"$GROUP/saved"; operate backup "$GROUP/backup" >>"$RUN/operated" 2>&1
	{ operate del --prefix own/; "${own[@]}" --size 1MB --rate 300 --duration 2s --warm-up 0s; operate put own/new 1; } >>"$RUN/operated" 2>&1
	sleep 8; four=$(leader); four+=" $(others 3 $four)"
	operate restore "$GROUP/backup" --prefix own/ --replace --not-counters >>"$RUN/operated" 2>&1 &
	local restore=$!
	sleep 1; crash $four; wait $restore || breach "the restore failed"
	start $four
	end
	[[ -s $GROUP/saved ]] && operate get --prefix own/ | cmp - "$GROUP/saved" || breach "the keys are not the backup's"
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

# The leader and three more apply entries that the other five never get, and must undo them while reads and watches wait.
undos() {
	begin
	for apart in 0.1 0.2 0.3 0.4 0.6 0.9 1.5 0.15 0.25 0.35 0.5 2.5; do
		local four=$(leader)
		four+=" $(others 3 $four)"
		deafen "$four" "$(others 5 $four)"; sleep $apart
		rejoin; sleep 1.5
	done
	end
}

# Five store and confirm entries, but only the leader hears that, and answers. Then it dies, with three of the five.
sealed_by_one() {
	begin
	for apart in 0.05 0.1 0.3 1; do
		local l=$(leader)
		local rest=($(others 8 $l))
		split "$l ${rest[*]:0:4}" "${rest[*]:4}"; sleep 0.5
		deafen "${rest[*]:0:4}" "${rest[*]:0:4}"; sleep $apart
		crash $l ${rest[*]:0:3}; rejoin; sleep 3
		start $l ${rest[*]:0:3}; settle 1
	done
	end
}

# The rest need SIZE=100MB or more, since a smaller state has no savepoints. With DISKS, warming lasts longer.

# Entries are undone on a state that is not all in memory.
undos_while_warming() {
	begin roll_calls=1 min_roll_calls=1
	reboot $ALL; start $ALL; await 'warming|serving' $ALL
	for apart in 0.2 0.4 0.3 0.9 0.5; do
		local four=$(leader)
		four+=" $(others 3 $four)"
		deafen "$four" "$(others 5 $four)"; sleep $apart
		rejoin; sleep 1
	done
	sleep 3; crash $ALL; start $ALL
	end
}

blackouts_while_warming() {
	begin roll_calls=4 min_roll_calls=1
	for awake in 0.3 1 3; do reboot $ALL; start $ALL; await 'warming|serving' $ALL; sleep $awake; done
	reboot $ALL; start $ALL
	end
}

# Writes go on until the oldest files are renewed and emptied. Each blackout must then find every chunk.
aged_blackouts() {
	local writes=("${load[@]}" --prefix aged/ --mix writes --rate "${AGE_RATE:-5000}" --warm-up 0s) writer
	"${writes[@]}" --duration "${AGE:-90}s" >>"$RUN/bench.log" 2>&1
	begin roll_calls=8 min_roll_calls=1
	for awake in 9 0.5 6 2 12 1 4 8; do
		"${writes[@]}" --duration ${awake}s >>"$RUN/bench.log" 2>&1 &
		writer=$!
		sleep $awake; reboot $ALL; start $ALL; await 'warming|serving' $ALL
		wait $writer # two at once would each take the other's adds for wrong answers
	done
	end
}

# The log is kept for four that are away. They return on old, torn and whole disks, and are needed before they have caught up.
long_absence() {
	begin
	inject 'save --copy $RUN/old' 1; sleep 5
	crash 1 2; pause 3; split 4 "$(others 8 4)"
	"${load[@]}" --prefix absent/ --size 5MB --mix writes --rate 4000 --duration 25s --warm-up 0s >>"$RUN/bench.log" 2>&1
	inject 'restore --copy $RUN/old' 1; rm -r "$RUN/old"; inject "truncate --in log" 2
	start 1 2; resume 3; rejoin; sleep 0.3
	crash 8 9; sleep 6; start 8 9
	end
}

# Three replicas are always late, so their batches are too.
stragglers() {
	begin
	for asleep in 0.03 0.06 0.12; do stutter 4 $asleep 0.03 $(others 3 $(leader)); done
	end
}

# A map is only a hint, so damage to all nine must lose nothing.
bad_maps() {
	begin roll_calls=1 min_roll_calls=1
	inject 'save --copy $RUN/old$n' 1 2; sleep 10
	reboot $ALL
	inject 'restore --in map- --copy $RUN/old$n' 1 2
	inject 'restore --in map- --copy $RUN/old1' 3
	inject "delete --in map- --count 9" 4
	inject "garble --in map- --count 9" 5
	inject "truncate --in map- --count 9" 6
	inject "scribble --in map- --count 3" 7 8
	inject "scribble --in map- --count 20 --bytes 512" 9
	rm -r "$RUN"/old?
	start $ALL
	end
}

# Four start cold from sound maps, whose pieces are old, missing, torn or rotten, with one sound replica to help them.
bad_pieces() {
	begin
	inject 'save --copy $RUN/old' 1; sleep 10
	crash $ALL
	inject 'restore --in pieces- --copy $RUN/old' 1; rm -r "$RUN/old"
	inject "delete --in pieces-" 2
	inject "truncate --in pieces- --count 2" 3
	inject "scribble --in pieces- --count 200 --bytes 16384" 4
	start 1 2 3 4 5; sleep 12
	start 6 7 8 9
	end
}

# Bits flip in every replica's chunks, to be mended, and all then start from what they have saved.
rot_then_blackout() {
	begin roll_calls=1 min_roll_calls=1
	for _ in 1 2 3 4 5; do inject "memory --in chunks --count 10" $ALL; sleep 1; done
	reboot $ALL; inject "scribble --in pieces- --count 10" $ALL; start $ALL
	end
}

# Damage that is too wide to mend must be read again from disk, and forged states replaced by savepoints, while entries are undone.
wide_rot() {
	begin
	for _ in 1 2 3; do
		local four=$(leader)
		four+=" $(others 3 $four)"
		inject "memory --in chunks --count 10 --bytes 8" $ALL
		deafen "$four" "$(others 5 $four)"; sleep 0.4; rejoin
		inject "forge-chunk --seed 5" $four; settle 4
	done
	crash $ALL; start $ALL
	end
}

# Four are refilled by five that are warming, whose memory rots, and which then lose their power.
faults_during_refills() {
	begin roll_calls=1 min_roll_calls=1
	crash $ALL; inject wipe 1 2 3 4; start $ALL; await 'warming|serving' 5 6 7 8 9
	for _ in 1 2 3; do inject "memory --in chunks --count 20" $ALL; sleep 0.3; done
	settle 1
	crash 6 7 8 9; inject wipe 6 7 8 9; start 6 7 8 9; sleep 2
	stutter 2 0.4 0.2 1 2
	reboot $ALL; start $ALL
	end
}

# Clients offer far more than the group can take, so that refusals meet changes of leader.
overload() {
	begin
	operate bench --prefix flood/ --size 2MB --controllers 200 --counters 2000 --api keelhaul --peak --concurrency 20000 --duration 15s --warm-up 0s >>"$RUN/operated" 2>&1 &
	local flood=$!
	for _ in 1 2 3; do sleep 4; stutter 1 0.5 0.5 $(leader); done
	wait $flood
	end
}

# The same in an open loop, with all nine on two cores, so that they must refuse.
refusals() {
	local cores=$(taskset -cp $$ | awk '{print $NF}')
	local first=${cores%%[-,]*}
	begin
	confine $first,$((first + 1)) $ALL
	operate bench --prefix flood/ --size 2MB --controllers 200 --counters 2000 --mix writes --connections 90 --rate 100000 --outstanding 100000 \
		--retry-after 0 --duration 15s --warm-up 0s >"$RUN/flood" 2>&1 &
	local flood=$! l
	for _ in 1 2; do sleep 6; l=$(leader); crash $l; start $l; done
	wait $flood; confine $cores $ALL
	end
	grep -q 'too many requests' "$RUN/record" || breach "no recorded call was refused"
}

# The leader's link is thin, then those of four, and then all, while two are refilled and the leader dies.
thin_links() {
	local l=$(leader)
	begin
	narrow 2mbit $l; sleep 6
	narrow 1mbit $(others 3 $l); sleep 6
	narrow 20mbit $ALL
	crash 1 2; inject wipe 1 2; start 1 2; sleep 8
	l=$(leader); crash $l; sleep 3; start $l; sleep 8
	widen $ALL
	end
}

# The leader dies while the counters of four others are near 2^64, and the rest are too few without those.
full_counters() {
	local l=$(leader)
	begin stall=30
	inject "counters --count 200" $(others 4 $l)
	crash $l; sleep 30; start $l
	end
}
