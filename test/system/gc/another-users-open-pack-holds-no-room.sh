#!/bin/bash
# X151: a deleted pack keeps its room while a suspended `publish --store` has it open, if the origin may not write to it.
# CONTROL=1 leaves the pack to the origin's user.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
# Open bug.
PORT=28620
[ "${CONTROL:-0}" = 1 ] || PACK_OWNER=1300
. "$(dirname "$0")/../lib/suspended.bash"
