# Testing the fixes of X172, X102, N2460, N2461, N2463 and N2464

The tester was a model that had not written these fixes. It read them, and ran the unchanged programs as separate processes.

## Finds

All three are fixed, and all are older than the fixes under test. No other tester has tried these new fixes.

| ID | Kind | What happened |
|---|---|---|
| [N2560](../bugs/N2560-restored-lease-holds-up-writes.md) | Hang | A restored folder brought back a released lease |
| [N2561](../bugs/N2561-late-server-gives-guest-an-older-folder.md) | Wrong answer | A late server gave a live guest an older folder |
| [N2562](../bugs/N2562-restored-folder-forgets-a-mapping.md) | Wrong answer | A restored folder lost a live lease |

## What held

- The ten scripts that these fixes added or changed gave the expected verdict in ten of ten runs, ten at a time on three cores.
- A guest that checked every read kept its file through the upgrade from 0.5.0, whole copies of the data folder and a kill of the node.
  It did so on a file of either release, and on the new one also through six kills of its server.

## Changed tests

| Test | Verdict |
|---|---|
| `n2251-*.sh` | It did not check the byte of the read that waits for the upgrade. It now does |
| `x172-stopped-*.sh` | As strict. Its last write needs the unmount, as the manual says |
| `x172-dead-*.sh`, `leases_test.go`, `file_test.go` | Only their set-up changed |

## Leads

- N2462 stays open. No fix was built.
- A process that closes a file and opens it again after the folder has gone back counts as a new guest. On a socket it would not.
- An error from `too-old`, other than that the node is down, counts as a no.
