package origin

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestALogThatLosesIsSetAsideAndStopsTheFarmThroughRestarts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		r.publish("good", numbered(1))
		r.publishTagged("bad", numbered(2), "latest")
		older := r.backup()
		must.Pass(t, r.tagLatest("good", 0))
		newer, s := r.backup(), r.origins[1]
		r.restore(older)
		r.publish("other", numbered(3))

		s.stop()
		s.disk = newer[1]
		saves := 0
		s.hangOn(func(op crashfs.Op) bool { // It dies once it has saved the other's log, and so before it can propose anything.
			if op.Kind == crashfs.Rename && strings.HasPrefix(op.Path, "/store/log.json") {
				saves++
				return saves > 1
			}
			return false
		})
		s.start()
		eventually(t, "it has taken the other's log", func() bool { return s.farm.Status().Awake })
		r.stop()
		r.start()
		eventually(t, "the log has the loss", func() bool { return r.origins[0].catalog.CheckHistory() != nil })
		wantWords(t, errors.New(fmt.Sprint(s.Health().Problems)), "tag good latest")
		must.Pass(t, r.client(keys.Publisher).Pardon(t.Context()))
		r.wantTag("other", "other")
		if kept := must.Get(s.disk.ReadDir("/store/lost-logs")); len(kept) != 1 {
			t.Errorf("it has kept %d logs", len(kept))
		}
	})
}

func TestADiskFromBeforeARestoreRemovesNoLaterImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		r.publish("base", numbered(1))
		older := r.backup()
		r.publish("rc", numbered(2))
		must.Pass(t, r.remove("rc"))
		r.emptyTrash()
		before, s := r.backup(), r.origins[1]
		r.restore(older)
		must.Pass(t, r.client(keys.Publisher).Pardon(t.Context()))
		r.publish("rc", numbered(3))
		s.startOn(before[1])
		r.settle()
		must.Pass(t, s.shelf.Reconcile())
		r.wantTag("rc", "rc")
		r.awaitCopies("rc")
	})
}

// givenUpRemoval returns a pair that has the image rc, and its one origin that is off. That has removed rc, and given its log up.
func givenUpRemoval(t *testing.T) (*rig, *site) {
	r := newRig(t, 2)
	r.publish("rc", numbered(1))
	older, s := r.backup(), r.origins[1]
	must.Pass(t, r.remove("rc"))
	r.emptyTrash()
	before := s.backup()
	r.restore(older)
	must.Pass(t, before.Remove("/store/log.json"), before.Remove("/store/state.json"))
	s.stop()
	s.disk = before
	return r, s
}

func TestAMemberThatHasGivenUpItsLogRemovesNothing(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r, _ := givenUpRemoval(t)
		r.start()
		r.emptyTrash()
		r.wantTag("rc", "rc")
		r.awaitCopies("rc")
	})
}

func TestAMemberThatIsKilledAsItGivesUpItsLogRemovesNothing(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r, s := givenUpRemoval(t)
		var deleting atomic.Bool
		s.hangOn(func(op crashfs.Op) bool {
			if op.Kind == crashfs.Remove && op.Path == "/store/removed/rc" {
				deleting.Store(true)
			}
			return deleting.Load() && op.Path == "/store/removed/rc"
		})
		s.start()
		eventually(t, "it is about to delete the tombstone, and has saved all that it can", func() bool {
			_, _, unsaved := raftlog.Load(s.disk, s.dir, catalog.New(time.Now))
			return deleting.Load() && (unsaved == nil || strings.Contains(fmt.Sprint(s.farm.Status().Problem), "cannot save"))
		})
		s.stop()
		r.start()
		must.Pass(t, s.shelf.Reconcile())
		r.wantTag("rc", "rc")
		r.awaitCopies("rc")
	})
}

func TestAMemberOfAnotherFarmConfirmsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.publishAndRemove("rc")
		peer := originclient.NewPeer(r.origins[0].addr, r.ring)
		defer peer.Close()
		_, err := peer.Confirm(t.Context(), originapi.Confirmation{Name: "rc", Receipt: catalog.Receipt{Farm: "another"}})
		wantRetry(t, err)
	})
}

func TestALoneOriginRepairsItsLogFromTheSecondCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 1)
		s := r.origins[0]
		for i, file := range []string{"log.json", "log-copy/state.json", "state.json", "log-copy/log.json"} {
			name := fmt.Sprint("rc", i)
			r.publishTagged(name, tinyImage, "latest")
			s.stop()
			must.Pass(t, vfs.ReplaceFile(s.disk, "/store/"+file, []byte("rot"), 0o666))
			r.start()
			r.wantTag("latest", name)
		}
	})
}

func TestAMemberThatCannotReadItsLogTakesAnothers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publishTagged("rc", tinyImage, "latest")
		r.stop()
		r.origins[0].failWith(syscall.EIO, func(op crashfs.Op) bool {
			return op.Kind == crashfs.Read && (op.Path == "/store/log.json" || op.Path == "/store/catalog.json")
		})
		r.start()
		r.wantTag("latest", "rc")
	})
}

func TestALoneOriginHasTheTombstoneWhenItAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		for _, name := range []string{"rc1", "rc2", "rc3"} { // The timer cannot come in between each time.
			r.publish(name, tinyImage)
			must.Pass(t, r.remove(name))
			_, err := r.origins[0].store.Image(name)
			wantError(t, err, store.ErrRemoved)
		}
	})
}

func TestALoneOriginHasMarkedItsFolderWhenItAnswersTheFirstChange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for range 3 { // The timer cannot come in between each time.
			r := newRig(t, 1)
			r.publish("rc", tinyImage)
			if s := r.origins[0]; !catalog.Marked(s.disk, s.dir) {
				t.Fatal("the loss of its log would look like a new farm")
			}
		}
	})
}

func TestOneOfAPairHasMarkedItsFolderWhenTheFirstChangeIsAnswered(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for range 3 {
			r := newRig(t, 2)
			r.publish("rc", tinyImage)
			if !slices.ContainsFunc(r.origins, func(s *site) bool { return catalog.Marked(s.disk, s.dir) }) {
				t.Fatal("the loss of both logs would look like a new farm")
			}
		}
	})
}

func TestAMistypedNameIsNotFoundWhileAnOriginIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		r.origins[0].stop()
		_, err := r.gives("cr")
		wantError(t, err, store.ErrNotFound)
	})
}

func TestAnOriginThatHasYetToWakeCallsNoImageRemoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publishAndRemove("rc")
		s := r.origins[0]
		must.Pass(t, s.farm.Rewrite(t.Context()))
		r.stop()
		s.start()
		_, lookUp := r.gives("rc")
		_, hold := s.readable(originapi.Hold{Name: "rc"})
		wantRetry(t, lookUp)
		wantRetry(t, hold)
	})
}
