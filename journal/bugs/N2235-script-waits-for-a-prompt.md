# N2235: N1728's script waits for a prompt that a sound guest need not print

## Who found it

CI.

## How it showed

The script exited 2 after 130 s, and printed nothing.

## Cause

Inferred from that time, which is one boot and the script's whole wait of 90 s. It waited for `login:`, but a guest that has run its test
powers off, and nothing makes its prompt come first.

That is not confirmed. In 49 runs on one shared core, the script passed and the guest prompted each time. The timer check is not the cause, since the
guest already boots with `no_timer_check`.

## Fix

The script waits for the prompt or the job's end, with the same limit. It still requires the test's output and exit code 0. It now prints
the guest's last lines whenever it fails, so a guest that really hangs would show.

## Test

`test/known/fixed/n1728-*.sh`.

## Cost

None.

## It happened again

On a machine with a load of about 110, the script exited 2 after 123 s with no output, in one of five runs of the `fixed` lane. So either the second
guest printed nothing for 90 s, not even its first line, or the set-up's `publish`, whose output was thrown away, failed. The inferred cause above
explains neither. **The cause is unknown, and may be in the product.**

It did not repeat in 1,883 boots up to the guest's first line, of which 358 were first boots. Of these, 788 ran 44 at a time on 28 cores, in a lane's own
mounts, and the slowest took 17 s. No script of the lane signals another's processes by name, and the kernel logged no hung task.

The script's limit stays. It now also prints the node's log and status, where each thread waits, and the output of that `publish`.
