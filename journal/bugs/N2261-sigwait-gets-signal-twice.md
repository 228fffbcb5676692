# N2261: a command in `sigwait` gets a signal twice

## Who found it

A model tester, who tried to break [the later fixes of jobs](../testing/later-fixes-of-jobs.md).

## How it showed

One signal to the job's process group reached a command twice, if that took its signals with `sigwait`. No release had the bug.

## Cause

The fix of [N100](N100-signal-to-children-swallows-cancel.md) sends again a signal that the command neither catches, blocks nor ignores.
But the kernel unblocks the signals of `sigwait` for as long as the call lasts.

## Fix

The keeper also reads which system call the command is in. A command that is in that one, or whose call is hidden, may have handled any signal.

## Test

`TestACommandInSigwaitMayHaveHandledASignal`, which fails without the fix.

## Cost

Where the keeper may not read `/proc/PID/syscall`, as for another user's process, N100 stays open for a command without a handler too.
