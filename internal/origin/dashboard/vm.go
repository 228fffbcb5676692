package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/origin/originapi"
)

const (
	// troubleLife keeps a VM in trouble after it has ended, for whoever comes to ask why a job failed.
	troubleLife = time.Hour
	// maxEndedInTrouble keeps the page and the memos small when a sick host fails job after job.
	maxEndedInTrouble = 100
)

// VM is a guest's last report, with the counts from before its node's restarts.
type VM struct {
	originapi.VM
	Host        string    `json:"host"`
	Hostname    string    `json:"hostname,omitempty"`
	Site        string    `json:"site,omitempty"`
	Rack        string    `json:"rack,omitempty"`
	HostMissing bool      `json:"host_missing,omitempty"`
	Awaiting    bool      `json:"awaiting,omitempty"` // its image is not published yet, so it has no disk
	Ended       bool      `json:"ended,omitempty"`    // detached. If it is still Booting, that was cut short, and Boot is a lower bound
	EndedAt     time.Time `json:"ended_at,omitzero"`
	Interrupted bool      `json:"interrupted,omitempty"` // by a restart, and has read nothing since. Boot is a lower bound
	// Its share of what its host received while it was busy.
	FromPeers   int64 `json:"from_peers"`
	FromOrigins int64 `json:"from_origins"`

	began    int64 // Since in Unix nanoseconds, as near as the origin's clock allows
	carried  carried
	recalled bool // known only from a memo, so the rest of its storm is forgotten
	orphaned bool // it ended only in that its host was dropped
}

// carried is what a VM's node forgot when it restarted.
type carried struct {
	Before *originapi.VM `json:"before,omitempty"` // the VM's figures when the node last stopped
}

// restarted notes that the VM's node has begun to count from zero.
func (vm *VM) restarted() {
	before := vm.VM
	before.Booting = vm.Booting || vm.Interrupted
	vm.carried.Before, vm.Interrupted = &before, before.Booting
}

// detached settles a boot by the VM's last figures. A guest that left of its own accord had done all the booting that it wanted.
func (vm *VM) detached() {
	unread := vm.Reads == 0 && vm.Boot == 0 // a boot begins with the attach
	vm.Booting = (vm.Booting || unread) && (vm.Outcome.Abrupt() || vm.Stuck() || vm.GaveUp())
	vm.Interrupted = vm.Interrupted && vm.Outcome != originapi.JobPassed
}

// update takes a report, and says whether the guest has read since the last.
func (vm *VM) update(now originapi.VM) (read bool) {
	if was := vm.carried.Before; was != nil {
		if now.Reads == 0 {
			now.ReadP50, now.ReadP99 = was.ReadP50, was.ReadP99
		}
		now.Reads, now.SlowReads, now.ReadMax = now.Reads+was.Reads, now.SlowReads+was.SlowReads, max(now.ReadMax, was.ReadMax)
		now.FailedReads, now.FailedWrites = now.FailedReads+was.FailedReads, now.FailedWrites+was.FailedWrites
		now.WaitPeer, now.WaitOrigin = now.WaitPeer+was.WaitPeer, now.WaitOrigin+was.WaitOrigin
		now.WaitDisk, now.WaitNode = now.WaitDisk+was.WaitDisk, max(now.WaitNode, was.WaitNode)
		now.WaitAttach, now.WaitPaused = max(now.WaitAttach, was.WaitAttach), now.WaitPaused+was.WaitPaused
		now.UnansweredReads, now.UnansweredFor = now.UnansweredReads+was.UnansweredReads, max(now.UnansweredFor, was.UnansweredFor)
		now.Spent = now.Spent.Plus(was.Spent)
		now.Failure = cmp.Or(now.Failure, was.Failure)
		forgotten := now.Boot < was.Boot && !now.Copy
		vm.Interrupted = was.Booting && forgotten && now.Reads == was.Reads
		if forgotten {
			now.Boot = was.Boot
		}
	}
	read, vm.VM, vm.recalled = now.Reads != vm.Reads, now, false
	return read
}

func (vm VM) inProgress() bool { return vm.Booting && !vm.Ended && !vm.HostMissing }

func (vm *VM) bootEnd() time.Time { return time.Unix(0, vm.began).Add(vm.Boot) }

// divides reports whether the VM's host divides boots, which 0.6.0 does not.
func (vm *VM) divides() bool { return vm.Spent != originapi.Spent{} }

