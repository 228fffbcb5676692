#!/usr/bin/env bash
# N1577: Promise 6 (S1, I1): a name that was called bootable attaches, and after exit 0 the origins that publish reports hold the image.
# The only origin stores the pieces, but cannot write the image's record (here its images/ folder is read-only). publish only warns. It says
# `bootable` and "on 1 of 1 origins", moves `latest` and exits 0. `images` says 0/1, and every attach of `latest` fails from then on.
# Cause: upload/stages.go, Upload.shelve, turns the failure into a warning, even if it is every origin's. An origin offers an image
# without a record only while the publisher's lease lasts (origin/resolve.go, offers).
. "${LIB:?}/preamble.bash"
POLL=.05 MEMORY=256MiB

farm $A; origin A; node 1
head -c 1M /dev/urandom >rc1.raw; head -c 1M /dev/urandom >rc2.raw
pub rc1 --tag latest
[ "$CONTROL" = 1 ] || { mount --bind sA/images sA/images && mount -o remount,bind,ro sA/images; } || broken mount
"$SB" publish rc2.raw --format raw --name rc2 --tag latest >rc2.out 2>rc2.log; code=$?
attach=$("$SB" attach latest --vm v --data n1 2>&1) && right "publish exited $code, and latest attaches"
wrong "publish exited $code, and latest can no longer be attached:
$(cat rc2.log)
$("$SB" images)
$attach"
