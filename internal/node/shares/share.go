package shares

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"swarmboot/internal/disk/imagedisk"
	"swarmboot/internal/disk/sharefs"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// maxReaders bounds the threads whose VM a share remembers.
const maxReaders = 4096

// share is one mount, as the source of its server.
type share struct {
	set    *Set
	key    key
	record records.VM // of any VM that stands on its image
	server *sharefs.Server
	image  *imagedisk.Disk // for reads that no served VM can take

	// set.mu guards these.
	users    []*user       // the oldest first
	readers  map[int]*user // by thread
	recorder *boot.Boot
	wasRead  bool
	note     *os.File // nil unless systemd holds the share
}

func (sh *share) files() []sharefs.File {
	files := []sharefs.File{{Name: nodeapi.SharedDisk, Size: sh.record.ImageSize}}
	for _, part := range sh.record.PlacedParts() {
		files = append(files, sharefs.File{Name: part.Name, Offset: part.Offset, Size: part.Size})
	}
	return files
}

// add and drop need set.mu.
func (sh *share) add(u *user, vm VM) {
	sh.drop(func(old *user) bool { return old.request.VM == u.request.VM && old.unheld.Load() })
	if len(sh.users) == 0 && !sh.wasRead {
		sh.recorder = vm.Boot
	} else if vm.Boot != nil && vm.Boot != sh.recorder {
		vm.Boot.Withhold()
	}
	sh.users = append(sh.users, u)
	clear(sh.readers)
}

func (sh *share) drop(unwanted func(*user) bool) {
	before := len(sh.users)
	sh.users = slices.DeleteFunc(sh.users, unwanted)
	if len(sh.users) < before {
		clear(sh.readers)
		sh.store(false)
	}
}

// bootsOf returns the boot for which a thread's read counts, and any other that records it. Either may be nil.
func (sh *share) bootsOf(thread int) (reader, recorder *boot.Boot) {
	sh.set.mu.Lock()
	u, known := sh.readers[thread]
	var users []*user
	if !known {
		users = slices.Clone(sh.users)
	}
	sh.wasRead, recorder = true, sh.recorder
	sh.set.mu.Unlock()
	if len(users) > 0 {
		u = sh.find(thread, users)
		sh.remember(thread, u)
	}
	if u != nil {
		if vm, found := sh.set.vmOf(u.request); found {
			reader = vm.Boot
		}
	}
	if reader == recorder {
		return reader, nil
	}
	return reader, recorder
}

// find returns the user whose job or client a thread belongs to, or else the first.
func (sh *share) find(thread int, users []*user) *user {
	if len(users) == 1 {
		return users[0]
	}
	line := process.Of(process.OfThread(thread)).Lineage()
	for _, id := range line { // an inner job comes before the one around it
		for _, u := range users {
			if vm, found := sh.set.vmOf(u.request); found && vm.Has(id.PID) {
				return u
			}
		}
	}
	return users[0]
}

func (sh *share) remember(thread int, u *user) {
	sh.set.mu.Lock()
	defer sh.set.mu.Unlock()
	if len(sh.readers) >= maxReaders {
		clear(sh.readers)
	}
	if slices.Contains(sh.users, u) {
		sh.readers[thread] = u
	}
}

// Lend implements sharefs.Source.
func (sh *share) Lend(thread int, off, length int64, use func(parts [][]byte)) bool {
	reader, recorder := sh.bootsOf(thread)
	lend := sh.image.Lend
	if reader != nil {
		lend = reader.LendShared
	}
	lent := lend(off, length, func(parts [][]byte, _ bool) { use(parts) })
	if lent && recorder != nil {
		recorder.NoteShared(off, length)
	}
	return lent
}

// ReadAt implements sharefs.Source.
func (sh *share) ReadAt(ctx context.Context, thread int, p []byte, off int64) error {
	reader, recorder := sh.bootsOf(thread)
	defer time.AfterFunc(originapi.SlowRead, func() {
		if reader != nil {
			reader.NoteSlowFile(sh.describe(off))
		}
		sh.tell(nodeapi.Stall, "a read of %s has waited for over 2 s", sh.describe(off))
	}).Stop()
	wait := func(try func(context.Context, []byte, int64) error) error {
		for backoff := (retry.Backoff{Pause: 50 * time.Millisecond, Max: time.Second}); ; {
			err := try(ctx, p, off)
			if err == nil || ctx.Err() != nil {
				return err
			}
			sh.tell(nodeapi.FailedReads, "%s cannot be read, so its guests wait: %.200v", sh.describe(off), err)
			if !retry.Sleep(ctx, backoff.Next()) {
				return err
			}
		}
	}
	if reader == nil {
		return wait(sh.image.ReadAt)
	}
	err := reader.ReadShared(wait)
	if err == nil && recorder != nil {
		recorder.NoteShared(off, int64(len(p)))
	}
	return err
}

// describe names the file that has an offset.
func (sh *share) describe(off int64) string {
	for _, part := range slices.Backward(sh.record.PlacedParts()) {
		if off >= part.Offset {
			return "the part " + part.Name
		}
	}
	return "the shared file " + nodeapi.SharedDisk
}

// tell makes something the trouble of every user, since any of their guests may be waiting for the same page.
func (sh *share) tell(kind nodeapi.TroubleKind, format string, args ...any) {
	sh.set.mu.Lock()
	users := slices.Clone(sh.users)
	sh.set.mu.Unlock()
	for _, u := range users {
		if vm, found := sh.set.vmOf(u.request); found {
			vm.Trouble(nodeapi.Trouble{Kind: kind, Message: fmt.Sprintf(format, args...)})
		}
	}
}
