#!/usr/bin/env bash
# X151: gc reported room as freed that stayed in use, since a suspended `publish --store` had the deleted packs open.
. "${LIB:?}/preamble.bash"
. "$LIB/suspended.bash"
