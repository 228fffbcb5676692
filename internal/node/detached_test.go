package node

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestLastFiguresOutlastARestartUntilTheyAreHeard(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		f.expect(disk, f.image[:512])
		f.stopOrigin()
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
		h.restart()
		f.startOrigin()
		eventually(t, "the origin hears of the VM's end", func() bool {
			named := f.view(originapi.WatchQuery{VM: "vm"}).Named
			return len(named) == 1 && named[0].Ended && named[0].Reads == 1
		})
		eventually(t, "the node forgets it", func() bool { return len(h.node.report().Detached) == 0 })
	})
}

func TestThatAJobGaveUpItsDiskOutlastsARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		disk := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}))
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Discard: true}))
		h.node.disks.Detached().NoteHeard(h.farm.addr, time.Now())
		h.restart()
		if !must.Get(h.GivenUp(t.Context(), disk.ID)) {
			t.Error("the job would be told that it had lost its disk")
		}
	})
}

func TestAnOriginThatReturnsLearnsWhenAGuestsWriteFailed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		h.attach("vm", "rc")
		f.stopOrigin()
		_ = h.boot("vm").Meter.Write(func() error { return syscall.EIO })
		time.Sleep(3 * time.Second)
		f.startOrigin()
		var why string
		eventually(t, "the host is faulty", func() bool {
			for _, host := range f.view(originapi.WatchQuery{}).Hosts {
				why = host.Why
			}
			return strings.Contains(why, "I/O error")
		})
		if regexp.MustCompile(`, [012]s ago`).MatchString(why) {
			t.Errorf("the origin says: %s", why)
		}
	})
}
