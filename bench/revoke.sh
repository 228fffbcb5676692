#!/usr/bin/env bash
# How long `revoke` takes until two origins, a witness and every host have confirmed it. All are real processes on loopback.
# A host confirms only once it has closed the key's connections. Each run revokes the key of one more host.
#   HOSTS  how many keep their key (default: 100)
#   BUSY   how many of those copy a disk over and over meanwhile, through a cache that cannot hold it (default: 0)
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

hosts=${HOSTS:-100} witness=127.0.77.3:27400
export SWARMBOOT_KEY=$dir/key SWARMBOOT_MONITOR=off SWARMBOOT_LOG_LEVEL=error SWARMBOOT_ORIGINS=127.0.77.1:27400,127.0.77.2:27400
export SWARMBOOT_PEERS=$SWARMBOOT_ORIGINS,$witness

"$BIN" keygen --out "$dir/key" >/dev/null
for i in 1 2; do "$BIN" origin --store "$dir/store$i" --listen "127.0.77.$i:27400" & done
"$BIN" witness --store "$dir/witness" --listen $witness &
for i in $(seq $((hosts + ${RUNS:-3}))); do
	"$BIN" keygen --from "$dir/key" --role node --label "host$i" --out "$dir/$i.key" >/dev/null
	"$BIN" node --data "$dir/$i" --listen "127.78.$((i / 250)).$((i % 250 + 1)):27400" --key "$dir/$i.key" --rack "r$((i / 20))" \
		--memory 128MiB --cache-size 4MiB &
	await "$BIN" status --data "$dir/$i"
done
all_are_in() { "$BIN" farm --json | jq -e "all(.origins[]; .hosts_up == $hosts + ${RUNS:-3})"; }
await all_are_in

if ((${BUSY:-0})); then
	"$BIN" lab image gen:1GiB --out "$dir/image" >/dev/null
	await "$BIN" publish "$dir/image" --name rc --to $SWARMBOOT_ORIGINS
	for i in $(seq "$BUSY"); do
		uri=$("$BIN" attach rc --vm vm --data "$dir/$i")
		while nbdcopy "$uri" null: 2>/dev/null; do :; done &
	done
fi

for run in $(runs); do
	sleep 2
	began=$EPOCHREALTIME
	"$BIN" revoke "host$((hosts + run))" --json | jq -r "\"\((now - $began) * 1000 | round) ms: \(.members | length) members and \(.hosts) hosts, \" +
		\"\(.shut_out | length) shut out, \(.unconfirmed | length) unconfirmed\""
done
"$BIN" farm --json | jq -r '.total.reads | "guests: \(.by_latency | add) reads, \(.by_latency[-1]) over 2 s, \(.failed) failed"'