func (vm *VM) heldUp() bool { return vm.WaitAttach > originapi.SlowRead }

func (vm VM) stuck() bool { return vm.Stuck() && !vm.Ended && !vm.HostMissing }

func (vm VM) refused() bool { return vm.Refused && !vm.Ended }

func (vm VM) stranded() bool { return vm.Booting && vm.HostMissing }

// letDown reports whether the farm failed the guest, or kept it waiting too long before its job came to a bad end.
func (vm VM) letDown() bool {
	return vm.Failed() || vm.Interrupted || vm.Stuck() || vm.GaveUp() || vm.Outcome.Abrupt() && max(vm.ReadMax, vm.WaitNode) > originapi.SlowRead
}

// endedInTrouble returns the latest of the ended VMs that the farm failed, the latest first.
func endedInTrouble(ended []*VM) (vms []*VM) {
	since := time.Now().Add(-troubleLife)
	for _, vm := range ended {
		if vm.letDown() && vm.EndedAt.After(since) {
			vms = append(vms, vm)
		}
	}
	slices.SortFunc(vms, func(a, b *VM) int { return cmp.Or(b.EndedAt.Compare(a.EndedAt), strings.Compare(a.Name, b.Name)) })
	return vms[:min(len(vms), maxEndedInTrouble)]
}

// State says how far the VM's boot has come, unless something is wrong with its disk.
func (vm VM) State() string {
	switch {
	case vm.HostMissing:
		return "host missing"
	case vm.Failed():
		return "I/O errors"
	case vm.stuck():
		return "stuck"
	case vm.inProgress():
		return "booting"
	case vm.refused():
		return "refused"
	case vm.Interrupted:
		return "interrupted"
	case vm.Booting:
		return "cut short"
	case vm.Ended:
		return "ended"
	case vm.Boot > 0:
		return "booted"
	case vm.Copy:
		return "copied"
	default:
		return "attached"
	}
}

var abruptEnds = map[originapi.Outcome]string{
	originapi.JobFailed: "its job failed", originapi.JobVanished: "its job was killed", originapi.Forced: "it was detached by force",
}

// Trouble says what has gone wrong for the guest, if anything. The farm's part comes first, and the job's end never stands alone beside a long wait.
func (vm VM) Trouble() string {
	var parts []string
	if vm.Failed() {
		parts = append(parts, Failures(vm.FailedReads, vm.FailedWrites)+" failed: "+vm.Failure)
	}
	if vm.refused() {
		parts = append(parts, "its node refuses its disk, and `swarmboot vms` there says why")
	}
	if vm.stranded() {
		parts = append(parts, "its host went missing during its boot")
	}
	if vm.Interrupted {
		parts = append(parts, "its node went down during its boot, and the guest has read nothing since")
	}
	switch {
	case vm.stuck():
		parts = append(parts, "a read has waited for "+Span(vm.WaitingFor))
	case vm.Ended && vm.Stuck():
		parts = append(parts, "it ended while a read had waited for "+Span(vm.WaitingFor))
	case vm.Outcome.Abrupt() && vm.ReadMax > max(originapi.SlowRead, vm.UnansweredFor):
		parts = append(parts, "a read waited for "+Span(vm.ReadMax))
	}
	if vm.GaveUp() {
		parts = append(parts, "a read was never answered, and its guest gave up after "+Span(vm.UnansweredFor))
	}
	if vm.heldUp() {
		parts = append(parts, "held up for "+Span(vm.WaitAttach)+" in attach")
	}
	if vm.WaitNode > originapi.SlowRead {
		parts = append(parts, fmt.Sprintf("stalled for %.0f s while its node was paused or down", vm.WaitNode.Seconds()))
	}
	if how, abrupt := abruptEnds[vm.Outcome]; abrupt && vm.letDown() {
		parts = append(parts, "then "+how)
	} else if abrupt && vm.Booting {
		parts = append(parts, how)
	}
	return strings.Join(parts, "; ")
}

// WorstWait is the longest that the guest is known to have waited, in its attach, in a read or for its node.
func (vm VM) WorstWait() time.Duration {
	return max(vm.WaitAttach, vm.ReadMax, vm.WaitingFor, vm.WaitNode)
}

// BootTime spells the boot's length, which is a lower bound unless the boot was seen to finish.
func (vm VM) BootTime() string {
	if vm.Boot == 0 {
		return "-"
	}
	return atLeast(vm.Booting || vm.Interrupted, Span(vm.Boot))
}
