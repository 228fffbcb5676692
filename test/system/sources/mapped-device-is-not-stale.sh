#!/usr/bin/env bash
# N704 where the idle process has the whole disk mapped.
MAPPED=1
. "${LIB:?}/../sources/includes-partitions-unsynced-writes.sh"
