#!/bin/bash
# N704 where the idle process has the whole disk mapped. Usage and exit codes are those of the other script.
MAPPED=1 exec bash "$(dirname "$0")/../sources/includes-partitions-unsynced-writes.sh" "$@"
