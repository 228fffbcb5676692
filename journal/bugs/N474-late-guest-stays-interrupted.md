# N474: a guest that read a minute after its node's restart stayed `interrupted`

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

It was in trouble for the rest of its life. One that only started then stayed `attached`.

## Cause

The node gives up a restored boot after a minute with no read, and the origin judged a guest's return by its boot time.

## Fix

The origin judges by reads, and keeps the boot time that it had. The node goes on waiting for the guest of a disk that nobody has
opened, if that was attached or resumed within ten minutes before the restart.

## Test

`TestAGuestThatReadsAgainIsNotInterrupted` and `TestAGuestThatStartsLongAfterARestartBoots`.

## Cost

None.
