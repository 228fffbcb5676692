#!/usr/bin/env bash
# N453: as N373, where a sync cleans no page, on an overlay over tmpfs.
# CONTROL=1 leaves the trigger out.
UPPER=tmpfs
. "${LIB:?}/../sources/refuses-mapped-writer-on-overlayfs.sh"
