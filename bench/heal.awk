# Works out the figures of one run of bench/heal, which README.md defines. Each line of input starts with
# its kind. Times are in seconds from `window`, the Unix time at which the measurement began.

$1 == "run" { duration = $2; offered = $3; changed = $4; origin = down = duration }
$1 == "served" { served[seconds++] = $2 }
$1 == "written" { for (bit = 0; bit < 8; bit++) written[millis++] = int($2 / 2 ^ bit) % 2 }
$1 == "state" { state = $2 }

$1 == "event" || $1 == "sample" { at = $2 - window; name = $3; if (at < 0 || at > duration) next }
$1 == "event" && $4 == "missed" { missed = 1 }
$1 == "event" && $4 == "stopped" { down = min(down, at) }
$1 == "event" && ($4 == "started" || $4 == "hit") { origin = min(origin, at) }

$1 == "sample" {
	if (!(name in first)) { first[name] = at; wrote_before[name] = $7; files = max(files, $6); memory = max(memory, $5) }
	if (!$4) out[name] = 1
	else if (out[name]) { out[name] = 0; back = max(back, at) }
	last[name] = at; wrote[name] = $7 - wrote_before[name]; final[name] = $6; peak = max(peak, $5)
}

function min(a, b) { return a < b ? a : b }
function max(a, b) { return a > b ? a : b }
function gb(kib) { return sprintf("%.2f", kib * 1024 / 1e9) }
function since(at) { return at < 0 ? ">" int(duration - origin) : sprintf("%.1f", max(at - origin, 0)) }

# reached returns the end of the first of five seconds in a row, after the fault, that each served a share of the load.
function reached(share,    second, run) {
	for (second = int(origin); second < seconds; second++)
		if ((run = served[second] >= share * offered ? run + 1 : 0) == 5) return second - 3
	return -1
}

END {
	if (!(hurt = origin < duration)) origin = 0
	first_write = -1
	for (milli = int(origin * 1000); milli < duration * 1000; milli++) {
		if (written[milli] && first_write < 0) first_write = milli / 1000
		stall = max(stall, gap = written[milli] ? 0 : gap + 1)
	}
	for (name in last) {
		replicas++
		if (out[name] || last[name] < duration - 3) absent = 1
		disk = max(disk, wrote[name] * 1024 / max(last[name] - first[name], 1))
		final_files = max(final_files, final[name])
	}
	printf ",%s,%s,%.2f", down < origin ? sprintf("%.1f", origin - down) : "", hurt ? since(first_write) : "", stall / 1000
	if (missed) printf ",MISSED,MISSED,MISSED"
	else if (hurt) printf ",%s,%s,%s", since(reached(0.5)), since(reached(0.9)), since(absent || replicas < 9 ? -1 : back)
	else printf ",,,"
	printf ",%s,%s,%s,%s,%s", state ? gb(state / 1024) : "", gb(memory), gb(peak), gb(files), gb(final_files)
	printf ",%.2f,%.1f,%s\n", changed / duration / 1e6, disk / 1e6, hurt || !changed ? "" : sprintf("%.1f", disk * duration / changed)

	print "second,served" >series
	for (second = 0; second < seconds; second++) printf "%.1f,%d\n", second + 1 - origin, served[second] >series
}
