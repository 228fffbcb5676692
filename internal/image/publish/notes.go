package publish

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const (
	noteVersion = 1
	noteSuffix  = ".note"
	maxNotes    = 256
)

// A note says that a disk on this machine was published as an image. Losing one costs only a whole reading.
type note struct {
	source.Fingerprint
	Name    string     `json:"name"`
	Digest  piece.Name `json:"digest"`
	Cutting int        `json:"cutting"`
}

// notes has the newest first.
type notes []note

// notesFolder is where the notes lie, or "" for nowhere.
type notesFolder string

// files returns the paths of the notes, the newest first. A false note would put other bytes under a name, so a
// folder that another user can write has none.
func (f notesFolder) files() (paths []string, usable bool) {
	folder := string(f)
	var stat unix.Stat_t
	if unix.Stat(folder, &stat) != nil || int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0 {
		return nil, false
	}
	entries, err := os.ReadDir(folder)
	for _, entry := range slices.Backward(entries) {
		if strings.HasSuffix(entry.Name(), noteSuffix) {
			paths = append(paths, filepath.Join(folder, entry.Name()))
		}
	}
	return paths, err == nil
}

func (f notesFolder) read() (all notes) {
	paths, _ := f.files()
	for _, path := range paths {
		if n, err := statefile.Read[note](vfs.OS, path, noteVersion); err == nil && isKnown(n.Cutting) {
			all = append(all, n)
		}
	}
	return all
}

// write records that a disk, which has been proven, is an image. It is only an aid, so it may fail.
func (f notesFolder) write(disk source.Fingerprint, r store.Record) {
	if disk.Empty() || os.MkdirAll(string(f), 0o700) != nil {
		return
	}
	earlier, usable := f.files()
	if !usable {
		return
	}
	_ = statefile.Write(vfs.OS, filepath.Join(string(f), fmt.Sprintf("%016x-%d%s", time.Now().UnixNano(), os.Getpid(), noteSuffix)), noteVersion,
		note{Fingerprint: disk, Name: r.Name, Digest: r.Digest, Cutting: r.Cutting})
	for _, old := range earlier[min(len(earlier), maxNotes-1):] {
		_ = os.Remove(old)
	}
}

// image returns the note's image, or nil unless a destination has it under the same name and lets its index be read.
func (n note) image(ctx context.Context, to Destination) *baseImage {
	r, err := to.Image(ctx, n.Name)
	if err != nil || r.Digest != n.Digest {
		return nil
	}
	base := newBaseImage(ctx, to, r)
	if _, err := base.lookup(nil, 0, 1); err != nil {
		return nil
	}
	return base
}
