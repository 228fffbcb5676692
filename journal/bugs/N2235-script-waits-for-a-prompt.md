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
