#!/usr/bin/env bash
# X151: a deleted pack keeps its room while a suspended `publish --store` has it open, if the origin may not write to it.
# CONTROL=1 leaves the pack to the origin's user.
# Open bug.
. "${LIB:?}/preamble.bash"
[ "$CONTROL" = 1 ] || PACK_OWNER=1300
. "$LIB/suspended.bash"
