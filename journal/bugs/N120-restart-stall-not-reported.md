# N120: a stall of 3 s over a restart was not reported

## Who found it

A model tester, working on the jobs part.

## How it showed

The node was away for 1.3 s, QEMU's second try came after 3 s, and `run` ended with no trouble.

## Cause

`run` looked once a second, and told only of three missed looks.

## Fix

`run` holds an idle connection, which shows when the node goes. It reports a guest's stall if the node was away for over 2 s, or
for over 1 s and the guest is not back after 2 s.

## Test

`TestAJobHearsOfARestartThatOutlastsItsGuestsFirstTry`.

## Cost

A descriptor in the node for each job. A guest that was idle throughout is reported too, since nothing tells it from one that is
backing off.
