# A seat has a holder

## The problem

A seat in the log belonged to whichever process answered at its address. One of two voters confirms reads alone, so an origin that was cut off and
replaced went on confirming old tags while its replacement moved them ([N1544](bugs/N1544-two-processes-in-one-seat.md)). Three members are two voters
once one has been silent for 5 s, so the recommended farm had it too (N2606).

## The options

| Option | Why not |
|---|---|
| A lease on the right to read alone | A pair would lose its tags, and now its names too, soon after either origin died |
| No reading alone in a farm that has a third member | It mends only N2606, and makes a farm with a dead witness worse than one with none |
| Know the machine as hosts do, by its boot or its network cards | A container has new cards after every reboot. Two namespaces of one kernel count as one machine, which is N1544's own script |
| Know the store by its inode and time of birth, and write nothing | Machines that are made from one image have the same |
| Only the store's ID, as in etcd | Every emptied or moved disk of a pair would need the operator, though its old process is plainly gone |
| `forget --force` as the operator's word | It begins an era, also gives up every silent member, and refuses while the new machine runs |
| **The store's ID or the listening socket, and `replace`** | Chosen |

All but the last were dropped by argument, and were not built.

## The design

The question is not which machine this is, but whether the old process can still be running. Two things can be had by only one process at a time: the store,
which is locked, and an address that is listened on in one network namespace of one boot. The log records both for each seat. A process that has either takes the
seat, and the leader records its new pair. So a reboot keeps the vote, and so does a new disk under a running machine.

Any other process never takes that seat. With three voters the leader unseats the silent holder after its usual 5 s, and the newcomer gets a new seat, which is plain Raft.
With two, `swarmboot replace ADDRESS` tells the newcomer that the old holder is off. It then wakes in the seat as before, with no new era and no lost history.

Three details were needed for safety:

- A voter reads alone only while the log names exactly its own pair, in uncommitted entries too. Otherwise a disk that was moved to a new machine and an empty disk
  in the old one could each have half of the proof.
- Two waking voters with equal logs count those as committed. A newcomer that may not take the seat is no such voter.
- A voter refuses a caller whose seat has gone to another holder. Before, a restart made it forget which run it had let in.

The operator's word is spent once the log names the newcomer. At first it lasted for the whole run, which would have covered a later seat of the same old holder.

Members of 0.6.0 would drop the holders from entries, so none is recorded until the catalogue has format 3, which it gets once every member knows it.

## What it deleted

The runbook's promise that a replacement is safe only if the operator remembered to stop the old machine, and a row of the README. **No code.** The plan was to delete the
voters' table of admitted runs. It stays, because an exact clone of a disk has its original's ID, and because a seat changes hands a moment before the log says so.

## What it costs

- One command for each new machine in a pair, or while the third member is away, unless the old one [has resigned](#a-holder-that-stops-resigns). A new disk needs it too if the machine has restarted, or if the origin runs in a new container.
- In a farm of three, a new machine gets its vote 5 s after the old one fell silent at the earliest.
- One entry after each reboot. Until it is committed that member does not confirm alone, so a pair that reboots and cannot save gives no tags.
- The first scripts of N1544 and N2606 had the tag move with no operator, so they no longer get past their set-up. Their successors in `test/system/log` have the same verdict.
- 0.6.0 cannot rejoin once every member has been upgraded.

The timings are of this design and of [copied logs](copied-logs.md) together, which share a commit (f3f031bf) and a format, and add about 600 lines. A pair ran on copies of one
published store, on four cores of a machine that was very busy. The two programs alternated.

| Milliseconds | 7247799c | With both |
|---|---|---|
| From the first start until a tag is set | 77, 57, 69 | 82, 70, 92 |
| 100 `tag` commands in a row | 3,311, 3,326, 3,164 | 3,336, 3,365, 3,579 |
| From a restart of both until a tag is set | 61, 52, 63 | 53, 63, 83 |

A founding has one more entry and a stamp to sync, and was 5 to 23 ms slower. The other rows are within the noise of that machine, except perhaps in the third run.

A pair with a witness was upgraded from 7247799c one member at a time, under a guest, and one origin was taken back and forth. The files kept version 2 until the last member
had changed. Then one entry recorded all three holders.

## A holder that stops resigns

At first a pair's store that was stopped and copied to another machine needed `replace` too (N2801). For a store that is copied while it runs, or after a kill, that is
needed: the other voter cannot tell the old process's death from a cut. But a process that stops in order can say so. It gives up reading alone, and the leader records its
seat as having no holder, which is the state of every seat after a founding. Any process may then sit there, and none reads alone until the log names it.

| Option | Why not |
|---|---|
| The store records its clean stop, and a copy shows that | The original may have started again since, and cannot take the copy's proof back |
| The other voter remembers the stop in memory | It forgets on a restart whether the original has returned |
| **An entry opens the seat** | Chosen. The other two were dropped by argument |

The cost is that a member of a pair confirms alone after a clean restart only once one entry is committed, as after a reboot. So that no failing disk leaves the opening entry uncommitted,
the member first commits an empty command, and keeps its seat if that fails. A stop takes up to 2 s longer while the other voter hangs. That was not timed otherwise.

The simulator's upheaval "a move that the old machine returns from" cuts the resigning short, restarts the original, cuts it off and starts the copy. It passed 100 seeds.
With a bug planted that lets a member read alone in an open seat, 36 of those gave an old answer. `log/moved-store-needs-no-operator` has real processes.

## The simulator

Machines now have folders and sockets. A power cut changes every socket, an empty disk may be on a new machine, and an operator runs `replace` when a member asks for it.
The new upheaval replaces a member behind a cut, with two to five members, of which all but two may have lost their votes. With the holders switched off it gives old answers
in farms of two and of three (`TestAReplacementBehindACutNeedsHolders`).

One storm got stuck. A leader had committed its own removal and left, so the others still counted four voters, one of which was a newcomer. They named the command, while the newcomer,
which knew of the commit, waited for a seat. The simulated operator had read only the newcomer's status, and now reads every member's, as `farm` does.

Every upheaval and both kinds of storm then passed 120 seeds each. The storms had 906 power cuts, 219 empty disks and 112 uses of `replace`. The simulated operator gives the word only for a machine that has had an empty
disk, so no reboot needed it.

## The history check

`TestMovedStoresAndVotes` has the scene for a pair, and for three members whose witness is off. The planted bug `any-holder` must be reported in both.
[Copied logs](copied-logs.md#the-history-check) has the runs on 7247799c.
