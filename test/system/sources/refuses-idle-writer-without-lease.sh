#!/usr/bin/env bash
# X118, I11: a half-written disk was published while its writer was idle, if the file was another user's or lay under an overlayfs.
# Cause: only a file lease was asked for. The finished file must pass, in a container too. CONTROL=1 leaves the writers out.
. "${LIB:?}/preamble.bash"
chmod 755 . && chmod 644 sb.toml && cp "$SB" sb && mkdir -m 777 stores && mkdir low empty fs || broken folders
# The size is odd, since a user who cannot ask a loop device for its file takes any of the same size for a writer.
disk=$(pwd -P)/low/disk.raw; head -c 4118K /dev/urandom >"$disk"; chmod 666 "$disk"; mkfifo more
nobody=(setpriv --reuid 65534 --regid 65534 --clear-groups)
refused() { # WHAT FILE PREFIX...
  "${@:3}" ./sb publish "$2" --name rc1 --store "stores/$1" >said 2>&1 7>&- && wrong "it was published beside a writer: $1"
  grep -q 'open for writing' said || broken "$(cat said)"; }
if [ "$CONTROL" = 0 ]; then
  "${nobody[@]}" bash -c 'exec 7>>low/disk.raw; echo open; exec sleep 600' >own & PID[own]=$!
  await 30 test -s own || broken own; refused own low/disk.raw "${nobody[@]}"; stop own

  python3 -uc 'import fcntl, time; f = open("low/disk.raw", "r+"); fcntl.lockf(f, fcntl.LOCK_EX, 1); print("open"); time.sleep(600)' >locker & PID[locker]=$!
  await 30 test -s locker || broken locker; refused locker low/disk.raw unshare -pf --mount-proc "${nobody[@]}"; stop locker

  dd if=more of="$disk" bs=1 conv=notrunc & PID[dd]=$!
  exec 7>"more"; sleep .1; echo later >&7 # in a later tick of the clock than dd's start
  await 30 grep -qax later "$disk" || broken dd
  refused dd low/disk.raw "${nobody[@]}"
fi
mount -t overlay none -o lowerdir=low:empty fs || broken overlayfs
[ "$CONTROL" = 0 ] && { refused layer fs/disk.raw; stop dd; }

passes() { "${@:3}" ./sb publish "$2" --name rc1 --store "stores/$1" >said 2>&1 || wrong "the finished file was refused: $(cat said)"; }
passes container fs/disk.raw unshare -pf --mount-proc "${nobody[@]}"
passes root fs/disk.raw
# shellcheck disable=SC2016
passes builder low/disk.raw bash -c 'sleep .1; touch "$0"; "$@"; exit' "$disk" "${nobody[@]}"
tail -n 0 -f "$disk" >/dev/null & # a reader bars nothing
passes other low/disk.raw "${nobody[@]}"
right "each writer was seen"
