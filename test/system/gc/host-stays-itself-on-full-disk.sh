#!/usr/bin/env bash
# N1651: C11, C14, T2: gc frees a removed image that no disk uses, and a host is a new one only if its folder was emptied, copied, restored or moved.
# A node restarts on a full disk, and room returns while its connection to one origin is held up for 3 s. That origin calls it a copy, so it
# takes a new ID. The old ID keeps its images for ever, and gc says that they are "still in use" on a host that is up and has no disk.
# Cause: originapi/follow.go, checkIn makes its Hello before it dials. That one's trail lacks this run (node/identity, load), the log has
# since heard the saved trail, and Catalog.note (catalog/hearing.go) takes the same process's older statement for a clone's.
. "${LIB:?}/preamble.bash"
origins=10.9.0.1:7400,10.9.0.1:7402
export SWARMBOOT_ORIGINS=$origins SWARMBOOT_DATA=$W/disk/node
unshare --net sleep 200 & host=$!
wait_for apart $host
there() { nsenter -n -t $host "$@"; }
ip link add farm type veth peer name eth0 netns $host && ip addr add 10.9.0.1/24 dev farm && ip link set farm up &&
	there ip addr add 10.9.0.2/24 dev eth0 && there ip link set eth0 up && there ip link set lo up || broken network
mkdir disk && mount -t tmpfs -o size=64M none disk || broken mount
for port in 7400 7402; do
	"$SB" origin --store store$port --listen 10.9.0.1:$port --peers $origins 2>origin$port.log &
done
start() { nsenter -n -t $host "$SB" node --listen 10.9.0.2:7401 --memory 256MiB --no-keep-awake 2>>node.log & node=$!; }
start
for name in rc1 rc2; do
	head -c 4M /dev/urandom >image.raw
	await 30 "$SB" publish image.raw --format raw --name $name || broken publish
done
await 30 "$SB" attach rc1 --vm a || broken attach
sleep 2
own disk
for _ in 1 2 3; do # on a busy machine, a round may miss its moment
	kill $node; wait $node
	# Something else on the host takes every byte that comes free.
	rm -rf disk/node/cache # as a full disk would have it yield
	python3 -c 'import os
f = os.open("disk/hog", os.O_WRONLY | os.O_CREAT)
while True:
    try: os.write(f, bytes(65536))
    except OSError: pass' & hog=$!
	sleep .5
	[ "$CONTROL" = 1 ] || there nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c tcp sport 7402 drop' || broken nft
	start
	sleep .7
	kill $hog; wait $hog 2>/dev/null; sleep .1; rm disk/hog
	await 30 "$SB" attach rc2 --vm b || broken "attach once there is room"
	sleep 1.2
	there nft flush ruleset
	sleep 5
done

await 30 "$SB" detach a && await 30 "$SB" detach b && await 30 "$SB" rm rc1 || broken "detach and rm"
[ "$("$SB" vms --json | jq length)" = 0 ] || broken "a disk is left"
for _ in 1 2 3 4 5; do
	sleep 2
	"$SB" gc --grace 0 >gc.out 2>&1 || broken "gc: $(cat gc.out)"
	[ -e store7400/images/rc1.json ] || { echo "ok: rc1 is freed"; exit 0; }
done
cat gc.out; grep -h 'is a copy' origin*.log
wrong "the only host is up and has no disk, and gc --grace 0 never frees the removed rc1"
