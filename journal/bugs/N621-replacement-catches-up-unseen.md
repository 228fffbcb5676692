# N621: a replacement that catches up out of reach hides the loss

## Who found it

A model that tested the origins' fixes, at 9d9d585. 352526e has it too.

## How it showed

As in X4, only the lost origin knew a host. Its replacement started with a wrong `--listen`, copied everything from the survivor, and
was restarted at the right address. `gc` then freed the image of that host's kept disk.

## Cause

The survivor judged a loss only by how many names the answering run had started with. The first run never answered, and the second
started with all of them.

## Fix

Each store lists its origin's starts, with the names that each found. The survivor judges all those since the last that it saw.

## Test

`TestAHostThatOnlyALostOriginKnewKeepsItsImage/a_backup_that_catches_up_out_of_reach`.

## Cost

One small write at each start. Over 32 unobserved restarts cost one needless `forget`.

## Tried or weighed, and dropped

The first fix had the survivor save any unknown caller with too few names as a member's *suspect*. Added and retired origins call like
that too, and each rule that cleared them or put off the verdict hid a loss ([N803](N803-second-caller-hides-replacement.md),
[N812](N812-deferred-verdict-is-lost.md)) or cost a needless `forget`. The list had been rejected since a full disk cannot save a start.
So the survivor goes by the last start that was saved.
