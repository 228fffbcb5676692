# What the fixes cost together, and what nobody has checked

## Storms

The outside referee's storms, with `--settle 10s`, on a 32-core VM that ran nothing else. The builds took turns, and every timed run
is listed, as the slowest boot in seconds. No run had a wrong byte, or a failed or late read.

| Storm | Build | 352526e | That build |
|---|---|---|---|
| `same` | 2217f6d | 13.02, 9.40, 9.37 | 11.21, 9.31, 9.12 |
| `warm` | 2217f6d | 7.00, 6.32, 6.80 | 6.62, 6.54, 6.45 |
| `same` | 3e63f9d | 9.99, 9.71, 9.54 | 10.01, 9.95, 9.11 |
| `private` | f751f11 | 13.37, 12.38, 12.74 | 12.95, 12.84, 12.81 |
| `warm` | f751f11 | 6.84, 6.76, 6.75 | 6.62, 6.33, 6.61 |
| Its publish | f751f11 | 3.76, 3.76, 3.66 | 3.91, 3.94, 4.17 |
| `same` | ed199b5 | 14.92, 10.19, 10.17 | 12.46, 10.55, 9.91 |
| `same` | 8f0f8e5 | 14.17, 9.74, 9.43 | 9.51, 9.23, 9.04 |
| `private` | 8f0f8e5 | 13.86, 12.75, 12.23 | 13.29, 12.77, 12.37 |
| `warm` | 8f0f8e5 | 7.08, 6.66, 6.46 | 6.90, 6.43, 6.43 |
| Its publish | 8f0f8e5 | 4.19, 3.70, 3.94 | 4.13, 3.96, 3.89 |
| `same` | 3c985b9 | 13.58, 9.31, 9.61 | 11.07, 9.98, 10.32 |

The first run on a fresh VM is always 352526e's, and is the slowest. In `same`, the origins used 3.0, 3.0 and 2.7 CPU-s at 3e63f9d, against
2.5, 2.5 and 2.4. None of these storms fills the origins' links for long, so none showed [N763](../bugs/N763-large-farm-ignores-relays.md).

## Publishing

`bench/publish.sh 8GB` on 8 cores of such a VM, at 5c401ef, in seconds. [The manual](../../docs/performance.md#publishing) has the runs to two origins.

| Into one store | 352526e | 5c401ef |
|---|---|---|
| A first release, in memory | 10.5, 9.3, 9.1 | 12.2, 12.5, 12.7 |
| The next, in memory | 1.5, 1.4, 1.3 | 4.5, 4.1, 4.6 |
| A first release, on disk | 10.2, 9.1, 8.7 | 11.0, 10.0, 11.0 |
| The next, on disk | 1.3, 1.2, 1.2 | 2.3, 2.1, 2.6 |

The direct reads of a block device (N664, N667 and N704) are not timed.

## Fixes that no second tester has attacked

- Origins and publishing: N700 to N704. N622, N623, N626, N628 and N665 were only read.
- Hosts: N720 to N725, and N680. N641, N643, N644 and N647 were only read, as were N462, N463, N465, N467, N468, N471 to N474, N476 and N477.
- Disks: N669 and N740. N420, N541, N660 to N662 and N668 were only read.
- The swarm: N760 to N763. Their finder ran their scripts again, and no more.

## Gaps in the tests

- Nothing checks the 2 s of N541's case, or N763's count of copies with 100 hosts, on real processes. Each has a test of its mechanism.
- The history check's rule for descriptors misses packs that pile up only under load.
- No test checks the message of a `gc` that waits for a publish.
- No scenario fails if `declinesRelaying` drops its guard for a trusted origin.
- N680 was not staged under systemd, and N330's program for arm64 has never run.

## Checks

The whole suite passed on two cores at aae0b0c. The history check passed with `-harsh -seed 31` at 921163a, on eight cores: 45 faults and 1,717 VMs in 11.5
minutes, with flat memory, and a slowest promised read of 908 ms. No run with `-soak` has been made since a short one failed on memory. [The last check](last-check.md) has the independent record of clients' requests.

## Other leads

Each tester's report ends with its own. These are the likeliest to lose data or give a wrong answer:

- A contact holds only one suspect, and a retired origin that keeps calling may fake a loss.
- `--ttl` may delete a disk during a commit's comparison.
- N427's mark of a torn tail is not kept over a restart that finds the tail already cut.
- A direct write that is already under way when `publish` starts on a device.
