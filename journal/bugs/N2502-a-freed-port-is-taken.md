# N2502: a test's port on 127.0.0.1 is taken while it is closed

## Who found it

A model, reading the tests for ways to fail by chance.

## How it showed

Only when staged. With 1,000 ephemeral ports, and another process that kept taking some, `TestTheRosterIsLearnedLateAndRemembered` failed 9 times of 10
with "address already in use".

## Cause

It closed a port and listened on it later, while other packages' tests were given ports on the same address. `TestOneConfigFileServesEveryHost` and
the tests of a real registry did so too. The product was right.

## Fix

`loopback.Reserve` keeps the port bound, with no listener. The kernel then picks it for nobody else, and a server can still ask for it.

## Test

The staged run passes 10 times of 10. The other two places were not staged.

## Cost

None.

## Tried and dropped

`loopback.Own` does not do for the two tests that need the name `localhost`.
