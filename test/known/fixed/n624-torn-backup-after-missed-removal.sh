#!/bin/bash
# O8 (N624): a backup has the record of a freed image, and not its packs. The other origin cannot show that the lost one had
# every removal, here since its contacts.json is from before the last, as after a crash. `images --check` fails until the unknown hosts are forgotten.
# Cause: the row for unknown hosts spared the freed image. CONTROL=1 keeps the newer contacts.json.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=26570
. "$(dirname "$0")/../farm.bash"
farm $A $B; origin A; origin B; pub rc1; pub rc2; sleep 1; cp -a sB backup; pub rc3; sleep 3; cp sA/contacts.json older || broken contacts
"$SB" rm rc1 && "$SB" gc || broken gc
rm -r backup/packs; cp -a sB/packs backup/; sleep 2; stop A B
[ "$CONTROL" = 1 ] || cp older sA/contacts.json
rm -r sB; mv backup sB; origin A; origin B
await 15 "$SB" images --check && right "the check passes"
wrong "$("$SB" images --check 2>&1 >/dev/null)"
