# shellcheck shell=bash
# Every script begins with this file. The runner has made the sandbox, and has set SB (the program), W (the work folder, where the
# script starts), SRC (the checkout) and LIB (this folder). It also cleans up, so a script needs no trap.
set -u
[[ $PWD == "${W:?}" ]] || exit 2
export CONTROL=${CONTROL:-0} DOWNLOADS=${XDG_CACHE_HOME:-$HOME/.cache}
export TMPDIR=$W XDG_CACHE_HOME=$W/xdg GOCACHE=${GOCACHE:-$DOWNLOADS/go-build}
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off

# Verdicts. Each ends the script.
right() { echo "right: $*"; exit 0; }
wrong() { echo "WRONG: $*"; exit 1; }
broken() { echo "BROKEN: $*"; tail -n 4 "$W"/said "$W"/*.log 2>/dev/null; exit 2; }

# await SECONDS COMMAND... repeats a command until it succeeds, and fails if it does not in time.
await() {
  local end=$((SECONDS + $1))
  until "${@:2}" >"$W/await.log" 2>&1; do
    [ $SECONDS -lt $end ] || return 1
    sleep "${POLL:-.1}"
  done
}
# wait_for COMMAND... is await for a step of the set-up.
wait_for() { await 60 "$@" || broken "never: $*"; }
not() { ! "$@"; }
listens() { : <>"/dev/tcp/${1/://}"; }
ended() { ! kill -0 "$1" 2>/dev/null; }
# at_rest PID tells whether a process has done all that it can for now: it has ended, or no thread runs and no signal waits.
at_rest() { grep -qs '^State:.Z' "/proc/$1/status" || ! grep -qsE '^(State:.[RD]|(Sig|Shd)Pnd:.*[1-9a-f])' /proc/"$1"/task/*/status; }

# The ID of a process that has ended may by now be another test's. So this kill, [-SIGNAL] [--] ID..., takes any process or group
# outside the sandbox for one that has ended. All those inside descend from the script's parent, which adopts orphans.
# STOP returns once it has taken effect, since a process's other threads run on until one of them has had a processor for the signal.
kill() {
  local signal=-TERM id code=0 own=()
  [[ $1 != -* || $1 == -- ]] || { signal=$1; shift; }
  [[ ${1:-} != -- ]] || shift
  # All are traced before the first signal, since the trail of a process breaks if its parent ends meanwhile.
  for id in "${@:-}"; do in_sandbox "${id#-}" && own+=("$id") || code=1; done
  for id in "${own[@]}"; do builtin kill "$signal" -- "$id" || code=1; done
  [ "$signal $code" != "-STOP 0" ] || for id; do POLL=.01 wait_for halted "$id"; done
  return $code
}
halted() { ! grep -qs '^State:.[RS]' /proc/"$1"/task/*/status; }
in_sandbox() {
  local stat parent=$1
  while read -r stat 2>/dev/null <"/proc/${parent:-0}/stat"; do
    stat=${stat##*) ? }; parent=${stat%% *}
    [ "$parent" != $PPID ] || return 0
  done
  return 1
}

# Origins are known by the names A to D, the witness by V, and nodes by their numbers. Each has a folder and a log of that name.
PORT=7400
A=127.0.0.1:7400 B=127.0.0.1:7401 C=127.0.0.1:7402 D=127.0.0.1:7403 V=127.0.0.2:7400
declare -A PID

# Each of these writes the config file for the origins at ADDR... After name_origins, an origin has no setting of peers.
list() { local all; all=$(printf '"%s",' "$@"); echo "[${all%,}]"; }
name_origins() { echo "origins = $(list "$@")" >sb.toml; }
farm() { printf 'origins = %s\nto = %s\n[origin]\npeers = %s\n' "$(list "$@")"{,,} >sb.toml; }
farm_with_witness() { farm "$@"; sed -i "s/^peers = \[/&\"$V\",/" sb.toml; MEMBERS=$(IFS=,; echo "$V,$*"); }
witnessed() { farm_with_witness "$@"; witness; }

# These start a daemon, with any further flags, and wait until it answers. BIN picks another program, AS is a command that
# comes before it, STORE picks another folder, and PEERS takes the place of the config file's peers.
try_member() { # KIND NAME: fails if the daemon ends instead
  ${AS:-} "${BIN:-$SB}" "$1" --listen "${!2}" --store "${STORE:-s$2}" ${PEERS:+--peers "$PEERS"} "${@:3}" 2>>"$2.log" & PID[$2]=$!
  wait_for listens_or_ended "${!2}" $!
  listens "${!2}" 2>/dev/null
}
listens_or_ended() { listens "$1" || ended "$2"; }
try_origin() { try_member origin "$@"; }
origin() { try_origin "$@" || broken "origin $1"; }
# shellcheck disable=SC2120 # some scripts give flags
witness() { PEERS=${PEERS:-$MEMBERS} try_member witness V "$@" || broken witness; }
node() { # NUMBER: listens on port 7404 + NUMBER. DATA picks another folder, and MEMORY another limit, or if empty the default.
  local memory=${MEMORY-128MiB}
  ${AS:-} "${BIN:-$SB}" node --listen "127.0.0.1:$((PORT + 4 + $1))" --data "${DATA:-n$1}" ${memory:+--memory "$memory"} "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 30 "${BIN:-$SB}" "${PROBE:-status}" --data "${DATA:-n$1}" || broken "node $1"
}
# stop NAME... sends each TERM, or SIG, and waits for its end.
stop() {
  local name
  for name; do
    { kill "-${SIG:-TERM}" "${PID[$name]:-}" && wait "${PID[$name]}"; } 2>/dev/null
    unset "PID[$name]"
  done
}
# release COMMIT sets OLD to the program of an earlier release, which the runner has built.
release() { local path=RELEASE_$1; OLD=${!path}; }

# Commands. Most leave their output in the file said.
sb() { "$SB" "$@" >said 2>&1; }
exits() { local code; sb "${@:2}"; code=$?; [ $code = "$1" ] || wrong "${*:2} exited $code, and not $1: $(cat said)"; }
# pub NAME [FLAG...] publishes NAME.raw, which it first makes of SIZE random bytes if it is missing.
pub() {
  [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"
  await 30 "${BIN:-$SB}" publish "$1.raw" --format raw --name "$1" "${@:2}" || broken "publish $1"
}
# gives WORD IMAGE [FLAG...] tells whether a name or a tag leads to the bytes of IMAGE.raw.
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; }
# recovers IMAGE accepts a loss of the log, which an origin that has only just started may not yet know of, and reads the image.
recovers() { sb forget --lost-history; gives "$1" "$1"; }
same() { timeout 30 qemu-img compare -q -f raw -F raw "$1" "$2"; }
# io DISK REQUEST makes one request of qemu-io's, and disk VM FILTER applies jq to what node 1 knows of a disk.
io() { timeout 30 qemu-io -f raw "${@:3}" -c "$2" "$1" >said 2>&1; }
disk() { curl -s --unix-socket n1/control.sock "http://localhost/v1/disks/$1" | jq -er "$2"; }
# These are events to wait for: that COUNT hosts have checked in, and that the origins know of a VM's disk.
hosts_up() { "$SB" farm | grep -q "^hosts: $1 up"; }
reported() { "$SB" vms --all --json | jq -e --arg vm "$1" 'any(.name == $vm)'; }
# spared IMAGE tells whether gc knows that a host still uses a removed image.
spared() { "$SB" gc --dry-run 2>&1 | grep "$1.* still in use on"; }
# waits_in PID FUNCTION tells whether a thread of a process sleeps in that function of the kernel.
waits_in() { grep -qs "$2" /proc/"$1"/task/*/wchan; }
# apart PID tells whether a process has a network of its own yet.
apart() { [ "$(readlink "/proc/$1/ns/net")" != "$(readlink /proc/self/ns/net)" ]; }
# file_server prints the process ID of this sandbox's serve-files.
file_server() { pgrep --ns $$ --nslist net -f "^swarmboot serve-files"; }

