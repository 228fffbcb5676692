package cache

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const testDir = "cache"

// pieces maps names to stored bytes.
type pieces map[piece.Name][]byte

func randomBytes(seed uint64, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	stored := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(stored)
	return stored
}

// rig is a cache in a synctest bubble, and what it has advertised.
type rig struct {
	*Cache
	t          *testing.T
	reports    sync.Mutex
	advertised map[piece.Name]bool
}

// someAreInMemory mixes direct writes with ordinary ones.
func someAreInMemory(name piece.Name) bool { return name[0]%4 != 0 }

func openRig(t *testing.T, disk vfs.FS, limit int64, changes ...func(*Config)) *rig {
	r := &rig{t: t, advertised: map[piece.Name]bool{}}
	report := func(names []piece.Name) {
		r.reports.Lock()
		defer r.reports.Unlock()
		for _, name := range names {
			r.advertised[name] = true
		}
	}
	config := Config{FS: disk, Dir: testDir, Limit: limit, InMemory: someAreInMemory, Precedence: new(Precedence), OnDurable: report}
	for _, change := range changes {
		change(&config)
	}
	var err error
	r.Cache, err = Open(config)
	must.Pass(t, err)
	t.Cleanup(func() { _ = r.Close() })
	return r
}

// claims lists the pieces that have been advertised, and that a new subscriber would still be told of.
func (r *rig) claims() []piece.Name {
	listed := r.Durable(1 << 20)
	r.reports.Lock()
	defer r.reports.Unlock()
	return slices.DeleteFunc(listed, func(name piece.Name) bool { return !r.advertised[name] })
}

// everClaimed lists all that has been advertised. Nothing takes an advertisement back.
func (r *rig) everClaimed() []piece.Name {
	r.reports.Lock()
	defer r.reports.Unlock()
	return slices.Collect(maps.Keys(r.advertised))
}

// fill puts count new pieces at a pace that a healthy disk follows.
func (r *rig) fill(seed uint64, count, size int, worth Worth) pieces {
	added := pieces{}
	for i := range uint64(count) {
		stored := randomBytes(seed<<32|i, size)
		added[piece.Sum(stored)] = stored
		r.Put(piece.Sum(stored), stored, worth)
		time.Sleep(7 * time.Millisecond)
	}
	return added
}

// settle lets every retry, sync and report happen.
func settle() {
	time.Sleep(2 * time.Second)
	synctest.Wait()
}

// hits counts the pieces that can be read, and fails on a wrong one.
func (r *rig) hits(all pieces) (n int) {
	r.t.Helper()
	for name, want := range all {
		if got, ok := r.Get(name, nil); ok {
			if n++; !bytes.Equal(got, want) {
				r.t.Fatalf("wrong bytes for %s", name)
			}
		}
	}
	return n
}

func (r *rig) holds(all pieces) {
	r.t.Helper()
	if n := r.hits(all); n != len(all) {
		r.t.Fatalf("%d of %d pieces can be read; %+v", n, len(all), r.Stats())
	}
}

// forgetMemory sends later reads to the disk.
func (r *rig) forgetMemory() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.recent.pieces)
}

func (p pieces) only(names []piece.Name) pieces {
	some := pieces{}
	for _, name := range names {
		some[name] = p[name]
	}
	return some
}
