# N1141: a late forget let gc free a running VM's image

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

The network held up the order to forget an idle host that was down. The host came back and started a VM, the order arrived, and `gc` freed
that VM's image. 352526e has it too.

## Cause

Only the command checked that the host was down and idle. A host that is checked in never hears that it is forgotten.

## Fix

The order has the version of the host's statement that the command went by. A host makes a later one at each check-in, and the origin then
refuses the order.

## Test

`TestACancelledForgetThatArrivesLateSparesAHostThatHasReturned`.

## Cost

Two optional fields. A command or an origin of the third release still has the bug.
