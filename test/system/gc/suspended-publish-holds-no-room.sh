#!/bin/bash
# X151: gc reported room as freed that stayed in use, since a suspended `publish --store` had the deleted packs open.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=28610
. "$(dirname "$0")/../lib/suspended.bash"
