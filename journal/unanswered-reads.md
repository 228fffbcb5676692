# Reads that are never answered

Closes N2621 and X14.

## The problem

A read was counted when it was answered. So the worst wait there is, the one that a guest gives up on, left no trace. A job whose first read waited 8 s for a paused origin
showed a worst wait of milliseconds and the trouble "its job failed", from which the runbook has an operator roll back a sound build (N2621).

The opposite error stood beside it. A paused node cannot time what lies in its sockets, so `timeInQueue` charged the pause to each disk's first read after it. Eight reads that
had waited 3.9 s counted as one, and so did eight that had waited 0.3 s (X14).

Writing the history check's scenes showed three more:

- A disk reported its node's pause only once it had a read counted. A job whose first read lay in the paused node's socket had none.
- `run` told of a stall once, while it went on. Its verdict had "a read waited for 3.0 s or more", or "the node has not answered for over 2 s", whatever the length.
- A job that failed after a late read or a pause was not among the VMs in trouble.

## The rule

A read is counted once, with the time for which the node had it, whatever becomes of it. What the node could not time is reported as a pause, and added to no read. A job that ends
badly after any wait of over 2 s has ended in trouble, and the wait is named first.

| Option | Verdict |
|---|---|
| Count an abandoned read as failed | No guest got an error. It would make the host `faulty`, and `commit` would refuse a whole disk. Not built |
| Count it in the session, through `OnRead` | A VM's last figures are taken before its sessions close, and the read would be in neither the waiting nor the counted ones for a moment. Not built |
| The meter moves it from waiting to counted under one lock, and a report adds the waiting ones that are late | Chosen. The device calls the meter, so a wait for a free descriptor counts too |
| Count every read that the node finds on waking | It turns eight prompt reads into eight late ones. [The earlier entry](bugs/X14-monitoring-misses.md) has why the kernel cannot help |

I first left a waiting read out of the division among origins, peers and the disk. Two tests of [blame](blame.md) then failed, because they saw a worst read of 12 s for which only
the attach was blamed. They were right: a job that ends at that moment would keep those figures. Such a wait now counts against the origins, as the swarm already counts one
that is cancelled, and is corrected if the piece comes.

Without the estimate, `SwarmbootSlowReads` no longer fires for a pause, so the pause has a metric and an alert of its own.

## What it deleted

`timeInQueue`, its constant, the meter's time of the last read and its link to the pauses, and the wrapper around the overlay's reads.

## What it costs

Every read takes the clock once less. One that has to wait takes the same locks as before. These are 400,000 cached reads of 4 KiB from `qemu-img bench`, 16 at a time, in three alternating runs on four cores of a very busy machine:

| Build | Seconds | The node's processor time, s |
|---|---|---|
| 7247799c | 4.44, 4.03, 3.33 | 2.05, 1.97, 1.76 |
| ff5ab511 | 3.42, 3.05, 3.06 | 1.75, 1.53, 1.54 |

They show no slowing, and no more than that. The noise is large, and the second build has other changes too.

An idle disk now shows its node's pause too. The node cannot know that it was idle.

Reads that wait in a socket behind a connection's full allowance are not counted singly, since the node has not taken them. The reads ahead of them are, and waited longer.

## The check

`TestPromisesHoldForWaitsThatNeverEnd` has four scenes, and `check.account` judges each by waits that were measured from outside. To see it fail, I set the scene's `s.bin` to a build of 7247799c and
changed nothing else. All four failed:

| Scene | Among what the check said of 7247799c |
|---|---|
| A guest gives up on a read | "a read waited for 4.0s, and the farm has 0 late ones, of up to 0s"; not listed as in trouble |
| A job ends while its read waits | The same count, and `run` has 3.0 s |
| A guest gives up on its paused node | "its node was paused for 4.0s, and the farm has 0s"; the only trouble is "its job failed" |
| Reads come at the end of a pause | "0 reads were late, and the farm has 1, with a read of 3.9s" |

The scenes replace X14's script, which asked for the exact count of reads that a pause had made late. No build can give that.
