#!/usr/bin/env bash
# X138: between steps 3 and 5 of the upgrade from 0.4.0, the upgraded origin loses its disk. It gave no tag until the other was upgraded.
# See journal/bugs/X138-origin-emptied-in-upgrade.md. CONTROL=1 leaves it its disk.
. "${LIB:?}/preamble.bash"
release bd3661c; farm $A $B; BIN=$OLD; origin A; origin B; pub rc --tag latest; await 30 "$OLD" images --check || broken check
unset BIN; stop A; [ "$CONTROL" = 1 ] || rm -r sA; origin A
await 10 "$SB" export latest out.raw || wrong "both origins are up, and the tag is refused"
cmp -s rc.raw out.raw || wrong "the tag has other bytes"
boots() { await 30 timeout 20 "$SB" run latest --data n1 -- qemu-img compare -f raw -F raw '{uri}' rc.raw; }
node 1; boots || wrong "an upgraded host cannot read the image"
stop B; origin B
await 30 "$SB" images --check && boots || wrong "the upgrade does not end"
right "the tag is given"
