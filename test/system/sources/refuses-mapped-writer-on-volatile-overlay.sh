#!/bin/bash
# N453: N373 where a sync cleans no page: on an overlay that is volatile, as some container builders' are, and on one over tmpfs.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed. CONTROL=1 leaves the trigger out.
n373=$(dirname "$0")/../sources/refuses-mapped-writer-on-overlayfs.sh
OVERLAY=volatile, bash "$n373" "$@" && UPPER="-t tmpfs" bash "$n373" "$@"
