# N129: a host that was forgotten by its ID stayed missing

## Who found it

A model tester, working on the operator part.

## How it showed

`forget ID` succeeded, and `farm` and the alert went on counting the host for a day.

## Cause

What was typed went to lists that know hosts by address.

## Fix

The loop of [N128](N128-missing-host-alert-resolves.md) drops the address of any host that the catalogue has forgotten, unless
another has it. A look-up within the command would not do: the second origin has lost the address by the time that it is called.

## Test

`TestEveryOriginMissesAHostUntilItIsForgottenByItsID`.

## Cost

The host goes up to a second after the command returns.
