#!/usr/bin/env bash
# Hurts a group of nine on this machine under load, records it and judges it. See README.md.
#   run.sh BIN RESULTS [SCENARIO...]
# shellcheck disable=SC1090,SC2034,SC2154 # it shares variables with the files that it sources
set -u
here=$(dirname "$(realpath "$0")")

# Private namespaces need no root, and take their links and processes with them however this ends.
user=(--map-root-user)
[[ ${DISKS:-} ]] && user=()
[[ $$ == 1 ]] || exec unshare "${user[@]}" --net --mount --pid --mount-proc --kill-child "$0" "$@"

BIN=$(realpath "$1") RUN=$(realpath -m "$2")
shift 2
mkdir "$RUN" || exit
scratch=$(mktemp -d)
GROUP=$scratch/group ENTER="nsenter --net=/run/netns/r"
source "$here/replica.sh"
source "$here/operator.sh"
source "$here/gateways.sh"
source "${SCENARIOS:-$here/scenarios.sh}"
SEATS=$ALL
trap 'crash $ALL; [[ ${capper_PID:-} ]] && kill "$capper_PID" && wait "$capper_PID"; rm -rf "$scratch"' EXIT

mount -t tmpfs none /run
ip link add hub type bridge && ip address add 192.0.2.100/24 dev hub && ip link set hub up && ip link set lo up || exit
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

# narrow RATE REPLICA... caps all that each sends, and all that it receives.
narrow() { for a in "${@:2}"; do for link in "qdisc replace dev r$a" "-n r$a qdisc replace dev eth0"; do tc $link root tbf rate "$1" burst 16kb latency 100ms; done; done; }
widen() { for a; do tc qdisc delete dev "r$a" root && tc -n "r$a" qdisc delete dev eth0 root; done; }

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
breach() { echo "BROKEN $name: $*" && broken=1; }

plain=(--insecure-clients) tls=() keys=()
if [[ ${TLS:-} ]]; then
	plain=() tls=(--cacert "$GROUP/keys/client/ca.crt" --cert "$GROUP/keys/client/client.crt" --key "$GROUP/keys/client/client.key")
	keys=(-keys "$GROUP/keys/client" -limited "$GROUP/keys/limited" -revoked "$GROUP/keys/revoked")
fi
# operate COMMAND... runs one of keelhaul's commands on the group, with all rights.
operate() { "$BIN/keelhaul" "$@" --endpoints "$endpoints" "${tls[@]}"; }

"$BIN/keelhaul" init --dir "$GROUP" --hosts "$hosts" --base-port 25000 "${plain[@]}" >/dev/null || exit
if [[ ${DISKS:-} ]]; then
	read -ra caps <<<"$DISKS"
	coproc capper { exec "$BIN/keelhaul-lab" cap "$GROUP" "${caps[@]}"; }
	read -ru "${capper[0]}" || exit
	sync -f "$GROUP"/r?.disk
fi
start $ALL
settle 1
if [[ ${TLS:-} == outside ]]; then
	certify() { openssl req -x509 -newkey rsa:2048 -nodes -subj "/CN=$1" -keyout "$2.key" -out "$2.crt" "${@:3}"; }
	authority() { "$BIN/keelhaul" "$@" --dir "$GROUP" || exit; }
	{
		certify root "$GROUP/root"
		for client in limited revoked; do
			mkdir "$GROUP/keys/$client" && cp "$GROUP/keys/client/ca.crt" "$GROUP/keys/$client"
			certify rtu-$client "$GROUP/keys/$client/client" -CA "$GROUP/root.crt" -CAkey "$GROUP/root.key" -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth
		done
		authority trust add "$GROUP/root.crt"
		authority role add feeder --match 'rtu-*' --write witness/permitted/
		authority cert revoke rtu-revoked@outside
	} >>"$RUN/operated" 2>&1
elif [[ ${TLS:-} ]]; then
	for client in limited revoked; do "$BIN/keelhaul" cert issue $client --dir "$GROUP" --write witness/permitted/ >>"$RUN/operated" || exit; done
	"$BIN/keelhaul" cert revoke revoked --dir "$GROUP" >>"$RUN/operated" || exit
fi
for g in $(seq "${GATEWAYS:-0}"); do
	[[ ${TLS:-} ]] && { "$BIN/keelhaul" cert issue "gw$g" --dir "$GROUP" --gateway-for-all --all --host 192.0.2.100 >>"$RUN/operated" || exit; }
	start_gateway "$g"
	gateways+=${gateways:+,}$(gateway_address "$g")
done
read -ra more <<<"${BENCH:-}"
load=(operate bench --seed 1 --size "${SIZE:-20MB}" --controllers 200 --connections 18 --counters 2000 "${more[@]}")
"${load[@]}" --load-only >"$RUN/bench.log" 2>&1 || exit
[[ ${DISKS:-} ]] && echo >&"${capper[1]}"
while :; do "${load[@]}" --rate "${RATE:-1000}" --duration 60s --warm-up 0s; sleep 1; done >>"$RUN/bench.log" 2>&1 &
while sleep 2; do measure; done &
[[ ${AUDIT:-} ]] && { operate audit enable witness/w/ >>"$RUN/operated" || exit; }
[[ -d $BIN/drivers ]] && drivers="$BIN/drivers/python $BIN/drivers/c"
"$BIN/witness" record -pace "${PACE:-15ms}" -drivers "${drivers:-}" -gateways "${gateways:-}" "${keys[@]}" "$endpoints" >"$RUN/record" &
recorder=$!
settle 5

count=0 broken=0
(($#)) || set -- "${scenarios[@]}"
for scenario; do
	name=$((++count))-$scenario
	echo "$name"
	"$scenario"
done
settle 8
kill "$recorder"
wait "$recorder"
if [[ ${AUDIT:-} ]]; then
	name=audit
	operate audit witness/w/ --prefix --json >"$RUN/trail" || breach "the trail could not be read"
	sed 's/.*/{"Audited":&}/' "$RUN/trail" | cat - "$RUN/record" >"$RUN/joined" && mv "$RUN/joined" "$RUN/record"
fi
echo "$(grep -sc MISSED "$RUN/injected") injections missed; see $RUN/injected"
"$BIN/witness" judge "$RUN/notes" <"$RUN/record" | tee "$RUN/verdict"
exit $((PIPESTATUS[0] || broken))
