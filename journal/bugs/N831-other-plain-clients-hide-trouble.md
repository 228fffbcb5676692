# N831: N723 remained for a client that got its disk in another way

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

`qemu-io` on `nbd:unix:PATH`, or with the URI on its standard input, failed reads during a quick restart. The job exited 1 with no trouble.

## Cause

N723's first fix looked only for the exact URI among a client's arguments.

## Fix

[N723](N723-reconnected-client-hides-trouble.md) now asks for evidence that a client waits.

## Test

`TestAClientHasWaitedForItsNodeOnlyIfItsArgumentsSaySo`.

## Cost

That of N723.
