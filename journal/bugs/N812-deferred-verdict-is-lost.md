# N812: the verdict on a replaced origin was lost with the other's disk

## Who found it

A model tester, working on origins. It came with e6407e2.

## How it showed

After N621's faults the surviving origin lost its disk too, before any command. `gc` freed a kept disk's image.

## Cause

The verdict on a suspect waited for a command, and only the survivor had the suspect.

## Fix

[N803's](N803-second-caller-hides-replacement.md). The loss is judged at the first reply, and the next exchange passes its row on.

## Test

`test/known/fixed/n812-*.sh`.

## Cost

None beyond N803's.
