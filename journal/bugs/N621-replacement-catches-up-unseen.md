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

A request now carries that count too. When an unknown run calls with fewer names than a member had, the survivor saves it as that
member's suspect before it replies. The suspicion ends when that run answers at some address, or the member's old run answers. If a
third run answers for the member, that is a loss.

## Test

`TestAHostThatOnlyALostOriginKnewKeepsItsImage/a_backup_that_catches_up_out_of_reach`.

## Cost

One small write when such a run first calls. An added origin that is never reached, while a member also restarts, can cost one needless
`forget`.

## Tried or weighed, and dropped

Making the row as soon as such a run calls would cost a `forget` whenever an added origin called before the survivor had reached the
others. A history of runs on each disk is exact, but a full disk that cannot save it would look lost.

The first version judged a suspect as soon as its member answered with a new run. `TestOriginsThatOnlyRestartOrAreAddedHoldNothingBack`
then failed now and then, when an added origin called before it had been called. So the verdict waits until every member has answered,
and `TestAnAddedOriginThatCallsFirstIsNotTakenForAnothersEmptyDisk` fixes that order.

That test failed once more, in CI. The added origin also called a member whose `--peers` did not have it yet, so it was never matched
there. The verdict now waits for a command, and a suspect that calls again after the member's new run has answered is cleared.
`TestAnOriginThatIsNotYetAmongThePeersIsNotTakenForAnothersEmptyDisk` shows it. This last change came after the independent check.
