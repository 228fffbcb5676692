#!/usr/bin/env bash
# N624: a backup has the record of a freed image, and not its packs, and is from before that image's removal. `images --check` must pass after its restore.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; pub rc1; pub rc2; sleep 1; snapshot sB backup; pub rc3
"$SB" rm rc1 && "$SB" gc --grace 0 || broken gc
rm -r backup/packs; cp -a sB/packs backup/; sleep 2; stop A B
rm -r sB; mv backup sB; origin A; origin B
await 15 "$SB" images --check && right "the check passes"
wrong "$("$SB" images --check 2>&1 >/dev/null)"
