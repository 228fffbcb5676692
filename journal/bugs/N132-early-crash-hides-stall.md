# N132: a node that died early in a boot left no stall

## Who found it

A model tester, working on the watch part.

## How it showed

The guest waited for 8 s, and its worst wait was milliseconds.

## Cause

Only an origin timed an outage, as the gap between two reports, and only for a VM that it had seen booting.

## Fix

The node measures its own absence. It sets the time of the file `heartbeat` twice a second, and at its start charges the time since
then to each disk whose client is still alive. A VM's `wait_node_ns` is the longest such absence or pause, over its whole life. The
origin only keeps the maximum over restarts, and calls it trouble above 2 s.

## Test

`TestANodeKnowsHowLongEachGuestWasWithoutIt`. `TestAVMIsOneAcrossItsNodesRestarts` and `TestTroubleOutlastsTheOrigin` wanted the
origin's sum of gaps, which is N135 and N136, and take the node's figures instead.

## Cost

Two unsynced changes of a file's time each second. A node of an earlier release reports no absence, nor does the first start after
an upgrade. An idle guest is charged too, since its node cannot know.
