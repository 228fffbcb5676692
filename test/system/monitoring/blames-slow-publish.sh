#!/usr/bin/env bash
# A release whose image takes 15 s to arrive, and no time to boot, is slow because of its publish, and farm says so.
. "${LIB:?}/preamble.bash"
. "$LIB/storms.bash"
farm $A; origin A; node 1
head -c 4M /dev/urandom >half # no pipe holds that much, so the publish has begun when it has been taken
{ cat half; sleep 15; cat half; } | sb publish - --format raw --size 8MiB --name rc1 || broken publish
sb run rc1 -- qemu-io -f raw -c 'read 1M 1M' '{uri}' || broken "the job failed"
blames rc1 15 publish
right "farm blames the publish"
