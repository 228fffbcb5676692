#!/usr/bin/env bash
# N1650: Promises O2 and L10: a command exits 75 if a daemon is "of another release", and the runbook retries a job elsewhere only on 75.
# A host that is upgraded before the origins (or a fresh one with the new package) has `run` exit 1 without starting its command,
# which is what a failed test gives. It does so even for a name that it has cached, and would boot if the origins were simply down.
# `images` and `publish` exit 1 too. Cause: the mismatch is an originapi.ErrRefused (Origin.guard, internal/origin/routes.go), which
# no caller marks as worth retrying, so resolver.ask (internal/node/resolver.go) neither falls back nor gives 75.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms
release bd3661c

BIN=$OLD; [ "$CONTROL" = 1 ] && BIN=$SB
rm k; "$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
farm $A $B
origin A; origin B; node 1; pub rc1 --tag latest
"$BIN" run rc1 --data n1 -- true 2>last.log || broken "a job before the upgrade"

stop 1; BIN=$SB; node 1
for word in rc1 latest; do
  timeout 40 "$SB" run $word --data n1 -- true 2>said; code=$?
  [ $code = 0 ] || [ $code = 75 ] || wrong "run $word -- true exited $code, and not 0 or 75: $(head -n 1 said)"
done
timeout 20 "$SB" images >/dev/null 2>said; code=$?
[ $code = 0 ] || [ $code = 75 ] || wrong "images exited $code, and not 0 or 75: $(head -n 1 said)"
right "the jobs ran, or exited 75"
