#!/usr/bin/env bash
# N453: N373 where a sync cleans no page: on an overlay that is volatile, as some container builders' are.
# CONTROL=1 leaves the trigger out.
OVERLAY=volatile,
. "${LIB:?}/../sources/refuses-mapped-writer-on-overlayfs.sh"
