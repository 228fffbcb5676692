package snapshot

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

// N3563: a standalone run could hang for ever in adding a part of its own to its epoll set. A pipe can join such a set too.
func TestAPartThatIsBeingReadIsInNoEpollSet(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	must.Pass(t, unix.Mkfifo(path, 0o600))
	await := startReading(path)
	fd := must.Get(unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0))
	pipe, sent := os.NewFile(uintptr(fd), path), make([]byte, 2*must.Get(unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)))
	must.Get(pipe.Write(sent)) // which returns only once the reading has begun
	var stat unix.Stat_t
	must.Pass(t, unix.Fstat(fd, &stat))
	for _, name := range must.Get(filepath.Glob("/proc/self/fdinfo/*")) {
		info, _ := os.ReadFile(name) // the listing's own descriptor has gone
		if strings.Contains(string(info), fmt.Sprintf(" ino:%x sdev:%x\n", stat.Ino, unix.Major(stat.Dev)<<20|unix.Minor(stat.Dev))) {
			t.Errorf("the part is in this set:\n%s", info)
		}
	}
	must.Pass(t, pipe.Close())
	if got := must.Get(await(t.Context())); len(got) != len(sent) {
		t.Errorf("it has read %d bytes of %d", len(got), len(sent))
	}
}
