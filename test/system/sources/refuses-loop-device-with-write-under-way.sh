#!/usr/bin/env bash
# N1440: N1143 for a read-only loop device of the file. Cause: every reading of the device comes from the file's cached pages.
LOOP=1
. "${LIB:?}/../sources/refuses-file-with-write-under-way.sh"
