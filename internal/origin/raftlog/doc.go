// Package raftlog keeps one log of commands among a farm's origins and witnesses, with go.etcd.io/raft/v3.
// It knows nothing of what the commands mean. Package member has the logic, and this one gives it a disk, a network and a clock.
//
// Raft trusts its disk, and ours may be old or empty. So every start is taken for a rollback, and a member is in one of two states.
//
// A waking member does not vote, lead or confirm reads. It calls its peers and the log's seats, finds its own address by meeting its own run,
// and takes any better log that it is shown. It wakes once it has a seat and every other voter has shown a log that is no better. It then takes
// the highest term that it saw, and counts its vote in that term as spent. Its first call to each member changes that member's gate,
// which every Raft message must quote, so nothing that an earlier run sent still counts.
//
// An awake member runs Raft. It goes back to waking when it loses its seat, or meets a better era. The leader unseats a member that is silent or
// cannot save for 5 s, but leaves two voters. A member with no seat is added as a learner under a new ID, and votes once it has caught up.
//
// An era is one unbroken run of Raft. One member founds it, from its own state, with a vote for each member that takes part. That happens when
// no peer has a log, when a lone origin gains members, when one voter is left, and when the operator forces it. A log keeps its random identity
// through all its eras. Logs with different identities never mix, but a blank one gives way.
//
// The log names each seat's holder, by its folder and its listening socket. Only one process at a time can have either, so a process with one
// of them takes the seat. Any other waits until the leader has unseated the old holder, and gets a new seat. Two voters cannot do that, since
// the old holder may be confirming reads behind a cut, so there it takes the operator's word (Replace), unless the old holder has opened
// the seat as it stopped (Resign).
//
// A process has at most one of the log's addresses, and each voter lets one run at a time have an address: by preference the one that answers
// its own calls. So neither a name that leads to the wrong member nor an exact clone beside its original can share a seat.
//
// A log that was not written in its present folder and file is a copy, and is marked as a backup's. The mark goes with the log to other
// members. It ends when the operator accepts the loss, or when a member with a log of its own has all that this one has committed, unless the
// voters that have lost their logs are a majority. If such a majority is on empty disks alone, the log that is left gets the mark too.
// A member that wakes beside such a majority says so in the mark, which every member then takes, and only the operator ends.
//
// A restore of every member gives a log two histories, between which terms cannot choose. Members then go by the machine's marks. A log that has
// all of the other's changes, but for those whose loss is accepted, begins an era. Otherwise a waking member takes the running farm's log,
// and first sets its own aside if that has a change which the other lacks.
//
// Invariants, provided that at most one member at a time has lost state and has not yet woken and saved:
//   - All members of an era apply the same entries.
//   - A vote or an acknowledgement leaves a member only after what it promises is on the disk. Nothing else waits for the disk.
//   - A read is confirmed by a majority, except by one of at most two voters, without which nothing is committed, once the log names it as its seat's only holder.
//   - A proposal goes to the leader only after a majority has saved something since it began. Until then it can be refused for certain.
//   - A lone log is never copied to another member, so whoever holds it is its only voter. It gains seats on its disk before anyone sees them.
package raftlog
