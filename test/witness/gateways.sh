# Gateways, and the scenarios that hurt them. They need GATEWAYS=2 or more, and run beside the clients.

gateway_address() { echo "192.0.2.100:$((26000 + 10 * $1))"; }
signal_gateway() { kill "-$1" -- "-$(<"$RUN/gw$2.pid")"; }
start_gateway() {
	local keys=(--insecure-clients)
	[[ ${TLS:-} ]] && keys=(--keys "$GROUP/keys/gw$1")
	setsid "$BIN/keelhaul" gateway --listen "$(gateway_address "$1")" --endpoints "$endpoints" "${keys[@]}" >>"$RUN/gw$1.log" 2>&1 </dev/null &
	echo $! >"$RUN/gw$1.pid"
}
gateway_status() { curl -s -m 1 "192.0.2.100:$((26002 + 10 * $1))/status"; }
replicas_of_gateways() { for g in $(seq "$GATEWAYS"); do gateway_status "$g" | grep -oP '"replica":"r\K\d'; done | sort -u | head -n 4 | xargs; }

# gateways_heal fails the run unless each serves again within the promised time.
gateways_heal() {
	local until=$((SECONDS + 30))
	for g in $(seq "$GATEWAYS"); do
		until gateway_status "$g" | grep -q '"state":"serving"'; do
			((SECONDS < until)) || { breach "gw$g does not serve" && return; }
			sleep 0.2
		done
	done
}

# A gateway sleeps with writes in hand that its clients give up, and another dies.
gateways_sleep_and_die() {
	begin stall=2
	for asleep in 0.2 0.4 0.7 4; do signal_gateway STOP 1; sleep $asleep; signal_gateway CONT 1; sleep 1; done
	signal_gateway KILL 2; sleep 2; start_gateway 2
	end; gateways_heal
}

# Whichever replicas the gateways use stop for about as long as a write stays fresh, and then die.
gateways_lose_their_replicas() {
	local used
	begin stall=2
	for asleep in 0.3 0.45 0.6 2; do used=$(replicas_of_gateways); pause $used; sleep $asleep; resume $used; sleep 1.5; done
	used=$(replicas_of_gateways); crash $used; sleep 3; start $used
	end; gateways_heal
}

gateways_rot() {
	begin stall=2
	for _ in {1..8}; do
		for g in $(seq "$GATEWAYS"); do
			"$BIN/keelhaul-lab" inject memory --gateway "$(gateway_address "$g")" --in small --count 40 --bytes 8 >>"$RUN/injected" 2>&1 || echo "MISSED gw$g" >>"$RUN/injected"
		done
		sleep 2
	done
	end; gateways_heal
}
