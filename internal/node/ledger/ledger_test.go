package ledger

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestAGuestThatLostItsNodeIsTroubleUnlessItWaited(t *testing.T) {
	live := process.Of(os.Getpid())
	dead := live
	dead.Start++
	for name, c := range map[string]struct {
		guest                          process.ID
		returns, waited, kept, trouble bool
	}{
		"it may come back":      {guest: live},
		"it has ended":          {guest: dead, trouble: true},
		"it has lost the disk":  {guest: live, kept: true, trouble: true},
		"it waited, then ended": {guest: dead, returns: true, waited: true, kept: true},
		"it did not wait":       {guest: live, returns: true, trouble: true},
	} {
		l := Open(vfs.OS, filepath.Join(t.TempDir(), "ledger"))
		restart := func() {
			must.Do(l.Save())
			l = Open(l.disk, l.path)
		}
		l.Await([]process.ID{c.guest}, time.Now())
		restart()
		if c.returns {
			l.Arrived(c.guest, func() bool { return c.waited })
		}
		restart()
		if got := l.Trouble(!c.kept); (len(got) > 0) != c.trouble {
			t.Errorf("%s: the trouble is %v", name, got)
		}
	}
}

func TestAGuestsWaitRunsFromTheFirstRestartThatItMissed(t *testing.T) {
	guest, path := process.Of(os.Getpid()), filepath.Join(t.TempDir(), "ledger")
	for restart, want := range []int64{0, 0, 2} {
		l := Open(vfs.OS, path)
		l.Await([]process.ID{guest}, time.Unix(int64(restart), 0))
		if got := l.AwaitedSince().Unix(); got != want {
			t.Errorf("at restart %d the guest is awaited since restart %d", restart, got)
		}
		if restart == 1 {
			l.Arrived(guest, func() bool { return true })
		}
		must.Do(l.Save())
	}
}

func TestADamagedLedgerIsTrouble(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger")
	must.Do(os.WriteFile(path, nil, 0o600))
	if got := Open(vfs.OS, path).Trouble(true); len(got) != 1 || got[0].Kind != nodeapi.Unknown {
		t.Errorf("the trouble is %v", got)
	}
}
