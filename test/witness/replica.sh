# Ways to hurt replicas, as shell functions that take their numbers. Source it, with these set:
#   BIN    holds keelhaul and keelhaul-lab
#   GROUP  is what "keelhaul init" made
#   RUN    takes logs, notes and copies
#   SEATS  lists the replicas of this machine. Others are skipped, so all machines can run the same line.
#   DISKS  is set only if "keelhaul-lab cap" has given each replica a disk
#   PINS   may list sets of cores, as in "0,1 2,3", which the replicas take in turn

ALL="1 2 3 4 5 6 7 8 9"

note() { echo "$EPOCHREALTIME $*" >>"$RUN/notes"; }

# each FUNCTION REPLICA... runs it for all at once, with $r and $n set.
each() {
	local do=$1 jobs=() n r
	shift
	for n; do
		[[ " $SEATS " == *" $n "* ]] || continue
		r=$GROUP/${DISKS:+r$n.disk/}r$n
		eval "$do" &
		jobs+=($!)
	done
	((${#jobs[@]} == 0)) || wait "${jobs[@]}"
}

# A supervisor and its worker replace each other, so only their process group names them for good.
members() { [[ -s $RUN/r$n.pid ]] && ps -o "$1=,stat=" -s "$(<"$RUN/r$n.pid")" | awk '$2 !~ /Z/ {print $1; n++} END {exit !n}'; }
signal() { members pid >/dev/null && kill "-$1" -- "-$(<"$RUN/r$n.pid")"; }
launch() {
	# An instant restart could otherwise meet the last process, still holding its ports.
	while members pid >/dev/null; do sleep 0.05; done
	[[ ${DISKS:-} ]] && echo $BASHPID >"${r%/*}/cgroup/cgroup.procs"
	local pins=(${PINS:-})
	${PINS:+taskset -c ${pins[n % ${#pins[@]}]}} ${ENTER:+$ENTER$n} setsid "$BIN/keelhaul" serve --config "$r.toml" --run-dir "$r.run" ${GIVE_UP:+--give-up-after $GIVE_UP} >>"$RUN/r$n.log" 2>&1 </dev/null &
	echo $! >"$RUN/r$n.new" && mv "$RUN/r$n.new" "$RUN/r$n.pid"
}

start() { each launch "$@"; }
crash() { each 'while signal KILL; do sleep 0.05; done' "$@"; }
pause() { each 'kill -STOP -- "-$(<"$RUN/r$n.pid")"' "$@"; } # with no ps first, during which one of them could be elected
resume() { each 'signal CONT' "$@"; }

# confine CORES REPLICA... lasts until they next start.
confine() { each 'for p in $(members pid); do taskset -acp '"$1"' $p; done >/dev/null' "${@:2}"; }

# reboot also drops the page cache, and what was not synced, if the replicas have disks of their own.
reboot() {
	[[ ${DISKS:-} ]] && pause "$@" && each stop_disk "$@"
	crash "$@"
	[[ ${DISKS:-} ]] && each remount "$@"
	each 'rm -rf "$r.run"' "$@"
}

# This is EXT4_IOC_SHUTDOWN, with no flush of the journal.
stop_disk() { perl -e 'open my $disk, "<", shift; ioctl $disk, 0x8004587D, my $how = pack "L", 2 or die $!' "${r%/*}"; }

# The loop device is held open meanwhile, so that it keeps its caps.
remount() {
	local device=$(findmnt -no SOURCE "${r%/*}")
	{ until umount -q "${r%/*}"; do sleep 0.05; done && mount -o discard,noinit_itable "$device" "${r%/*}"; } <"$device"
}

# inject "FAULT FLAGS" REPLICA... notes its failures, since a fault that missed proves nothing.
inject() {
	local fault=$1
	shift
	each '{ echo "$EPOCHREALTIME r$n '"$fault"'"; ${ENTER:+$ENTER$n} "$BIN/keelhaul-lab" inject '"$fault"' --config "$r.toml" --run-dir "$r.run" || echo "MISSED r$n"; } >>"$RUN/injected" 2>&1' "$@"
}

# stutter SECONDS ASLEEP AWAKE REPLICA... pauses them over and over.
stutter() {
	local until=$((SECONDS + $1)) asleep=$2 awake=$3
	shift 3
	each 'while ((SECONDS < until)); do signal STOP; sleep $asleep; signal CONT; sleep $awake; done' "$@"
}

status() { curl -s -m 1 "$(awk -F'"' '/^http = / && ++i == '"$1"' {print $2}' "$GROUP/r1.toml")/status"; }
leader() { for i in $ALL; do status "$i" | grep -oP '"leader":"r\K\d' && return; done; }

# await STATES REPLICA... waits up to 30 s until each has said one of the states, which are joined by |.
await() {
	local states=$1 until=$((SECONDS + 30))
	shift
	each 'until status $n | grep -qE "\"state\":\"($states)\"" || ((SECONDS > until)); do sleep 0.05; done' "$@"
}

# others COUNT REPLICA... names that many replicas besides those.
others() { printf '%s\n' $ALL | grep -v "[${*:2}]" | head -n "$1" | xargs; }

# measure notes what each replica takes, as the kernel counts it.
measure() {
	each 'note usage r$n memory=$(members rss | awk "{k += \$1} END {printf \"%.0f\", k * 1024}") disk=$(du -sB1 "$r" 2>/dev/null | awk "{b = \$1} END {printf \"%.0f\", b}")' $SEATS
}
