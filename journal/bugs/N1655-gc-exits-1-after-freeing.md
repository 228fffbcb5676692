# N1655: `gc` says that nothing was deleted after an origin has freed its trash

## Who found it

A model tester of publishing.

## How it showed

One origin had a damaged record. `gc` exited 1, although the log had emptied the trash and the other origin had deleted it.

## Cause

The sweep came before any origin was asked, and only removed names turned a failure into exit 75.

## Fix

`gc` rehearses the sweep on every origin first, so such a refusal changes nothing. A failure after something was freed exits 75.

## Cost

Each `gc` walks the indexes once more.

## Test

`test/known/fixed/n1655-*.sh`.
