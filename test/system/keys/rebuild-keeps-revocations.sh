#!/usr/bin/env bash
# N1745, K10: a revoked key is refused for ever. The runbook's rebuild emptied every member's folder, and the key worked again.
# This script keeps the files that step 2 of the rebuild names. CONTROL=1 keeps keys.json whatever it says.
. "${LIB:?}/preamble.bash"
RUNBOOK=$SRC/docs/runbook.md
kept=$(sed -n '/^### Rebuild a farm/,$p' "$RUNBOOK" | sed -n '/^2\. /,/^3\. /p' | grep -o '[a-z]*\.json')
[ "$CONTROL" = 1 ] && kept=keys.json
"$SB" keygen --from k --role publisher --label leaked --out leaked.key >/dev/null || broken keygen
farm $A; origin A; pub rc1 --key leaked.key
await 10 "$SB" revoke leaked || broken revoke
stop A; mv sA before; mkdir sA; for file in $kept; do cp "before/$file" sA; done; origin A
rm rc1.raw; pub rc1
exits 1 rm rc1 --key leaked.key
grep -q revoked said || wrong "$(cat said)"
right "the key is still revoked"
