package publish

import (
	"errors"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// givenAway is a catalogue whose origins have given every name to other bytes.
type givenAway struct{ noCatalogue }

func (givenAway) LookUp(name string) (store.Record, error) { return store.Record{Name: name}, nil }

func TestACommitIntoAStoreLooksItsNameUpAfterItsLongReading(t *testing.T) {
	disk := crashfs.New(1)
	commit, _ := mustRun(t, disk, stream("base", imagetest.Content(1, 1<<20)))
	commit.Name, commit.Parent, commit.Commit = "debug", commit.Digest, true
	to := must.Get(ToFarmStore(t.Context(), disk, "store", givenAway{}))
	defer to.Close()
	if _, err := to.Finish(t.Context(), commit); !errors.Is(err, store.ErrTaken) {
		t.Errorf("the commit gave %v", err)
	}
}
