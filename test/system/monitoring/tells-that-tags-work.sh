#!/usr/bin/env bash
# N2183, docs/monitoring.md: `farm` says whether changes and tags work. One origin starts on a store of another farm. The other
# origin and the witness go on confirming tags, and `farm` said that only names boot. CONTROL=1 leaves that origin off.
. "${LIB:?}/preamble.bash"
start() { witnessed $A $B; origin A; origin B; await 30 "$SB" images --check || broken check; pub rc1 --tag latest; }
start; await 30 "$SB" images --check || broken check
stop A B V; mv sB other; rm -r sA sV V.log
start; wait_for grep -q 'msg=tagged' V.log # a witness whose log is still blank would give way to the stranger's
stop B; rm -r sB; mv other sB
# The first origin has met the stranger and no longer vouches for changes, and the stranger has found that it can give only names.
judged() { "$SB" farm --json | python3 -c '
import json, sys
sys.exit(sorted(o.get("works", "") for o in json.load(sys.stdin)["origins"] if o["up"] and o.get("problems")) != ["", "names"])'; }
[ "$CONTROL" = 1 ] || { origin B; await 60 judged || broken "the origins give no verdict"; }
await 30 "$SB" tag rc1 stable --origins $A || broken tag
denies_no_tags() { "$SB" farm >said && ! grep -q 'tags and names are refused' said; }
await 20 denies_no_tags || wrong "a tag has just moved, and farm says: $(grep ^Changes said)"
right "farm does not say that tags are refused"
