package dashboard

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/origin/originapi"
)

// Wait is the time for which one party kept a guest waiting.
type Wait struct {
	Party   string
	Time    time.Duration
	Percent int // of all its waiting
}

// Waits lists the parties that had at least a twentieth of the guest's waiting, the worst first.
func (vm VM) Waits() []Wait {
	waits := []Wait{{Party: "attach", Time: vm.WaitAttach}, {Party: "node", Time: vm.waitForNode()},
		{Party: "peers", Time: vm.WaitPeer}, {Party: "origins", Time: vm.WaitOrigin}, {Party: "disk", Time: vm.WaitDisk}}
	var all time.Duration
	for _, wait := range waits {
		all += wait.Time
	}
	for i := range waits {
		waits[i].Percent = int(100 * waits[i].Time / max(1, all))
	}
	slices.SortStableFunc(waits, func(a, b Wait) int { return cmp.Compare(b.Time, a.Time) })
	return slices.DeleteFunc(waits, func(w Wait) bool { return w.Percent < 5 })
}

// culprit says whom the host's VM with the longest read has waited for most, so that a host is not blamed for its sources.
func (h *host) culprit() string {
	var worst VM
	for _, vms := range []map[vmKey]*VM{h.vms, h.detached} {
		for _, vm := range vms {
			if vm != nil && vm.ReadMax > max(worst.ReadMax, originapi.SlowRead) {
				worst = *vm
			}
		}
	}
	if waits := worst.Waits(); len(waits) > 0 {
		return fmt.Sprintf("; VM %s waited most for: %s", worst.Name, waits[0].Party)
	}
	return ""
}

// waitForNode takes the greater of two measures that overlap. A node sees no request that comes during a stall, and reports only its longest stall.
func (vm VM) waitForNode() time.Duration { return max(vm.WaitNode, vm.WaitPaused) }
