package process

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"swarmboot/test/poll"
)

func TestAnIDEndsWithItsProcess(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "1000")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	id := Of(child.Process.Pid)
	successor, lastBoot, hidden := id, id, id
	successor.Start++
	lastBoot.Boot, hidden.Start = "another", 0
	if !id.Alive() || !hidden.Alive() || successor.Alive() || lastBoot.Alive() || Of(0).Alive() {
		t.Errorf("%+v is mistaken for another process", id)
	}
	if err := child.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	poll.Wait{Limit: time.Minute, Every: time.Millisecond}.Until(t, "a process that nobody has waited for counts as ended", func() bool { return !id.Alive() })
	if _ = child.Wait(); id.Alive() || hidden.Alive() {
		t.Error("an ended process counts as alive")
	}
}

func TestPeerIsTheProcessThatDialled(t *testing.T) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("unix", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if id, uid, err := Peer(conn); err != nil || uid != os.Geteuid() || id != Of(os.Getpid()) || id.Start == 0 {
		t.Errorf("got %+v, %v", id, err)
	}
}

func TestAnUnknownBootLeavesAProcessAlive(t *testing.T) {
	before, file := Of(os.Getpid()), bootFile
	bootFile = t.TempDir()
	knownBoot.Store(nil)
	during := Of(os.Getpid())
	if during.Boot != "" || !before.Alive() {
		t.Errorf("%+v counts as ended while the boot ID cannot be read", before)
	}
	bootFile = file
	if !during.Alive() || Boot() != before.Boot {
		t.Errorf("%+v counts as ended, or the failure is remembered, once the boot ID can be read", during)
	}
}
