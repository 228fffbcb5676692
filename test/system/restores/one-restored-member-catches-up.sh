#!/usr/bin/env bash
# X103's fix must not stop a sound farm: one member that starts on a backup beside the others needs no `forget --lost-history`,
# whether the backup has their whole log or not, and whether they run or start with it.
. "${LIB:?}/preamble.bash"
back_up() { await 30 "$SB" backup --store sA --out backup --unconfirmed || broken backup; }
restore() { rm -rf "s$1"; mv backup "s$1"; origin "$1"; }
works() { await 30 "$SB" tag rc1 "$1" && await 30 "$SB" images --check || wrong "$1: $("$SB" tags 2>&1)"; }
farm $A; origin A; pub rc1 --tag latest
stop A; back_up; farm $A $B; restore B; origin A; works seeded
stop A B; back_up; restore A; origin B; works all-stopped
stop A; back_up; restore A; works beside-running
back_up; works later; stop A; restore A; works behind
right "the restored member catches up"
