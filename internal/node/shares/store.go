package shares

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"

	"swarmboot/internal/disk/sharefs"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/vfs"
)

// This file has systemd hold a share between two runs of the node.

// note is what the next run needs beside the mount. It lies in memory, as docs/formats/share.md describes.
type note struct {
	Version int                `json:"version"`
	UID     int                `json:"uid"`
	Users   []nodeapi.ShareUse `json:"users"`
}

const noteVersion, maxNote = 1, 1 << 24

func (k key) name() string {
	return fmt.Sprintf("%.8x", sha256.Sum256(fmt.Appendln(nil, k.uid, k.mount)))
}

// store brings the share's note up to date, if it has or now needs one. It needs set.mu. After a failure the holders remain.
func (sh *share) store(needed bool) {
	fresh := sh.note == nil
	if sh.set.Store == nil || fresh && !needed {
		return
	}
	if fresh {
		file, err := vfs.MemoryFile("share's note")
		if err != nil {
			return
		}
		sh.note = file
	}
	n := note{Version: noteVersion, UID: sh.key.uid}
	for _, u := range sh.users {
		n.Users = append(n.Users, u.request)
	}
	text, _ := json.Marshal(n) // it is plain data
	_, _ = sh.note.WriteAt(text, 0)
	if m := sh.server.Mount(); fresh {
		sh.set.Store.Keep(sh.key.name(), m.Device, m.Table, int(sh.note.Fd()))
	}
}

// unstore follows the share's end, or the node's. It needs set.mu.
func (sh *share) unstore() {
	if sh.note == nil {
		return
	}
	if sh.set.Tasks.Context().Err() == nil {
		sh.set.Store.Drop(sh.key.name())
	}
	sh.note.Close()
	sh.note = nil
}

// Restore serves the shares that systemd has held. The VMs must have been restored.
func (s *Set) Restore() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, fds := range s.Store.TakeKept() {
		if !s.restore(fds) {
			s.Store.Drop(name)
		}
	}
}

// restore takes the descriptors over.
func (s *Set) restore(fds []int) bool {
	m, rest := sharefs.Find(fds)
	var n note
	var file *os.File
	for _, fd := range rest {
		file.Close()
		file = os.NewFile(uintptr(fd), "note")
	}
	_ = json.NewDecoder(io.NewSectionReader(file, 0, maxNote)).Decode(&n) // A longer note's end may follow. A bad one has no version.
	n.Users = slices.DeleteFunc(n.Users, func(request nodeapi.ShareUse) bool { _, found := s.vmOf(request); return !found })
	var sh *share
	if n.Version != noteVersion || len(n.Users) == 0 {
		m.Close()
	} else {
		vm, _ := s.vmOf(n.Users[0])
		sh = s.start(key{n.UID, n.Users[0].Mount}, n.Users[0], vm.Record, m)
	}
	if sh == nil {
		file.Close()
		return false
	}
	sh.note, sh.wasRead = file, true
	for _, request := range n.Users {
		u := &user{request: request}
		u.unheld.Store(true)
		sh.users = append(sh.users, u)
	}
	return true
}
