# N1629: a boot of negative length makes the origin panic

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

A host's clock went back after an attach, and its node restarted. The origin then panicked in `farm`, `vms --all`, the page and the metrics.

## Cause

The node subtracted a saved time of day. The dashboard counted a boot if its length was not 0 in one place, and if it was over 0 in another, and then took the first of an empty list.

## Fix

A node that finds an attach dated after its own start counts from that start, on the monotonic clock. The origin takes a negative length as none where a report enters, since hosts of 0.5.0 still send them.
A test puts extreme values in every figure of a VM's report, and found no other that breaks the view.

## Cost

None.

## Test

`TestNoFigureInAReportBreaksTheView` and `test/known/fixed/n1629-*.sh`.
