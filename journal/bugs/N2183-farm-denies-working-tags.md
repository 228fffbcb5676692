# N2183: `farm` says that tags are refused while they work

## Who found it

A model tester, working on the operator's tools.

## How it showed

One origin ran on a store of another farm. The other and the witness confirmed and moved tags, and `farm` said "Changes and tags are
refused. Only names still boot."

## Cause

An origin with a problem that may or may not stop changes states no service. `View.Service` passed over it, and took the stranger's
answer as the best in the farm.

## Fix

If an origin that is up cannot say, and no other gives every service, `farm` gives no verdict. The origins' own problems still show.

## Test

`test/known/fixed/n2183-*.sh`, which failed without the fix.

## Cost

None.

## Tried and dropped

Saying that changes work was weighed. That is false for a command which also names the stranger.
