#!/bin/bash
# N1143 for a read-only loop device of the file. Cause: every reading of the device comes from the file's cached pages.
LOOP=1 exec bash "$(dirname "$0")/n1143-write-under-way-is-published-torn.sh" "$@"
