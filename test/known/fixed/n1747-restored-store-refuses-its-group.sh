#!/bin/bash
# Promises I16 and U4: members of the group swarmboot can `publish --store`, and the manual's three steps restore a farm.
# After such a restore, that publish exits 1 with "permission denied", although the unit has set the store's own mode again.
# Cause: BackUp (internal/origin/beside/backup.go) makes its folder 0700, so what is in it gets no access for the group, and `cp -a` keeps that.
# CONTROL=1 restores a `cp -a` of the store.
set -u
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
if [ -z "${W_INSIDE:-}" ]; then
  W_INSIDE=$(mktemp -d) || exit 2; export W_INSIDE; trap 'rm -rf "$W_INSIDE"' EXIT
  unshare --net --mount bash "$0" "$SB"; exit
fi
ip link set lo up && mount -t tmpfs none /dev/shm && cd "$W_INSIDE" || exit 2
W=$PWD BIN=$SB; declare -A PID
trap '{ kill -9 $(jobs -pr); wait; } 2>/dev/null' EXIT
A=127.0.0.1:7400 B=127.0.0.1:7401 C=127.0.0.1:7402 V=127.0.0.1:7403
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_KEEP_AWAKE=false XDG_CACHE_HOME=$W/cache; : >sb.toml
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >last.log 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }
list() { local l; l=$(printf '"%s",' "$@"); echo "[${l%,}]"; }
member() { "$BIN" "$1" --listen "${!2}" --store "s$2" "${@:3}" 2>>"$2.log" & PID[$2]=$!; await 10 listens "${!2}" || broken "$1 $2"; }
node() { "$BIN" node --listen "127.0.0.1:$((7410 + $1))" --data "n$1" --memory 256MiB "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 10 "$BIN" vms --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; done; for p; do wait "${PID[$p]}" 2>/dev/null; done; }
pub() { [ -e "$1.raw" ] || head -c 2M /dev/urandom >"$1.raw"; await 15 "$BIN" publish "$1.raw" --format raw --name "$1" "${@:2}" || broken "publish $1"; }

cp "$SB" sb; "$SB" keygen --out k &>/dev/null || broken keygen
echo "origins = $(list $A)" >sb.toml; head -c 2M /dev/urandom | tee rc1.raw >rc2.raw; chmod -R a+rX .
printf '#!/bin/sh\nexec setpriv --reuid ${U:-1234} --regid ${U:-1234} --groups 1234 ./sb "$@"\n' >as; chmod +x as; BIN=./as
mkdir sA backups; chown 1234:1234 sA backups; chmod 770 sA; member origin A
into_store() { U=1300 ./as publish "$1.raw" --format raw --name "$1" --store sA; }
await 10 into_store rc1 && await 10 ./as tag rc1 latest && ./as backup --store sA --out backups/1 &>last.log || broken "the first publish or the backup"
stop A; [ "$CONTROL" != 1 ] || { rm -r backups/1; cp -a sA backups/1; }
rm -r sA; cp -a backups/1 sA; chmod 770 sA # as StateDirectoryMode does
member origin A; await 10 ./as forget --lost-history && await 10 ./as tag rc1 stable || broken "the restore"
into_store rc2 &>said || wrong "exit $?: $(tail -n 1 said)"
right "the group can publish into the restored store"
