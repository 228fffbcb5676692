package overlay

import (
	"math/rand/v2"
	"testing"

	"swarmboot/internal/lab/trace"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// foreseen replays writes and flushes. It counts the syncs that were started for the very next request, those started in vain, and the flushes of something new.
func foreseen(t *testing.T, ops trace.Trace) (right, wrong, flushes int) {
	disk, p := created(t, 1), make([]byte, 4<<20)
	d := must.Get(Open(disk, dir, image, Options{Size: benchSize}))
	defer d.Close()
	d.policy.padding = 0 // it only slows the test
	started, written := 0, 0
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.StartSync {
			started++
		}
		return nil
	})
	for _, op := range ops {
		switch op.Kind {
		case trace.Write:
			wrong, started, written = wrong+started, 0, 1
			must.Pass(t, d.WriteAt(p[:op.Length], op.Offset))
		case trace.Flush:
			right, flushes, started, written = right+started, flushes+written, 0, 0
			must.Pass(t, d.Flush())
		}
	}
	return right, wrong, flushes
}

func TestMostFlushesOfARealBootAreForeseen(t *testing.T) {
	t.Parallel()
	boot := must.Get(trace.Load("../../../testdata/boots/traces/rc2-rebuilt/22.csv.gz"))
	if right, wrong, flushes := foreseen(t, boot); right < flushes*2/3 || wrong > flushes/10 {
		t.Errorf("%d of %d flushes were foreseen, and %d guesses were wrong", right, flushes, wrong)
	}
}

func TestAGuestThatFlushesAtRandomIsSeldomGuessedAt(t *testing.T) {
	var ops trace.Trace
	random := rand.New(rand.NewPCG(1, 1))
	for i := range int64(2000) {
		if ops = append(ops, trace.Op{Kind: trace.Write, Offset: i * 512, Length: 512}); random.IntN(5) < 2 {
			ops = append(ops, trace.Op{Kind: trace.Flush})
		}
	}
	if _, wrong, flushes := foreseen(t, ops); wrong > flushes/20 {
		t.Errorf("%d wrong guesses for %d flushes", wrong, flushes)
	}
}
