# N1105: two VLANs of one card need the older sizing rule

## Who found it

A model tester, attacking [N1102](N1102-backup-on-another-vlan-crowds-out-origin.md)'s fix, which makes it worse. 352526e is late there too, at 2.38 s.

## How it showed

Each origin reached its two racks by two macvlans of one card, at 4.3 MB/s a guest. Reads took up to 2.87 s in three runs of three.
Before that fix one run of three was late, at 2.18 s.

## Cause

Each interface has its own uplink, which takes the other's pieces for a rival's and leaves the card to TCP, as in [X28](X28-origins-links-need-slack.md).

## What was weighed

No fix was built. One uplink for the card below would cure it. But a limit on one VLAN would then stop the other, which is
[N860](N860-slow-card-holds-origin-back.md), with reads of 7 s. N1102's fix stays, since that bug broke a case that 352526e kept.

## Test

The script `n1105-*.sh` in `test/known` shows it.

## The last fix

The VLANs of one card share an uplink. That is safe now that [a slow queue holds nobody for long](N1100-slow-queue-holds-origin-back.md).
The worst read of the script, now in `test/known/timed`, took 1.45 to 1.60 s in seven runs.

The script [no longer tells the fix from the bug](../unsteady-tests.md#thin-margins), and fails on crowded cores, so it runs only before a release.
In CI, `TestTheVLANsOfOneCardAreServedInTurn` fails without the fix.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. Crowded cores are outside promise 4, but taking the script out of CI was wrong:
its stand-in holds no real process to 2 s. It is back, unchanged, in [a lane of its own](../ci-lanes.md#lanes-for-the-scripts-that-measure-time). The stand-in stays, since it needs no quiet cores.
