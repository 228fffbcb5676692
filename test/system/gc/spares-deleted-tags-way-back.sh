#!/bin/bash
# N2180, docs/publishing.md: gc spares an image that "is among the last three that a tag pointed at before, or that `tag --back` would
# reach". A tag is deleted by mistake, which `tag --back` undoes. The pipeline's gc came first, and removed that image for good.
# CONTROL=1 moves the tag instead of deleting it.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=31800
. "$(dirname "$0")/../lib/farm.bash"
farm $A; origin A; pub rc1 --tag stable; pub rc2; pub rc3
if [ "$CONTROL" = 1 ]; then exits 0 tag rc3 stable; else exits 0 untag stable; fi
await 20 "$SB" gc --keep-last 1 || broken gc
exits 0 tag --back stable
exits 0 export stable out.raw; cmp -s rc1.raw out.raw || wrong "the tag is not back at rc1"
right "the tag is back at its image"
