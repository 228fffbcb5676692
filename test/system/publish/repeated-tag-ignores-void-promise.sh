#!/usr/bin/env bash
# N1784, promise 7: a repeated command is safe. A --warm publish gives up, and a repeat of the present release voids its promise.
# A repeat of `tag --if` still exits 1, and says that the dead publish "is now to move" the tag, which it never will.
# Cause: State.repeatTagging counts promises that no longer stand. CONTROL=1 leaves out the --warm publish.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc0 --tag latest; pub rc1; exits 0 tag rc1 latest --if rc0; head -c 4M /dev/urandom >rc2.raw
[ "$CONTROL" = 1 ] || exits 75 publish rc2.raw --force-raw --name rc2 --tag latest --warm
pub rc1 --tag latest
exits 0 tag rc1 latest --if rc0
right "the repeat succeeds"
