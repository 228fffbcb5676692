# Where the node is divided

`Node` had grown to hold everything on a host. The code that deletes a guest's writes could reach the swarm and the placer, and the
code for drains and check-ins took the lock of the table of disks. No test could attach a disk without an origin and a whole node.

## The boundary

| Package | Job | What it gets from the node |
|---|---|---|
| `node/disks` | The table of disks, its claims, records, sockets, expiry, and the evidence that one run leaves the next | Settings, five callbacks, the five methods of `Images`, and the three below |
| `node/boot` | The image under an overlay: prefetch's steering, boot times, profiles and meters | A source of pieces, the decoded set and the origins' client |
| `node/datadir` | The data folder's lock, reserves and free space | A path and a file system |
| `node/tasks` | Ending commands before what they use is closed | Nothing |

The last three came first (709007db, 6c95258f), because disks and the rest of the node both use them. Only then could the disks move
(7e8aaee5) without a pointer back. Go forbids import cycles, so the compiler keeps the boundary.

| | Before, at 61b59f51 | After, at 7e8aaee5 |
|---|---|---|
| Fields of `Node` | 55 | 34 |
| Methods of `Node` | 131 | 56 |
| Package `node`, without tests | 44 files, 5,432 lines | 21 files, 2,362 lines |

`disks.Table` has 20 fields and 70 methods, of which 22 are exported. So the code was divided, and did not shrink.

## What was rejected

None of these was built.

- **Giving the table an interface that `Node` implements.** It would have had some 25 methods, most of them getters for files, reserves
  and caches. That is the old pointer under another name.
- **Embedding the table in `Node`.** No caller would have changed, but `Node` would have kept all the methods.
- **Putting it in `node/life`.** That package decides and does no I/O, which is what makes its rules easy to check.
- **Leaving boots with the disks.** A failure there costs a figure, and a failure in the table costs data. It would also have made the
  table depend on prefetch.
- **One `Open` and one `Close`.** The table has seven calls for a run, because the node's own steps come between them. Sockets open
  before the cache, so that reconnecting guests wait in the backlog. The control socket comes before the run's record, since it has more
  need of a full host's last inode.

## How it was checked

The same script ran against the builds before and after, under `strace`: attach, write, keep, stop, resume, kill, `--fresh`, jobs that
fail and pass, discard and expiry. Leaving out the cache, the probe, the heartbeat and the hints about the farm, both made the same 446
calls of `flock`, `fsync`, `fdatasync`, `rename`, `unlink`, `mkdir`, `bind` and `utimensat`. The order differed in five places, all between
steps that run side by side: twice between a new disk's record and its overlay, and three times for a background sync of the data folder.

Two steps of the start did change places. The default size of the cache is now measured after the reserves are opened, and the folder
for passed jobs' notes is made before the first check-in begins.

All 262 tests of `node` and its packages remain. Three that reached into the table now run on a table with no node, and each still fails
when its rule is taken out. Those that need data, an origin or a restart stayed in `node`, since moving them meant a second copy of the test
farm. The price is `Table.Layers`, which only they call.

## What is left

14 of `Node`'s 34 fields are the host's part in the farm: the roster, placement, warming and orders. They are the next package, and would
also end the `isHost` checks for a standalone node.
