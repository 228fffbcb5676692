package node

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestAStallIsReportedWhileItLastsAndAfterwards(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost(noPlacement)
		reading, writing, sound := h.attach("reading", "rc"), h.attach("writing", "rc"), h.attach("sound", "rc")
		stalled := func(disk nodeapi.Disk) bool {
			trouble := must.Get(h.Disk(t.Context(), disk.VM)).Trouble
			return len(trouble) == 1 && trouble[0].Kind == nodeapi.Stall
		}
		must.Do(f.write(sound, make([]byte, 4096), 0))
		f.stopOrigin()
		client := must.Get(nbd.Dial(t.Context(), reading.URI))
		defer client.Close()
		ended, mended := make(chan error), make(chan struct{})
		go func() { ended <- client.ReadAt(make([]byte, len(f.image)), 0) }()
		go func() { ended <- h.boot("writing").Meter.Write(func() error { <-mended; return nil }) }()
		eventually(t, "both stalls show", func() bool { return stalled(reading) && stalled(writing) })

		close(mended)
		f.startOrigin()
		must.Pass(t, <-ended, <-ended)
		must.Do(f.write(sound, make([]byte, 4096), 0)) // after a rest, which is no stall
		if got := fmt.Sprint(stalled(reading), stalled(writing), stalled(sound)); got != "true true false" {
			t.Errorf("afterwards, the stalls are %s", got)
		}
	})
}

func TestAGuestThatTheDisksFolderHoldsUpOrFailsIsInTrouble(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		connecting, writing, failing := c.attach("connecting", "rc"), c.attach("writing", "rc"), c.attach("failing", "rc")
		writer := must.Get(nbd.Dial(t.Context(), writing.URI))
		defer writer.Close()
		mended, mend := context.WithCancel(t.Context())
		defer mend()
		c.files.SetHook(func(op crashfs.Op) error {
			switch {
			case !op.Changes() || !strings.Contains(op.Path, "/clients"):
			case strings.Contains(op.Path, "/failing/"):
				return syscall.EIO
			default:
				<-mended.Done()
			}
			return nil
		})
		ended := make(chan error, 2)
		go func() { ended <- f.write(connecting, []byte{1}, 0) }()
		go func() { ended <- writer.WriteAt([]byte{1}, 0) }()
		if f.write(failing, []byte{1}, 0) == nil {
			t.Error("a writer that is not noted wrote")
		}
		eventually(t, "all are in trouble", func() bool {
			return c.inTrouble(connecting, nodeapi.Stall) && c.inTrouble(writing, nodeapi.Stall) && c.inTrouble(failing, nodeapi.FailedWrites)
		})
		if failed := must.Get(c.Disk(t.Context(), "failing")).Activity.FailedWrites; failed != 1 {
			t.Errorf("one failed write counts as %d", failed)
		}
		mend()
		must.Pass(t, <-ended, <-ended)
	})
}

func (h *host) inTrouble(disk nodeapi.Disk, kind nodeapi.TroubleKind) bool {
	return slices.ContainsFunc(must.Get(h.Disk(h.farm.Context(), disk.VM)).Trouble, func(t nodeapi.Trouble) bool { return t.Kind == kind })
}

func TestClientsThatAreTurnedAwayAgainAndAgainAreTrouble(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		disk := h.attach("vm", "rc")
		for tries := 1; tries <= boot.StrayClients+1; tries++ {
			conn := must.Get(network.Dial(t.Context(), "unix", disk.Socket))
			must.Get(conn.Write([]byte("GET / HTTP/1.0\r\n\r\n")))
			_, _ = io.Copy(io.Discard, conn) // a reset is as good as an end
			conn.Close()
			if got := h.inTrouble(disk, nodeapi.Dropped); got != (tries > boot.StrayClients) {
				t.Errorf("after %d tries, the disk's trouble is %v", tries, got)
			}
		}
	})
}

func (h *host) awaitNoClient(vm string) {
	eventually(h.farm.T, "the client has gone", func() bool { return must.Get(h.Disk(h.farm.Context(), vm)).Clients == 0 })
}

func TestTroubleLastsAsLongAsItsDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", OverlayLimit: 1 << 20}))
		if f.write(disk, f.image, 0) == nil {
			t.Fatal("a write past the overlay's limit succeeded")
		}
		h.awaitNoClient("vm")
		keep := func() { must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})) }
		for i, event := range []func(){h.restart, keep, h.restart, func() { h.resume("vm") }, h.restart} {
			event()
			if !h.inTrouble(disk, nodeapi.FailedWrites) || h.inTrouble(disk, nodeapi.Unknown) {
				t.Fatalf("after event %d the trouble is %v", i, h.status().VMs[0].Trouble)
			}
		}
		if fresh := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Fresh: true})); len(fresh.Trouble) > 0 {
			t.Errorf("the next disk inherits %v", fresh.Trouble)
		}
	})
}

func TestTroubleThatCannotBeSavedIsNotForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		disk := must.Get(c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", OverlayLimit: 1 << 20}))
		c.files.SetHook(func(op crashfs.Op) error {
			if op.Changes() && strings.Contains(op.Path, "ledger") {
				return syscall.ENOSPC
			}
			return nil
		})
		if !clients.Unblemished(c.seal().Path) || f.write(disk, f.image, 0) == nil || clients.Unblemished(c.seal().Path) {
			t.Fatal("a kill would now leave no sign of the failed write")
		}
		c.awaitNoClient("vm")
		must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		for range 2 {
			c.restart()
			if !c.inTrouble(disk, nodeapi.Unknown) {
				t.Errorf("the trouble is %v", c.status().VMs[0].Trouble)
			}
		}
	})
}

func TestAGuestThatDoesNotWaitForItsNodeIsInTrouble(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk, idle := h.attach("vm", "rc"), h.attach("idle", "rc")
		defer must.Get(nbd.Dial(t.Context(), disk.URI)).Close()
		h.restart()
		f.scribble(disk)
		f.scribble(idle)
		if !h.inTrouble(disk, nodeapi.CutOff) || h.inTrouble(idle, nodeapi.CutOff) {
			t.Errorf("the disks are %+v", h.status().VMs)
		}
	})
}

func TestAWriterThatTheNodeDropsIsStillTheWriter(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		disk := h.attach("vm", "rc")
		conn := must.Get(network.Dial(t.Context(), "unix", disk.Socket))
		defer conn.Close()
		const (
			handshake = "\x00\x00\x00\x03IHAVEOPT\x00\x00\x00\x01\x00\x00\x00\x00"
			write     = "\x25\x60\x95\x13\x00\x00\x00\x01a cookie\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01x"
		)
		must.Get(io.WriteString(conn, handshake+write+strings.Repeat("no request", 3)))
		_, _ = io.Copy(io.Discard, conn) // a reset is as good as an end
		eventually(t, "the drop is over", func() bool {
			return !slices.ContainsFunc(h.status().VMs[0].Processes, func(c clients.Client) bool { return c.Connections > 0 })
		})
		if left := h.status().VMs[0].Processes; len(left) != 1 || left[0].Role != clients.Writer {
			t.Errorf("the clients are %+v", left)
		}
	})
}

func TestAJobWhoseSocketWasDeletedIsInTrouble(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		must.Do(os.Remove(must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true})).Socket))
		if ended := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Outcome: nodeapi.JobFailed})); len(ended.Disk.Trouble) == 0 {
			t.Error("the job heard of no trouble")
		}
	})
}
