package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// refuge goes by the disk's socket, since whoever loses that is no longer its client.
func (n *Node) refuge(record records.VM) string {
	if n.config.Refuge == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(n.socket(record)))
	return filepath.Join(n.config.Refuge, fmt.Sprintf("swarmboot-%x", sum[:16]))
}

// refugeFile tells the next run whether it can know of every client; see docs/formats/vm.md.
const refugeFile = "refuge"

const refugeVersion = "v1 " // the debt follows

// refugeNote is that file. It stays open, so that a debt can be noted when no file can be made or renamed.
type refugeNote struct {
	reserve *records.Reserve
	// What this run has: no process outlasts its boot, and a file system that fails altogether is mounted anew.
	boot, refuge, mounting string

	mu   sync.Mutex
	file *os.File // nil if there is none

	debts            map[string]clients.Debt // by VM
	inherited, noted clients.Debt            // the last run's, and the file's
}

// openRefugeNote also reports whether the last run, unless it stopped with nothing owed, may have had clients of which no sign is left.
func (n *Node) openRefugeNote() (lost bool) {
	var system unix.Statfs_t
	_ = unix.Statfs(n.config.Refuge, &system) // one that is missing takes no marker either
	r := &refugeNote{reserve: n.reserve, boot: process.Boot(), refuge: fmt.Sprintf("%x.%x", uint32(system.Fsid.Val[0]), uint32(system.Fsid.Val[1])),
		mounting: vfs.OS.Mounting(n.path()), debts: map[string]clients.Debt{}}
	n.refugeNote = r
	n.onClose(r.close)
	file, err := os.OpenFile(n.path(refugeFile), os.O_RDWR, 0)
	if err != nil {
		return false
	}
	r.file = file
	text, _ := io.ReadAll(file)
	return r.lostSince(string(text))
}

// lostSince also inherits the debt.
func (r *refugeNote) lostSince(last string) bool {
	line, _, _ := strings.Cut(last, "\n")
	words, known := strings.CutPrefix(line, refugeVersion)
	was := strings.Split(words, " ")
	if !known || len(was) != 4 || len(was[0]) != 1 || was[1] != r.boot {
		return false
	}
	owed := clients.Debt(was[0][0] - '0')
	r.inherited, r.noted = owed, owed
	return owed == clients.OnlyInMemory || was[2] != r.refuge && (owed == clients.InRefuge || was[3] != r.mounting)
}

// owe notes a disk's debt. The file has the worst of all, and also the last run's until write.
func (r *refugeNote) owe(vm string, debt clients.Debt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.debts[vm] = debt
	if debt == clients.NoDebt {
		delete(r.debts, vm)
	}
	worst := r.worst()
	if worst == r.noted {
		return
	}
	r.noted = worst
	_ = r.reserve.Do(func() error { // it fails if the whole file system has, which the mounting will show
		_, err := r.file.WriteAt([]byte{'0' + byte(worst)}, int64(len(refugeVersion)))
		return err
	})
}

// worst needs r.mu.
func (r *refugeNote) worst() clients.Debt {
	worst := r.inherited
	for _, debt := range r.debts {
		worst = max(worst, debt)
	}
	return worst
}

// write makes the file speak for this run, which must have noted what it presumes of the last.
func (r *refugeNote) write(path string) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inherited = clients.NoDebt
	r.noted = r.worst()
	if r.file == nil {
		r.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
	}
	line := fmt.Appendf(nil, "%s%d %s %s %s\n", refugeVersion, r.noted, r.boot, r.refuge, r.mounting)
	old := make([]byte, len(line))
	_, _ = r.file.ReadAt(old, 0) // it may be shorter
	if string(old) == string(line) {
		return nil
	}
	_, err = r.file.WriteAt(line, 0)
	return errors.Join(err, r.file.Sync(), vfs.OS.SyncDir(filepath.Dir(path)))
}

func (r *refugeNote) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	_ = r.file.Close() // there may be none
	return nil
}
