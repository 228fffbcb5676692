package gate

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/test/must"
)

func TestMembersLeaveDescriptorsForFiles(t *testing.T) {
	const limit = 256
	var usual unix.Rlimit
	must.Pass(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &usual), unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: usual.Max}))
	defer func() { must.Pass(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &usual)) }()
	p := newPort(t, true)
	first, members := p.member(), 0
	for conn := first; served(conn) == nil; conn = p.member() {
		members++
		if err := openFiles(4); err != nil {
			t.Fatalf("with %d members: %v", members, err)
		}
	}
	if members < limit/4 || served(first) != nil {
		t.Errorf("%d members got in, or the first was dropped", members)
	}
}

// openFiles has that many open at once.
func openFiles(count int) error {
	for range count {
		file, err := os.Open(os.DevNull)
		if err != nil {
			return err
		}
		defer file.Close()
	}
	return nil
}
