# N100: TERM to `run`'s children hid a later TERM to `run`

## Who found it

A model tester, working on the jobs part.

## How it showed

After `pkill -P $pid; kill $pid`, the command had no signal and ran on. TERM to the children alone turned a later exit code of 0
into 143.

## Cause

A `cat` with blocked signals was the witness of what the group had got. It was `run`'s child, and a pending signal has no age, so
any TERM that it had ever got proved that the command had one too.

## Fix

The `cat` no longer decides [alone](N330-term-by-program-never-reaches-job.md). The keeper stays in the group and is its own witness, and a guard in its own session stands between it and
`run`, so the keeper is not `run`'s child. It holds a signal back only if it has had the same one itself, after the command
started and within the last second. Every doubt ends in a second copy.

What is left is a sender who picks out the keeper, the `cat` and `run` within a second, and leaves out the command. The keeper now looks at the
command's handlers once a second, and passes on a signal that it has never caught, blocked or ignored, since a first copy would have ended it.
`test/known/fixed/n100-*.sh` fails without that.

Two kinds of command that catch the signal get it too. `test/known/fixed/n100-cancel-skips-*.sh` fails without either rule.

- A process must wake to handle a signal. If the command has one thread, has no signal pending, and has been in the same sleep for over a second,
  it cannot have had this one. That covers a script in `wait`.
- QEMU only notes that it is to stop, so it always gets the cancel. In 40 runs under a stream of TERM, it exited with 0 and one message each time.

For any other command that catches the signal, it stays open. The kernel gives a process the same `siginfo` for a signal to its group as for its own, and keeps no trace
of one that was handled. So passing it on would give every such command two copies of a Ctrl-C. `test/known/n100-*.sh` shows it.

## Test

`TestASignalToTheRunnersChildrenNeitherHidesNorMakesACancel` and `TestASignalThatOnlyTheKeeperGotIsForgotten`.

## Cost

A job starts this program once more. A signal to the group in the instant after the command's start may reach
it twice.

## Tried or weighed, and dropped

Expiring the witness's signals does not help when the two `kill` calls follow each other. With no witness, the command needs a
group of its own, which [breaks terminals](../job-processes.md#each-signal-once).

A second copy after a delay would cut short a slow clean-up, such as Python's `finally` after Ctrl-C. A witness outside `run`'s tree would
only escape senders who walk that tree, and would leave a zombie for each job under an init that reaps none.
