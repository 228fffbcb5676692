package dashboard

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"swarmboot/internal/origin/originapi"
)

// VM is a guest's last report, with the counts from before its node's restarts.
type VM struct {
	originapi.VM
	Host        string `json:"host"`
	Hostname    string `json:"hostname,omitempty"`
	HostMissing bool   `json:"host_missing,omitempty"`
	Ended       bool   `json:"ended,omitempty"`       // detached. If it was Booting, Boot is a lower bound
	Interrupted bool   `json:"interrupted,omitempty"` // by a restart, and has read nothing since. Boot is a lower bound
	// Its share of what its host received while it was busy.
	FromPeers   int64 `json:"from_peers"`
	FromOrigins int64 `json:"from_origins"`

	before *originapi.VM // its figures when its node last stopped
	outage time.Duration // of that node, if the VM was booting
}

// restarted notes that the VM's node has begun to count from zero, after some time away.
func (vm *VM) restarted(away time.Duration) {
	before := vm.VM
	if before.Booting = vm.Booting || vm.Interrupted; !vm.Interrupted {
		vm.outage = 0
	}
	if vm.before = &before; before.Booting {
		vm.outage += away
	}
}

// update takes a report, and says whether the guest has read since the last.
func (vm *VM) update(now originapi.VM) (read bool) {
	if was := vm.before; was != nil {
		if now.Reads == 0 {
			now.ReadP50, now.ReadP99 = was.ReadP50, was.ReadP99
		}
		now.Reads, now.SlowReads, now.ReadMax = now.Reads+was.Reads, now.SlowReads+was.SlowReads, max(now.ReadMax, was.ReadMax)
		now.FailedReads, now.FailedWrites = now.FailedReads+was.FailedReads, now.FailedWrites+was.FailedWrites
		now.WaitPeer, now.WaitOrigin = now.WaitPeer+was.WaitPeer, now.WaitOrigin+was.WaitOrigin
		now.WaitDisk, now.WaitNode = now.WaitDisk+was.WaitDisk, now.WaitNode+was.WaitNode
		now.Failure = cmp.Or(now.Failure, was.Failure)
		if vm.Interrupted = was.Booting && now.Boot < was.Boot && !now.Copy; vm.Interrupted {
			now.Boot = was.Boot
		} else if now.Boot > was.Boot {
			now.WaitNode += vm.outage
		}
	}
	read, vm.VM = now.Reads != vm.Reads, now
	return read
}

func (vm VM) inProgress() bool { return vm.Booting && !vm.Ended && !vm.HostMissing }

func (vm VM) stuck() bool { return vm.Stuck() && !vm.Ended && !vm.HostMissing }

func (vm VM) stranded() bool { return vm.Booting && vm.HostMissing }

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
	case vm.Ended:
		return "ended"
	case vm.Refused:
		return "refused"
	case vm.Interrupted:
		return "interrupted"
	case vm.Boot > 0:
		return "booted"
	case vm.Copy:
		return "copied"
	default:
		return "attached"
	}
}

// Trouble says what has gone wrong for the guest, if anything.
func (vm VM) Trouble() string {
	var parts []string
	if vm.Failed() {
		parts = append(parts, Failures(vm.FailedReads, vm.FailedWrites)+" failed: "+vm.Failure)
	}
	if vm.stranded() {
		parts = append(parts, "its host went missing during its boot")
	}
	if vm.stuck() {
		parts = append(parts, "a read has waited for "+Span(vm.WaitingFor))
	}
	if vm.WaitNode > 0 {
		parts = append(parts, fmt.Sprintf("stalled for %.0f s while its node was paused or down", vm.WaitNode.Seconds()))
	}
	return strings.Join(parts, "; ")
}

// WorstWait is the longest that the guest is known to have waited, in a read or for its node.
func (vm VM) WorstWait() time.Duration { return max(vm.ReadMax, vm.WaitingFor, vm.WaitNode) }

// BootTime spells the boot's length, which is a lower bound unless the boot was seen to finish.
func (vm VM) BootTime() string {
	switch {
	case vm.Boot == 0:
		return "-"
	case vm.Booting || vm.Interrupted:
		return "≥ " + Span(vm.Boot)
	default:
		return Span(vm.Boot)
	}
}
