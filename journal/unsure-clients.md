# When the node cannot be sure who uses a disk

Nothing here was timed. The evidence is the count of bugs, and the scripts that are named at the end.

## The problem

A guest that a restart of the node cuts off may stay silent for days, since QEMU reconnects only when it next needs the disk. So the
node notes each client in a marker file. Two things can defeat that: the folder takes no change, or the PIDs mean nothing to the next run.

bd3661c met each case with an inference. It copied owed markers to `/dev/shm`, kept a file about those copies, compared file systems' IDs
to guess whether they were lost, presumed readers, matched nameless connections to nameless markers, and used the PIDs 0, -1 and -2 as
signs. That gave nine bugs (N222, N666, N669, N840, N841, N1130, N1183, N1280, N1443). The last, N1130, could not be fixed in that
design, because the node looked for a sign of trouble, and the trouble was that no sign could be written.

## The rule

The node looks for evidence that all is known, and without it the disk is in doubt. Doubt has one effect: nothing deletes the disk
but `--force`, or its time to live after 7 more days.

| Option | Verdict |
|---|---|
| Refuse a client whose marker cannot be made | Exact, and needs nothing else. But a disk could not be copied off a failed host, and a full host would drop guests |
| Doubt every disk after any kill | Needs no `/dev/shm`. But one crash of a node on a sound host would fail every job's clean-up |
| Keep the copies, and also doubt when `/dev/shm` is new | One line, and it passes N1130's script. It keeps all the inference |
| **A seal: one empty file in `/dev/shm`, removed before an unnoted client is served** | Every failure loses the seal, which errs towards doubt. If it cannot be removed, the client is refused |

The price is that one unnoted reader and then a kill put all of a host's disks in doubt, where the copies named that reader. A container
with its own `/dev/shm` pays after every kill.

The seal's name is a random text in `run.json`. A name made from the data folder's path would be shared by containers that mount
different folders at one path, and a seal from the run before last could speak for the last. The lock file's time was the first idea
for that text, since it takes no room. It was dropped unbuilt: the history check rebuilds a folder from its journal, as a restore would, and times do not survive that.

The note of doubt lies beside `clients/`, because that folder's time is the disk's last use. Inside, it would make a resumed disk look used.
The first build (89c4559) made those notes and `run.json` before the control socket, and N740's script caught it on a host with no inodes. They now come last,
and an unnoted client waits for them.

## PID namespaces

The node refuses a process that it cannot see, and says how to mend that. This removed all matching of nameless connections.

| Option | Verdict |
|---|---|
| Refuse to start outside the host's namespace | It breaks a node that shares a container with its guests |
| Note the last run's namespace once, and convert the markers on a change | The conversion must survive a crash, and going back cannot undo it |
| **Each marker and job names its namespace** | Nothing is converted. One of another namespace is doubt, and is exact again if the node goes back |

A restarted container has usually taken its processes with it, but from inside it looks the same as a move from a container that
lives on. bd3661c took them for dead. Now their disks are in doubt. They must not keep a new guest out, so doubt bars nobody, and a
new writer ends it.

## A resume that nobody follows

No protocol makes the node's answer and the command's exit one event (N1131). So a resumed disk that no process has connected to goes
back to kept. bd3661c did that only after a restart of the node. The cost is that `attach --resume` and then `detach` no longer deletes a disk.
The test of this rule found one more way to lose it: `run --resume`, as the retry, took the disk for an attached one and deleted it at its end.
A connection proved too little, so since [X110](bugs/X110-looking-at-a-disk-deletes-it.md) only a write counts.

## The default time to live

The manual's `ttl = "48h"` deleted a VM that was shut off over a weekend. A longer time only moves that to a holiday, and a warning
is read too late. A default now spares an attached disk that any process has opened. Sparing only written disks would lose no data,
but a VM on a read-only disk would still lose its socket. A pipeline that may leak attached disks must type `--ttl`, or use `run`.

## A stopping node's last report

`forget` refused a host that was emptied and stopped within a second, since reports leave once a second. A node whose disks changed in
its last 2 s now reports at once, and stays checked in for half a second. Origins acknowledge no report, so on a slower link `forget`
still needs `--force`, which is the safe side.

## Tests

`internal/node/lastrun_test.go`, `clients/doubt_test.go`, the model in `model_test.go`, and in `test/known/fixed` the scripts of N222, N666, N669,
N1130, N1131, N1183 and N1443.
