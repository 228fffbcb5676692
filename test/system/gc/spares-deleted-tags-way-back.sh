#!/usr/bin/env bash
# N2180, docs/publishing.md: gc spares an image that "is among the last three that a tag pointed at before, or that `tag --back` would
# reach". A tag is deleted by mistake, which `tag --back` undoes. The pipeline's gc came first, and removed that image for good.
# CONTROL=1 moves the tag instead of deleting it.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1 --tag stable; pub rc2; pub rc3
if [ "$CONTROL" = 1 ]; then exits 0 tag rc3 stable; else exits 0 untag stable; fi
await 20 "$SB" gc --keep-last 1 || broken gc
exits 0 tag --back stable
exits 0 export stable out.raw; cmp -s rc1.raw out.raw || wrong "the tag is not back at rc1"
right "the tag is back at its image"
