# N467: a node's restart cleared `slow` at once

## Who found it

A model tester, working on the jobs part.

## How it showed

A node was paused for 4 s and then restarted. Seconds later `farm` showed it as up.

## Cause

The pause's length was only in the node's last report, so the watcher dropped the pause with that.

## Fix

The watcher keeps the length beside the time.

## Test

`TestAPauseStaysVisibleThroughTheNodesRestart`.

## Cost

None.
