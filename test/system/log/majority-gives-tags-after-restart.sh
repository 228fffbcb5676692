#!/usr/bin/env bash
# X134: all three members restart, and one stays away. The other two are a majority, and give no tag.
# See journal/bugs/X134-tags-stop-though-an-origin-is-up.md. CONTROL=1 starts all three.
# Open bug.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub rc --tag latest; stop A B V
witnessed $A $B; origin A; [ "$CONTROL" = 1 ] && origin B
await 10 "$SB" export latest out.raw || wrong "two of three members are up, and give no tag"
right "the tag is given"