# Faults. slow RATE limits all of the sandbox's traffic until fast. cut_off PORT cuts off a daemon that was started with AS=$MARKED.
slow() { tc qdisc replace dev lo root tbf rate "$1" burst 256kb latency 100ms || broken tc; }
fast() { tc qdisc del dev lo root; }
MARKED="setpriv --regid 1 --clear-groups"
cut_off() { nft "table ip cut { chain out { type filter hook output priority 0; meta skgid 1 drop; tcp dport $1 drop; }; }" || broken nft; }
heal() { nft flush ruleset; }
# snapshot STORE COPY makes a copy that passes for the original, as a device's snapshot would. It has the stamp of a file system
# that keeps no times of birth.
snapshot() {
  local stamp
  cp -a "$1" "$2" || return
  for stamp in "$2/stamp v1 "[1-9]*; do [ ! -e "$stamp" ] || mv "$stamp" "$2/stamp v1 0 ${stamp##* }"; done
}
# own FOLDER ends the script unless it has mounted a file system there. Every fault that harms a file system asks it first.
own() {
  [[ $(realpath "$1") == "$W"/* && $(stat -Lc %d "$1") != $(stat -c %d "$W") ]] && mountpoint -q "$1" || broken "$1 is not this test's own file system"
}
fill() { own "$1"; cat /dev/zero >>"$1/filler" 2>/dev/null; true; }
freeze() { own "$1"; fsfreeze -f "$1" || broken freeze; }
crash() { own "$1"; python3 -c 'import fcntl, os, sys; fcntl.ioctl(os.open(sys.argv[1], 0), 0x8004587D, b"\2\0\0\0")' "$1" || broken crash; }

# loop_device ARG... attaches a loop device with losetup's arguments, and prints its path. It stays the script's until the end.
# The program sees only such devices, and not those of `mount -o loop` or of other tests.
loop_device() {
  local device
  device=$(losetup --find --show "$@") && ln -s "../devices/virtual/block/${device#/dev/}" /sys/block && echo "$device"
}

# in_python [LIBRARY...] runs the rest of the script, which is its input, after farm.py and these files of this folder.
in_python() {
  export -f broken own fill loop_device at_rest waits_in
  exec /usr/bin/python3 -c 'import os, sys
for name in "farm.py", *sys.argv[1:]: exec(compile(open(os.environ["LIB"] + "/" + name).read(), name, "exec"))
exec(compile(sys.stdin.read(), "the script", "exec"))' "$@"
}

: >sb.toml
"$SB" keygen --out k >/dev/null 2>&1 || broken keygen
