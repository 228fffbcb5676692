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

## A third search

**The cause is still not proved.** One way for the guest to be silent for that long was found and closed, but it is too rare to be the likely one.

The script's first part takes 33 s on a quiet core, which is just what 123 s leaves. So the second guest was probably the silent one, and not the
`publish`. It also means that the first guest was not short of processors.

Earlier boots were crowded only mildly, so their emulators never waited for more than a few milliseconds. These were stopped for longer.

| Trial | Result |
|---|---|
| The whole script on one core | 16 of 16 passed |
| The example's job on a fresh commit, with QEMU stopped at random for 10 to 1,500 ms | None of 17 was silent. One printed an RCU stall at 279 s of its own time, after 36 real seconds |
| The kernel alone, with such stops | In 4 of 175 boots it took a TSC of 2,594 MHz for a far slower one, at worst 42 MHz. Such guests still booted |
| One stop for a multiple of 54.9 ms, which is the PIT's period, while the kernel makes its quick measurement | In 3 of 31 boots it took the TSC for 10 to 52 times faster than it is |
| The kernel told that the TSC is 1,000 times faster | It printed nothing for 113 s, and then booted |
| The example's job on a fresh commit, beside 33 of the scripts that its lane runs at about that time | None of 93 was silent |

A guest whose clock is too slow waits silently for 100 ms of its own time, to measure its APIC timer. For that to take 90 s, a stop of at least 0.2 s must
begin within a millisecond or so, and end within a 256th of the PIT's period. That is perhaps once in a million boots, and the script failed twice in some dozens.

The guest's kernel is now told a speed, and keeps time by the HPET. Its loader and its kernel also print from their first moment, so the next silence will show whether
QEMU, the loader or the kernel had stopped. The script's limit of 90 s stays. The other guests of the tests still measure their own clocks.

Reading found no lost wake-up in the node's pool of workers, and no script of the lane that stops another's process.

## A likely cause

A guest with two processors later showed [one whose timer had stopped early in its boot](N3801-an-emulated-processor-stops-ticking.md). With one processor, that would be silent. The example's guest now keeps its timer periodic. This is still not proved.
