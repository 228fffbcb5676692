# N1106: reads are late just after a short cut of one origin while the other crawls

## Who found it

A model tester, attacking [N1103](N1103-crawling-origin-keeps-dead-link.md)'s fix. It is what that leaves.

## How it showed

On a farm of one host, one origin was down to 2 Mb/s, and the other was cut off for 3.5 s. Reads that began 0.2 s after its return took up to 3 s.

## Cause

Probably that the slow origin's answers explain a silence of that length, so the link is kept while TCP backs off.

## What was tried

A shorter bound hung up on a sound origin when the host's own link was full: see N1103. A lone host cannot tell the two apart so soon.

## Test

The script `n1106-*.sh` in `test/known` shows it.

## The last fix

The rule that let slow answers excuse a silent link is deleted: see [reservation](../reservation.md). A link that is silent for a second while TCP retransmits is dialled afresh.
The worst read of the script, now in `test/known/fixed`, took 0.03 to 0.58 s in six runs. `TestReadsOnACrawlingLinkOutlastTheirPatience`, which the rule was for, passes without it.
