#!/usr/bin/env bash
# X189: Promises O2 and G3: a wrong key file exits 2, and after exit 75 the same command can be repeated until it succeeds.
# `publish --warm` with a contributor's key publishes, is refused the warming, and exits 75 every time, so a pipeline retries for ever.
# Cause: releaseFlags.connect (internal/cli/release.go) refuses such a key for --tag and --early, and not for --warm.
# CONTROL=1 uses a publisher's key.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms

name_origins $A; origin A; node 1; pub rc1; await 10 "$SB" status --data n1 || broken node
role=(contributor --prefix pr-); [ "$CONTROL" = 1 ] && role=(publisher)
"$SB" keygen --from k --role "${role[@]}" --out pr.key &>last.log || broken keygen
for _ in 1 2 3; do "$SB" publish rc1.raw --format raw --name pr-1 --warm --key pr.key &>said; code=$?; [ $code = 75 ] || right "exit $code"; sleep 1; done
wrong "exit 75 three times: $(tail -n 1 said)"
