#!/usr/bin/env bash
# X153: `run --wait` said nothing while it waited, and `farm` did not show a healthy witness. `keygen --expires` failed in a library's words,
# and a publish without one origin did not name its remedy (X152).
. "${LIB:?}/preamble.bash"
witnessed "$A" "$B"; origin A; origin B; pub rc1; node 1
"$SB" run later --wait 5m --data n1 -- true 2>run.log &
await 20 grep -q 'waiting for the image' run.log || wrong "the job says nothing"
shows() { "$SB" farm | grep "witness $V: ok"; }
await 30 shows || wrong "farm does not show the witness"
exits 2 keygen --from k --role reader --out r.key --expires 9999-12-31T23:59:59-10:00
stop B; exits 75 publish rc1.raw --format raw --name rc2
grep -q -e --min-origins said || wrong "no remedy: $(cat said)"
right "each says what is the matter"
