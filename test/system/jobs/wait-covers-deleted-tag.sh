#!/usr/bin/env bash
# N1620: L16: with --wait, a job waits for an image that is not there yet, and exits 75 when the time runs out.
# A pipeline deletes a tag, starts jobs that wait for it with --stale-ok, and then publishes. A job that starts within about a second of
# the untag does not wait, and exits 1 with "not found", on a healthy farm.
# Cause: node/disk_images.go, diskImages.Await, skips the wait if resolver.recalls the tag, and the lookup then hears that it is gone.
. "${LIB:?}/preamble.bash"
POLL=.05 MEMORY=256MiB

farm $A $B; origin A; origin B; node 1
head -c 1M /dev/urandom >rc1.raw
pub rc1
stale=(--stale-ok); [ "$CONTROL" = 1 ] && stale=()
for try in $(seq 25); do
  "$SB" tag rc1 candidate >tag.log 2>&1 || broken tag
  sleep 0.$((try % 10))
  "$SB" untag candidate >tag.log 2>&1 || broken untag
  "$SB" run candidate "${stale[@]}" --wait 1s --data n1 -- true >job.log 2>&1
  [ $? = 1 ] && wrong "in try $try the job did not wait, and exited 1: $(cat job.log)"
done
right "every job waited"
