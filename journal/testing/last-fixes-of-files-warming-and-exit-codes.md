# Testing the fixes of N2440, N2481 to N2484, N2486 and N2560 to N2562

The tester was a model that had not written these fixes. It read them, and ran the unchanged programs as separate processes.
For N2481, N2482 and N2484 it only read the change, and it repeated the unit tests of the first two.

## Finds

[N2580](../bugs/N2580-late-answer-gives-guest-an-older-folder.md) is a wrong answer that is older than these fixes. It is fixed, and no other
tester has tried that fix.

Since N2486, a raw disk with no partition table is also taken for a part if a sound image beside it has exactly its size. That is
by design, and N2400's known issue now says so.

## What held

- A guest with a mapping kept its file, and saw each write through the socket, over 63 rounds. They had stops and kills of the node, kills of the
  server, and whole copies of the folder. A third of them were on a disk that was attached under a node of 0.5.0.
- The repeated release added no descriptors to the node or the server in ten seconds.
- A full disk gave 75 from `publish --store` and `keygen`. A result that could not be printed gave 1 from `images` and `export`.
- A small raw disk was published beside each of 18 sound qcow2 files, of different cluster sizes, counts, and allocation.
- N2440's script passed eight times of eight, six of them at once on three cores.

## Changed tests

| Test | Verdict |
|---|---|
| N2501, N2502 | Only their set-up changed |
| N2503 | As strict. The guest's reads are now sure to miss the cache |
| N2504 | As strict. The test of a stalled copy also passed with an early lull forced on it |
| N2505 | As strict. The added wait also checks that a publish's leases end |
| `n2251-*.sh` | Stricter |

No way was found for these, or for the fixes' new tests, to fail by chance.

## Leads

- A process that has closed its disk is no guest. If the folder then goes back and it opens the disk again, it reads the older bytes, on a socket
  as on a file. Only if `/dev/shm` is lost too does a socket refuse it, while a file does not.
- A new server whose user has lost access to the control socket still takes that error for a no. This was not tried.
