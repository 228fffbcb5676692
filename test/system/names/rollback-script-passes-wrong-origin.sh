#!/usr/bin/env bash
# N809: O1 (the runbook's scripts work as written), beside N623: one origin has a key that missed a rotation. Jobs go on, and `tag` would work.
# But `tags` exits 1 and not 75, so the rollback script ends before its `tag`. HOW=farm starts that origin on a store of another farm instead.
# Cause: showOverview passes on the failed origin's own verdict, though the other has answered. 0.3.0 has the key's form too.
# CONTROL=1 leaves that origin stopped.
. "${LIB:?}/preamble.bash"
witnessed $A $B; origin A; origin B; pub good --tag latest; pub bad --tag latest; stop B
case $CONTROL${HOW:-key} in
0key) "$SB" keygen --out k2 >/dev/null 2>&1; origin B --key k2 ;;
0farm) rm -r sB; B=$D origin B --peers $D; pub other --to $D; stop B; origin B ;;
esac; sleep 2
sh -ec '"$0" tags latest || [ $? = 75 ]; "$0" tag good latest; "$0" vms --all --image bad' "$SB" && right "it is rolled back"
wrong "the rollback script stopped"
