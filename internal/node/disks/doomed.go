package disks

import (
	"sync"

	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/life"
	"swarmboot/internal/platform/process"
)

// doomedGuest remembers a job's QEMU that ran with -daemonize as a container's first process. That process exits once the guest has
// started, and the kernel then kills the guest before the job can see it. Only while it connects is it certain to be in sight.
// See journal/bugs/X51-guest-ended-by-its-container-passes.md.
type doomedGuest struct {
	mu  sync.Mutex
	job process.ID
	pid int
}

// check looks at a client that has just connected. The job may be nil.
func (d *doomedGuest) check(client process.ID, job *life.Job) {
	if job != nil && client.ForkedFromInit() && hypervisor.Daemonizes(client.Arguments()) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.job, d.pid = job.Process, client.PID
	}
}

// of returns the PID of a job's doomed guest, or 0. A disk that is being detached has no d.
func (d *doomedGuest) of(job *life.Job) int {
	if d == nil {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.job.Is(job.Process) {
		return 0
	}
	return d.pid
}
