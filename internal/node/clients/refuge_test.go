package clients

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestTheRefugeFollowsTheMarkersThatAreOwed(t *testing.T) {
	disk, refuge := crashfs.New(1), filepath.Join(t.TempDir(), "refuge")
	disk.SetHook(failing(syscall.EROFS, crashfs.Create, crashfs.Mkdir))
	restart := func(refuge string) *Set {
		return Load(disk, "/clients", refuge, func(Debt) {}, slog.New(slog.DiscardHandler))
	}
	first, _ := spawn(t)
	second, _ := spawn(t)
	s := restart(refuge)
	admitNow(s, first)
	if admitNow(s, second).MayWrite() == nil {
		t.Error("a process may write, though a crash of the host would leave no sign of it")
	}
	wantClients(t, restart(refuge), Client{first.PID, Barred, 0}, Client{second.PID, Writer, 0})
	must.Pass(t, os.Symlink(refuge, refuge+".link"))
	wantClients(t, restart(refuge+".link"))
	restart(refuge).Forget()
	if _, err := os.Stat(refuge); err == nil {
		t.Error("the refuge outlasts its clients")
	}
}
