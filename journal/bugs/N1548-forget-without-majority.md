# N1548: `forget` succeeds and does nothing

## Who found it

A model tester, working on the log.

## How it showed

With only an emptied origin up, `forget` of a host exited 0, and the host stayed.

## Cause

The command believed an empty list from a catalogue that nothing had confirmed.

## Fix

If it has logged nothing, it meets a majority and asks again.

## Cost

`forget` of an unknown address needs a majority.

## Test

`fixed/n1548-forget-succeeds-without-majority.sh`.
