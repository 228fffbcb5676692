# N2271: a setting for `detach` forces `forget`, and the advice to force it hides the loss

## Who found it

[A model tester](../testing/last-fixes-of-the-log.md), asking whether the operator is told before the loss in [N2200](N2200-force-gives-up-missed-changes.md).
Another had noted the shared variable as a lead.

## How it showed

With `SWARMBOOT_FORCE=1`, a plain `forget` had the last of three members go on alone. It exited 0, and a rollback was undone.
The error that a lookup gives in that state also advised `forget --force` or an empty store, and did not say that changes are then lost. Nor did the flag's help.

## Cause

`detach` and `forget` read `force` from the same variable, and from the top of the config file.

## Fix

`forget` takes it only from the command line or its own table, as `revoke` does. The advice and the help name the loss.

## Test

`fixed/n2271-*.sh`, which failed before.

## Cost

A script that forced `forget` through the variable must give the flag.
