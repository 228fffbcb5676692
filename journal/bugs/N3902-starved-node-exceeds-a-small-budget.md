# N3902: a starved node exceeds a small budget

This is open.

## Who found it

A model, while it ran 24 tests of `test/e2e` at once, beside two other runs on the same 8 cores.

## How it showed

`TestANodeKeepsToItsMemoryUnderManyBusyDisks` saw peaks of 136 MiB on a budget of 128, and 201 on 192. Each half took 48 s, where it usually takes 7.

## Cause

Only a part is known. The program's own pages in memory have grown from 28 MiB in 0.6.0 to 35, and the allocator still sets 24 aside for them.
That took 6 MiB of the slack. Why a starved node takes up to 30 MiB more than a sound one was not found.

| Peaks in MiB, on cores that other tests keep busy | Budget of 128 | 192 |
|---|---|---|
| 0.6.0, about 25 runs | 109 to 112 | 155 to 166 |
| 0.7.0, 25 runs | 115 to 121 | 161 to 173 |

## What was tried

| Beside 30 busy loops on 4 cores | Budget of 128 | 192 |
|---|---|---|
| Unchanged | 120, 117, 118, 119 | 186, 192, 166 |
| 36 MiB set aside for the program | 120, 119, 119, 118 | 194, 191, 167 |
| That, and the heap's half is taken of what the program leaves | 117, 117, 118 | 177, 164, 187 |

The first change cannot help where decoded pieces are already at their least. It does help at 256 MiB, where `TestDeepQueuesOnLittleMemory` went from 237 to 243 down to 227 to 235.
It also changes two figures in `TestOnlyAnIdleHostMakesMemoryReadyAndWithinItsBudget`.

Neither was kept, since neither was shown to cure the fault, and both change every node that the scripts start. The first is right in itself, and is the next step.

## Test

That test of `test/e2e`, beside enough busy loops. It shows in only some runs even then. The test is unchanged.
`test/system/memory/starved-node-stays-in-limit.sh` makes the same load beside 30 busy loops.
