package rig_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(rigtest.Main{M: m}) }

func TestProcessesObeyAndNothingIsLeft(t *testing.T) {
	r := rigtest.New(t, rig.Config{Hosts: 3, RackSize: 2})
	must.Pass(t, r.Up(t.Context()))
	last := r.Rack(1)[0]
	if reading, err := last.Read(t.Context()); err != nil || reading.Rack != "rack1" || reading.RSS == 0 || reading.Descriptors == 0 {
		t.Errorf("read %+v: %v", reading, err)
	}
	must.Pass(t, r.Rack(1).Pause())
	brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := last.Status(brief); err == nil {
		t.Error("a paused node answered")
	}
	before := last.PID()
	must.Pass(t, r.Rack(1).Resume(), r.Rack(1).Await(t.Context(), 3), r.Rack(1).Restart(), r.Rack(1).Await(t.Context(), 3))
	if err := r.Rack(1).Cut(); !errors.Is(err, rig.ErrLoopback) {
		t.Errorf("a cut on loopback gave %v", err)
	}
	after := last.PID()
	must.Pass(t, r.Close())
	if _, err := os.Stat(r.Dir); err == nil || before == after || syscall.Kill(before, 0) == nil || syscall.Kill(after, 0) == nil {
		t.Errorf("%s, process %d or process %d is left", r.Dir, before, after)
	}
}

func TestAKilledNodesSealGoesWithTheRig(t *testing.T) {
	r := rigtest.New(t, rig.Config{Hosts: 1, Origins: 1})
	must.Pass(t, r.Up(t.Context()))
	var seal string
	exists := func() bool { _, err := os.Stat(seal); return err == nil }
	poll.Wait{Limit: time.Minute, Every: 10 * time.Millisecond}.Until(t, "the node has a seal", func() bool {
		seal = records.LastRun(vfs.OS, r.Hosts[0].Data).SealPath(records.SharedMemory)
		return exists()
	})
	must.Pass(t, r.Close())
	if exists() {
		t.Errorf("%s is left", seal)
	}
}

func TestADaemonThatEndsByItselfIsReported(t *testing.T) {
	r, err := rig.New(t.Context(), rig.Config{Bin: rigtest.Binary(t), Hosts: 1, NodeFlags: []string{"--no-such-flag"}})
	must.Pass(t, err)
	defer r.Close()
	if err := r.Up(t.Context()); err == nil || !strings.Contains(err.Error(), "unknown flag --no-such-flag") {
		t.Errorf("got %v", err)
	}
}

func TestCorruptingOneOriginSparesTheOther(t *testing.T) {
	r := rigtest.New(t, rig.Config{})
	_, err := r.Publish(t.Context(), "rc", "gen:16MiB")
	must.Pass(t, err)
	contents := func(m *rig.Machine) (all []byte) {
		paths, _ := filepath.Glob(filepath.Join(m.Data, "[^r]*", "*")) // each has a reserve of its own
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			all = append(all, data...)
		}
		return all
	}
	sound := string(contents(r.Origins[0]))
	must.Pass(t, r.Origins[:1].Corrupt())
	if string(contents(r.Origins[0])) == sound || string(contents(r.Origins[1])) != sound {
		t.Error("the damage is not on the first origin alone")
	}
	if must.Pass(t, r.Origins[:1].Wipe()); len(contents(r.Origins[0])) != 0 {
		t.Error("a wiped store has files")
	}
}

// socketOn opens a UDP socket on a running machine's network.
func socketOn(t *testing.T, m *rig.Machine) net.PacketConn {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	must.Pass(t, err)
	defer home.Close()
	there, err := os.Open(fmt.Sprintf("/proc/%d/ns/net", m.PID()))
	must.Pass(t, err)
	defer there.Close()
	must.Pass(t, unix.Setns(int(there.Fd()), unix.CLONE_NEWNET))
	socket, err := net.ListenPacket("udp", m.Addr)
	must.Pass(t, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET), err)
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestCutsAndRates(t *testing.T) {
	r := rigtest.New(t, rig.Config{Hosts: 3, RackSize: 2, Namespaces: true})
	must.Pass(t, r.Up(t.Context()))
	a, b, c := socketOn(t, r.Hosts[0]), socketOn(t, r.Hosts[1]), socketOn(t, r.Hosts[2])
	arrivals := func(from, to net.PacketConn, packets int) (arrived int) {
		packet := make([]byte, 1400)
		for range packets {
			_, err := from.WriteTo(packet, to.LocalAddr())
			must.Pass(t, err, to.SetReadDeadline(time.Now().Add(300*time.Millisecond)))
			if _, _, err := to.ReadFrom(packet); err != nil {
				break
			}
			arrived++
		}
		return arrived
	}
	expect := func(when string, want [3]int) {
		t.Helper()
		if got := [3]int{arrivals(a, b, 1), arrivals(a, c, 1), arrivals(c, a, 1)}; got != want {
			t.Errorf("%s: within the rack, out of it and into it, %v arrived", when, got)
		}
	}
	must.Pass(t, r.Rack(0).Cut())
	expect("cut", [3]int{1, 0, 0})
	must.Pass(t, r.Rack(0).Heal(), r.Rack(0).CutTo(r.Rack(1)))
	expect("cut one way", [3]int{1, 0, 1})
	must.Pass(t, r.Rack(0).Heal(), r.Rack(1).Slow(0.01))
	if n := arrivals(a, c, 500); n == 0 || n > 150 {
		t.Errorf("%d packets crossed a slow link", n)
	}
	if must.Pass(t, r.Rack(1).Heal()); arrivals(a, c, 500) != 500 {
		t.Error("a healed link is still slow")
	}
	must.Pass(t, r.Close())
	if left, _ := filepath.Glob(fmt.Sprintf("/run/netns/*-%d-*", os.Getpid())); left != nil {
		t.Errorf("namespaces are left: %v", left)
	}
}
