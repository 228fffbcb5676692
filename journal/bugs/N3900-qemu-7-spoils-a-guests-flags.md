# N3900: QEMU 7.2's emulation spoils a guest's flags, and its kernel panics

## Who found it

A model, while it ran `test/e2e` on crowded cores and stopped its processes at random for up to 500 ms.

## How it showed

`TestLinuxClonesResumeWithTheirOwnRandomNumbersClockAndDisk/installed` failed. A clone that had just resumed printed `PANIC: double fault`.
That looked like wrong memory, which would have been the product's fault.

## Cause

It is QEMU's. The guest was in the kernel's allocator, just after `add %rdi,%rax`, two `xor`s and `cmpxchg16b`. `RDI` ended in `826a0780`, and the flags were `826a07c2`.
So the flags were that register's, with the zero flag and the one that is always set.

A program that runs `popf`, a jump and those four instructions gets such flags every time, with no snapshot and no disk:

| Where it ran | Its flags, with `RDI` at `826a0780` |
|---|---|
| QEMU 7.2.22, under Linux 6.1 or 6.12 | `826a0782` |
| QEMU 10, under Linux 6.12 | `206` |

The next arithmetic replaces those flags. But an interrupt that comes first saves them, and the return from it sets the bit for virtual 8086 mode.
That last step is inferred from the panic. Guests that allocated under many timers for 8 minutes in all did not crash, so it is rare.
A guest that has just resumed waits for its pages all the time, so it probably meets far more interrupts for each instruction.

KVM does not emulate the instruction.

## Fix

Every Linux guest that CI runs under QEMU 7.2 boots with `clearcpuid=cx16`. Its kernel then does not use the instruction. Both kernels were seen to drop the feature.

## Test

None of its own.

## Cost

None that was measured.
