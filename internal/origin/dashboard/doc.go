// Package dashboard turns the hosts' reports into an operator's view of the farm.
// It runs on an origin, beside the paths of pieces and check-ins and never on them.
//
// # What an origin remembers
//
// Hosts report to every origin once a second. An origin remembers at most 20,000 VMs that have ended. Trouble that has passed stays
// visible for a minute, a VM that ended in trouble for an hour, and a missing host for a day.
//
// When an origin restarts, it keeps each host's last report, from which its counts start, and the VMs that had ended. A kill loses those
// that ended since its last save, which is a second ago with 300 VMs and a minute with 20,000. It marks a storm of which it may lack
// some VMs as "in part", and that image's whole wait as unknown. It counts an event when it hears of it, and dates it by the host's report.
//
// # How a boot is timed
//
// A node sees only the disk, so it times a boot from the start of the attach to the guest's last read of a new piece. After a lull of 5 s,
// the guest counts as booted. If it reads a tenth more pieces within a minute, the boot continues. A kept disk that is resumed counts as a
// new VM, whose boot is timed from the resume. A disk that was never read counts as started, and not as done.
//
// An image's slowest boot is that of its latest storm, which ends after 3 s with no boot. Its whole wait runs from the start of its publish
// to the end of the last of its first boots, which end after two minutes with no boot.
//
// # Why a storm took its time
//
// Boots that go on beginning for over 150 s are a flow, which is cut into its bursts and periods of two minutes: see runs.go. Each storm or
// period has an [Account], which divides its slowest boot and its publish among the parties, and compares that with earlier ones. Those
// are kept as a [StormRecord] each, since their VMs are soon forgotten. A [Bottleneck] is a party that has held up the last minute's boots.
// Neither changes a host's state or an origin's problems, on which schedulers and alerts act. See journal/why-a-storm-is-slow.md.
//
// # What a VM waited for
//
// A VM's worst wait is its attach, or its longest read or stall, during its boot or after it. Its waiting is divided among these parties:
//
//   - The attach, from the start of the command that made the disk until the disk was ready. Over 2 s, the job counts as held up. A --wait
//     for the image does not count, and neither do earlier tries that failed.
//   - The node, while it was paused or down.
//   - The origins, while a read waited for one, also through a peer, or took over 0.4 s while no origin could be asked.
//   - Peers, or the disk, while a read waited for other hosts or for the host's own cache.
//
// A node that is paused or down cannot time reads, or tell whether the guest wanted its disk meanwhile. It measures that stall to within
// half a second. After a restart, the stall lasts until the guest reconnects, unless it does so later than QEMU's next try. A pause is
// reported for every disk of the node, and is not counted among the reads over 2 s.
//
// A read that is never answered counts with its wait until its client left. One that is still waiting counts once it is late.
// Both count against the origins, which a late piece is always asked of.
// A VM whose job ends badly after any such wait of over 2 s has ended in trouble, so that the job does not get the blame.
//
// # An origin's problems
//
// An origin is shown with a problem if its disk fails, it refuses tags, it has not reached another origin for 5 s, or a name has two
// meanings. It also is if its key file is unusable, its key is not at the other origins' step of a rotation, or a caller has the wrong key.
package dashboard
