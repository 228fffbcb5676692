#!/usr/bin/env bash
# Sourced after lib.sh: three machines on one switch, as network namespaces. Machine 1 publishes, and 2 and 3 are origins.
#   CORES  gives each machine so many cores of its own, from FIRST_CORE on
# Needs root and iproute2, and a network and mount namespace of its own.

# shellcheck disable=SC2034 # for the script that sources this
origins=10.87.0.2:27400,10.87.0.3:27400

# add_machines PUBLISHER_MBIT ORIGIN_MBIT gives each machine a link, of which 0 has no limit.
add_machines() {
	local machine rate shape link
	mount -t tmpfs --mkdir netns /run/netns
	ip link add switch up type bridge
	for machine in 1 2 3; do
		rate=$((machine == 1 ? $1 : $2))
		shape=(root tbf rate "${rate}mbit" burst $((rate * 250 + 65536)) latency 20ms)
		ip netns add "m$machine"
		ip link add "port$machine" up master switch type veth peer name eth0 netns "m$machine"
		ip -n "m$machine" address add "10.87.0.$machine/24" dev eth0
		for link in lo eth0; do ip -n "m$machine" link set $link up; done
		if ((rate > 0)); then
			tc qdisc add dev "port$machine" "${shape[@]}"
			tc -n "m$machine" qdisc add dev eth0 "${shape[@]}"
		fi
	done
}

# on MACHINE COMMAND... replaces the shell that calls it, so that a job's ID is the command's.
on() {
	local first=$((${FIRST_CORE:-0} + ($1 - 1) * ${CORES:-0})) pin=()
	[[ -z ${CORES:-} ]] || pin=(taskset -c "$first-$((first + CORES - 1))")
	exec nsenter --net="/run/netns/m$1" "${pin[@]}" "${@:2}"
}
