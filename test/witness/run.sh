#!/usr/bin/env bash
# Hurts a group of nine on this machine under load, records it and judges it. See README.md.
#   run.sh BIN RESULTS [SCENARIO...]
# shellcheck disable=SC1090,SC2034,SC2154 # it shares variables with the files that it sources
set -u
here=$(dirname "$(realpath "$0")")

# Private namespaces need no root, and take their links and processes with them however this ends.
[[ $$ == 1 ]] || exec unshare --map-root-user --net --mount --pid --mount-proc --kill-child "$0" "$@"

BIN=$(realpath "$1") RUN=$(realpath -m "$2")
shift 2
mkdir "$RUN" || exit
scratch=$(mktemp -d)
GROUP=$scratch/group ENTER="ip netns exec r"
source "$here/replica.sh"
source "${SCENARIOS:-$here/scenarios.sh}"
SEATS=$ALL
trap 'crash $ALL; rm -rf "$scratch"' EXIT

mount -t tmpfs none /run
ip link add hub type bridge && ip address add 192.0.2.100/24 dev hub && ip link set hub up || exit
for n in $ALL; do
	ip netns add "r$n"
	ip link add "r$n" master hub up type veth peer name eth0 netns "r$n"
	printf '%s\n' "address add 192.0.2.$n/24 dev eth0" "link set eth0 up" "link set lo up" | ip -n "r$n" -batch -
	hosts+=${hosts:+,}192.0.2.$n endpoints+=${endpoints:+,}192.0.2.$n:$((24990 + 10 * n))
done

# deafen "A..." "B..." loses what A sends to B, silently, by sending it to nobody's hardware address.
deafen() { for a in $1; do for b in $2; do echo "neighbour replace 192.0.2.$b lladdr 02:00:00:00:00:01 dev eth0"; done | ip -n "r$a" -batch -; done; }
split() { deafen "$1" "$2" && deafen "$2" "$1"; }
rejoin() { for a in $ALL; do ip -n "r$a" neighbour flush dev eth0 nud permanent; done; }

# settle [SECONDS] waits until all nine have served for so long, or for longer than the promise allows.
settle() {
	local since=$SECONDS until=$((SECONDS + 36 + ${1:-3}))
	while ((SECONDS <= since + ${1:-3} && SECONDS < until)); do
		[[ $(for n in $ALL; do status "$n"; done | grep -c '"state":"serving"') == 9 ]] || since=$SECONDS
		sleep 0.5
	done
}

# begin [LIMIT=N...] and end [SECONDS] go round each scenario's faults.
begin() { note begin "$name" "$@"; }
end() { note end "$name" && settle "$@"; }
mute() { note mute "$name" "$@"; }
unmute() { note unmute "$name"; }
expect() { note expect "$name" "$@"; }

plain=(--insecure-clients) tls=() keys=()
if [[ ${TLS:-} ]]; then
	plain=() tls=(--cacert "$GROUP/keys/client/ca.crt" --cert "$GROUP/keys/client/client.crt" --key "$GROUP/keys/client/client.key")
	keys=(-keys "$GROUP/keys/client" -limited "$GROUP/keys/limited" -revoked "$GROUP/keys/revoked")
fi
# operate COMMAND... runs one of keelhaul's commands on the group, with all rights.
operate() { "$BIN/keelhaul" "$@" --endpoints "$endpoints" "${tls[@]}"; }

"$BIN/keelhaul" init --dir "$GROUP" --hosts "$hosts" --base-port 25000 "${plain[@]}" >/dev/null || exit
start $ALL
settle 1
if [[ ${TLS:-} ]]; then
	for client in limited revoked; do "$BIN/keelhaul" cert issue $client --dir "$GROUP" --write witness/permitted/ >>"$RUN/operated" || exit; done
	"$BIN/keelhaul" cert revoke revoked --dir "$GROUP" >>"$RUN/operated" || exit
fi
load=(operate bench --seed 1 --size "${SIZE:-20MB}" --controllers 200 --connections 18 --counters 2000)
"${load[@]}" --load-only >"$RUN/bench.log" 2>&1 || exit
while :; do "${load[@]}" --rate "${RATE:-1000}" --duration 60s --warm-up 0s; sleep 1; done >>"$RUN/bench.log" 2>&1 &
while sleep 2; do measure; done &
"$BIN/witness" record -pace "${PACE:-15ms}" "${keys[@]}" "$endpoints" >"$RUN/record" &
recorder=$!
settle 5

count=0
(($#)) || set -- "${scenarios[@]}"
for scenario; do
	name=$((++count))-$scenario
	echo "$name"
	"$scenario"
done
settle 8
kill "$recorder"
wait "$recorder"
echo "$(grep -sc MISSED "$RUN/injected") injections missed; see $RUN/injected"
"$BIN/witness" judge "$RUN/notes" <"$RUN/record" | tee "$RUN/verdict"
exit "${PIPESTATUS[0]}"
