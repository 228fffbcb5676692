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

// debt is the worst that has become of a client's marker in one run.
type debt byte

const (
	noDebt debt = '0' + iota
	inRefuge
	onlyInMemory
)

const refugeVersion = "v1 " // the debt follows

// refugeNote is that file. It stays open, so that a debt can be noted when no file can be made or renamed.
type refugeNote struct {
	reserve *records.Reserve
	// What this run has: no process outlasts its boot, and a file system that fails altogether is mounted anew.
	boot, refuge, mounting string

	mu   sync.Mutex
	file *os.File // nil if there is none
	debt debt
}

// openRefugeNote also reports whether the last run, unless it stopped with nothing owed, may have had clients of which no sign is left.
func (n *Node) openRefugeNote() (lost bool) {
	var system unix.Statfs_t
	_ = unix.Statfs(n.config.Refuge, &system) // one that is missing takes no marker either
	r := &refugeNote{reserve: n.reserve, boot: process.Boot(), refuge: fmt.Sprintf("%x.%x", uint32(system.Fsid.Val[0]), uint32(system.Fsid.Val[1])),
		mounting: vfs.OS.Mounting(n.path()), debt: noDebt}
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

func (r *refugeNote) lostSince(last string) bool {
	line, _, _ := strings.Cut(last, "\n")
	words, known := strings.CutPrefix(line, refugeVersion)
	was := strings.Split(words, " ")
	if !known || len(was) != 4 || len(was[0]) != 1 || was[1] != r.boot {
		return false
	}
	owed := debt(was[0][0])
	return owed == onlyInMemory || was[2] != r.refuge && (owed == inRefuge || was[3] != r.mounting)
}

// owe notes that a marker could not be made, and whether the refuge has it.
func (r *refugeNote) owe(sheltered bool) {
	now := onlyInMemory
	if sheltered {
		now = inRefuge
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if now <= r.debt {
		return
	}
	r.debt = now
	_ = r.reserve.Do(func() error { // it fails if the whole file system has, which the mounting will show
		_, err := r.file.WriteAt([]byte{byte(now)}, int64(len(refugeVersion)))
		return err
	})
}

// write makes the file speak for this run, which must have noted what it presumes of the last.
func (r *refugeNote) write(path string) (err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.file == nil {
		r.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
	}
	line := fmt.Appendf(nil, "%s%c %s %s %s\n", refugeVersion, r.debt, r.boot, r.refuge, r.mounting)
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
