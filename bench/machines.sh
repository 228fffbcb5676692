#!/usr/bin/env bash
# One machine's part in timing the whole wait on separate machines. Your own tools run each step on the machines that it names.
#
#   origin                            on each origin: starts it, and a server of plain streams
#   nodes [FLAG...]                   on each host: starts its nodes
#   image SPEC FILE                   on the publisher: writes a generated image
#   overlay BASE_SPEC SPEC FILE       on the publisher: writes what differs as a qcow2 overlay. Needs qemu-img
#   publish START FILE NAME [FLAG...] on the publisher: publishes at START, in Unix seconds, and prints each line's time
#   boot START SPEC NAME [FLAG...]    on each host: its guests ask for NAME at START. The flags go to "lab host"
#   streams START                     on each host: draws plain TLS streams from each origin for 5 s, which is the network's floor
#   sample START SECONDS ROLE         anywhere: records what the machine does from START on. ROLE is host, origin or publisher
#   stop                              anywhere: ends the daemons
#
# Then bring the RECORDS together, and run "lab report" on each START's folder. Its slowest boot is the whole wait.
# bench/timeline shows where that time went.
#
#   BIN, LAB, FLOOR  the build to measure, the build that plays the guests, and bench/floor
#   TIMELINE         bench/timeline
#   WORK, RECORDS    folders for the daemons' data and for the results
#   HOSTS            the numbers of the hosts that this machine plays, from 0. Racks have 20
#   SWARMBOOT_KEY, SWARMBOOT_ORIGINS, SWARMBOOT_HOSTS, SWARMBOOT_SITE  as for the commands themselves
set -euo pipefail
export SWARMBOOT_MONITOR=off
mkdir -p "$WORK" "$RECORDS"

daemon() {
	"${@:2}" >>"$WORK/$1.log" 2>&1 &
	echo $! >"$WORK/$1.pid"
}

sleep_until() { sleep "$(awk "BEGIN { left = $1 - $EPOCHREALTIME; print (left > 0 ? left : 0) }")"; }

# The port of plain streams is the one after the origin's.
port=${SWARMBOOT_ORIGINS##*:}

step=$1
shift
case $step in
origin)
	daemon origin "$BIN" origin --store "$WORK/store" --listen ":$port" --peers "$SWARMBOOT_ORIGINS" "$@"
	daemon floor "$FLOOR" -listen ":$((port + 1))" -key "$SWARMBOOT_KEY"
	;;
nodes)
	for host in $HOSTS; do
		daemon "node$host" "$BIN" node --data "$WORK/$host" --listen ":$((port + 2 + host))" --rack "${SWARMBOOT_SITE:-rack}$((host / 20))" "$@"
	done
	;;
image) "$LAB" lab image "$1" --out "$2" && sync "$2" ;;
overlay)
	servers=$(mktemp -d)
	trap 'kill $(jobs -p); wait; rm -r "$servers"' EXIT
	for side in 1 2; do
		mkdir "$servers/$side"
		"$LAB" lab serve "${!side}" --dir "$servers/$side" &
		until [[ -S $servers/$side/nbd ]]; do sleep 0.1; done
	done
	qemu-img create -q -f qcow2 -b "nbd+unix://?socket=$servers/2/nbd" -F raw "$3"
	qemu-img rebase -b "nbd+unix://?socket=$servers/1/nbd" -F raw "$3"
	;;
publish)
	sleep_until "$1"
	{ time "$BIN" publish "$2" --name "$3" --to "$SWARMBOOT_ORIGINS" "${@:4}"; } 2>&1 | while read -r line; do
		echo "$(((${EPOCHREALTIME/./} - $1 * 1000000) / 1000)) ms: $line"
	done
	;;
boot)
	for host in $HOSTS; do
		"$LAB" lab host --start "$1" --image "$2" --name "$3" --seed "$1" --index "$host" --bin "$BIN" --data "$WORK/$host" \
			--out "$RECORDS/$1/host$host.json" "${@:4}" &
	done
	wait
	;;
streams)
	sleep_until "$1"
	for origin in ${SWARMBOOT_ORIGINS//,/ }; do
		"$FLOOR" -to "${origin%:*}:$((port + 1))" -key "$SWARMBOOT_KEY" -away 0 -depth 32 &
	done
	wait
	;;
sample)
	"$TIMELINE" -start "$1" -for "$2s" -role "$3" -hosts "${HOSTS:-}" -card "${CARD:-eth0}" -out "$RECORDS/$1/$(hostname).machine"
	;;
stop)
	cat "$WORK"/*.pid | xargs kill
	rm "$WORK"/*.pid
	;;
*) echo "there is no step $step" >&2 && exit 2 ;;
esac
