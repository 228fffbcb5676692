#!/usr/bin/env bash
# Usage: commands.sh [HOSTS [SIZE]]
# Times each of a farm's everyday commands, with two origins, a witness, HOSTS idle nodes (default 400) and an image of SIZE (default 30GB).
# Images come straight from the generator, and the origins share the first one's files, so it needs room for three quarters of SIZE.
# Needs jq, curl, fio, openssl, socat and 50 MB of memory a host.
# shellcheck source=bench/lib.sh
source "$(dirname "$0")/lib.sh"

hosts=${1:-400} size=${2:-30GB}
origins=127.0.77.1:27400,127.0.77.2:27400 witness=127.0.77.4:27400
export SWARMBOOT_KEY=$dir/key SWARMBOOT_ORIGINS=$origins SWARMBOOT_TO=$origins SWARMBOOT_DATA=$dir/0
export SWARMBOOT_MONITOR=off SWARMBOOT_LOG_LEVEL=error SSL_CERT_FILE=$dir/cert

# measure TIMES LABEL COMMAND... prints the median and the range. The command can use $i.
measure() {
	for i in $(seq "$1"); do seconds "${@:3}" 2>"$dir/log" || { cat "$dir/log" >&2 && exit 1; }; done >"$dir/times"
	jq -rs --arg name "$2" 'sort | "\($name): \(.[length / 2 | floor]) s" + if length > 1 then " (\(first) to \(last))" else "" end' "$dir/times"
}
generate() { "$BIN" lab image "gen:$size,release=$1"; }
count() { generate 1 | wc -c >"$dir/bytes"; }
release() { generate "$1" | "$BIN" publish - --size "$bytes" --name "rc$1" "${@:2}"; }
tiny() { head -c 64K /dev/urandom | "$BIN" publish - --size 64KiB --name "$1$i" "${@:2}"; }
api() { curl -sS --fail-with-body --unix-socket "$dir/$i/control.sock" "http://localhost/v1/$1" -d "$2"; }
drain() { "$BIN" drain --data "$dir/$i" "$@"; }
commit() { "$BIN" commit "written$i" --name "committed$i"; }
collect() { "$BIN" rm "tiny$i" && "$BIN" gc; }
copied() { "$BIN" images --json | jq -e 'all(.origins | length == 2)'; }
joined() { test "$("$BIN" status --json --data "$dir/$1" | jq .members)" = "$hosts"; }

"$BIN" keygen --out "$dir/key" &>/dev/null
measure 1 "the generator alone" count
bytes=$(<"$dir/bytes")
measure 1 "publish --store, first release" release 1 --store "$dir/store1" --origins none
cp -al "$dir/store1" "$dir/store2"
"$BIN" witness --store "$dir/witness" --listen $witness --peers $origins,$witness &
for i in 1 2; do
	"$BIN" origin --store "$dir/store$i" --listen "127.0.77.$i:27400" --peers $origins,$witness &
	second=$!
done
for ((i = 0; i < hosts; i++)); do
	"$BIN" node --data "$dir/$i" --listen "127.0.$((78 + i / 200)).$((1 + i % 200)):27400" --rack "r$((i / 20))" \
		--cache-size 256MiB --memory 128MiB --background-rate 10kB/s &
done
for ((i = 0; i < hosts; i++)); do await joined $i; done

measure 1 "publish --tag, next release" release 2 --tag latest
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=bench -addext subjectAltName=IP:127.0.77.3 -keyout "$dir/tls" -out "$dir/cert" 2>/dev/null
printf 'HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %s\r\n\r\n' "$bytes" >"$dir/header"
printf 'cat %q; exec %q lab image %q\n' "$dir/header" "$BIN" "gen:$size,release=3" >"$dir/reply"
socat -b 262144 "OPENSSL-LISTEN:27400,bind=127.0.77.3,reuseaddr,fork,verify=0,cert=$dir/cert,key=$dir/tls" "EXEC:bash $dir/reply!!OPEN:/dev/null" 2>/dev/null &
await socat -u /dev/null TCP:127.0.77.3:27400
measure 1 "publish https, next release" "$BIN" publish https://127.0.77.3:27400/image --format raw --name rc3

measure 9 "publish, 64 KiB" tiny tiny
measure 9 "tag" "$BIN" tag rc2 latest
measure 9 "run, an empty job" "$BIN" run latest -- true
measure 9 "attach through the API" api attach '{"vm": "job", "image": "latest"}'
measure 9 "detach through the API" api detach '{"vm": "job"}'
measure 9 "drain" drain
measure 9 "drain --undo" drain --undo
for i in 1 2 3; do
	fio --name=guest --ioengine=nbd --uri="$("$BIN" attach latest --vm "written$i" 2>/dev/null)" --size="$bytes" \
		--refill_buffers --randrepeat=0 --rw=randwrite --bs=4k --number_ios=1000 >/dev/null
done
measure 3 "commit, 1,000 scattered writes" commit

kill -STOP "$second"
trap 'kill -CONT $second; finish' EXIT
measure 3 "one origin paused: publish --tag --min-origins 1, 64 KiB" tiny lone --tag small --min-origins 1
measure 3 "one origin paused: tag --min-origins 1" "$BIN" tag rc2 latest --min-origins 1
measure 3 "one origin paused: run" "$BIN" run latest -- true
measure 1 "one origin paused: publish --tag --min-origins 1, next release" release 4 --tag latest --min-origins 1
kill -CONT "$second"
trap finish EXIT
until copied &>/dev/null; do sleep 1; done

for ((i = 0; i < hosts; i++)); do api attach '{"vm": "a", "image": "latest"}' && api attach '{"vm": "b", "image": "latest"}'; done >/dev/null
measure 9 "images" "$BIN" images
measure 9 "vms --all, two disks a host" "$BIN" vms --all
measure 3 "rm and gc, 64 KiB" collect
"$BIN" rm rc1 >/dev/null
measure 1 "gc, a whole release" "$BIN" gc
