# The lanes `farms` and `faults`, run for failures by chance

A model ran them for 90 minutes on 8 cores, with a lane's mounts and a PID namespace. Two to five runs shared those cores, and other work shared the machine.
"With stops" means that a random process of the run was stopped for 50 to 500 ms, 2 to 25 times a second. `test/faults` had its 20 hosts of CI, on half of CI's cores.

## The runs

| Tests | Runs, in order |
|---|---|
| `TestPromisesHoldUnderFaults`, each with a fresh seed | 13 passed, and then 1 failed |
| The rest of `test/history` | 3 passed. With stops, 1 passed and 1 failed |
| `test/e2e` | 1 passed. With stops, 1 passed and 1 failed. With 24 tests at once, 2 failed |
| The 39 new tests of `test/e2e` that boot no Linux and roll no upgrade | 6 passed |
| The three tests of Linux guests' faults and clones, with stops, after N3900's fix | 9 passed |
| `test/kubernetes` | 16 passed |
| `test/faults` | 1 failed and 1 passed. After N3901's fix, 3 passed, and its test alone 60 times |
| `internal/lab` and `rig` | 1 passed, and 4 under `-race` |
| The package's build and check | 1 passed |
| The whole lane `farms` at af18cd10, at first beside `test/faults` | 1 passed, in 18 minutes |

## The failures

| Test | Cause | What was done |
|---|---|---|
| Linux clones | [N3900](../bugs/N3900-qemu-7-spoils-a-guests-flags.md), a fault of QEMU 7.2. The spoilt flags were reproduced, and the panic was not | Guests avoid the instruction |
| The slow host's share | [N3901](../bugs/N3901-starved-hosts-never-measure-their-links.md), inferred from the logs and the code | The test runs by itself |
| The node's memory | [N3902](../bugs/N3902-starved-node-exceeds-a-small-budget.md), only on a starved node | It is open |
| A safe image's read took 2.5 s | The stops fell on a farm of few processes. Without them, the slowest took 15 to 63 ms | Nothing |
| A read of 2.04 s, with `-seed 132059338` | Inferred: the most crowded minutes of all, in which the run took twice its time. The other runs' slowest took 0.4 to 1.6 s | Nothing |
| Three guests did not boot in 90 s, and the runbook's set-up ran out of time | 30 busy loops and four other runs had the cores | Nothing |

No run gave a wrong answer or lost data. Of the counts that the random run requires, the smallest were 3 removed images sought in a replaced store,
which a fault sets up on purpose, and 11 refused publishes.

## Not found

[N2235](../bugs/N2235-script-waits-for-a-prompt.md) stays unexplained. Its guest ran under the same QEMU, but N3900 prints a panic, and that guest printed nothing.
