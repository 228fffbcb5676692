package cache

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestBadConfigIsRefused(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{{Limit: MinLimit}, {Dir: t.TempDir(), Limit: MinLimit - 1}} {
		if _, err := Open(config); err == nil {
			t.Errorf("%+v was accepted", config)
		}
	}
}

func TestAWarmRestartLosesNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 8<<20)
		all := r.fill(1, 200, 9000, Used)
		maps.Copy(all, r.fill(2, 300, 8, Share))
		maps.Copy(all, r.fill(3, 1, piece.MaxStored, Relayed))
		must.Pass(t, r.Close())
		if r.hits(all) != 0 {
			t.Fatal("a closed cache answered")
		}
		r = openRig(t, disk.Crash(), 8<<20)
		r.holds(all)
		if settle(); len(r.claims()) != len(all) || len(r.Durable(1000)) != len(all) || r.Stats().Damaged != 0 {
			t.Fatalf("%d of %d pieces are advertised; %+v", len(r.claims()), len(all), r.Stats())
		}
		r.holds(all)
	})
}

func TestDurableListsTheNewestFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, crashfs.New(1), MinLimit)
		r.fill(1, 20, 100, Used)
		newest := r.fill(2, 3, 100, Used)
		settle()
		r.fill(3, 3, 100, Used) // not yet synced
		if got := r.Durable(3); !maps.EqualFunc(newest.only(got), newest, bytes.Equal) {
			t.Fatal(got)
		}
	})
}

func TestEvictionGoesByWorth(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 4 << 20
		disk := crashfs.New(1)
		disk.SetCapacity(limit)
		r := openRig(t, disk, limit)
		share, used := r.fill(1, 40, 20000, Share), r.fill(2, 80, 20000, Used)
		r.fill(3, 200, 20000, Relayed)
		r.holds(share)
		r.holds(used)
		r.fill(4, 400, 20000, Used)
		settle()
		r.holds(share)
		if stats := r.Stats(); r.hits(used) != 0 || stats.WriteErrors != 0 || stats.Bytes != disk.Used() ||
			stats.Bytes < limit*3/4 || int(stats.Pieces) != len(r.claims()) {
			t.Fatalf("%d advertised, %d bytes on disk; %+v", len(r.claims()), disk.Used(), stats)
		}
		r.fill(5, 800, 100000, Used)
		if r.hits(share) != 0 {
			t.Fatal("a share that nobody reads stays for ever")
		}
	})
}

func TestEvictionSparesWhatIsRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, crashfs.New(1), 4<<20)
		hot := r.fill(1, 39, 20000, Used) // three whole segments: that is the unit of eviction
		for seed := range uint64(20) {
			r.fill(2+seed, 30, 20000, Used)
			r.holds(hot)
		}
	})
}

func TestALowerLimitShrinksTheCache(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r := openRig(t, disk, 8<<20)
		all := r.fill(1, 300, 20000, Used)
		must.Pass(t, r.Close())
		r = openRig(t, disk, 2<<20)
		if disk.Used() > 2<<20 || r.hits(all) < 50 {
			t.Fatalf("%d bytes on disk; %+v", disk.Used(), r.Stats())
		}
	})
}

func TestNamesThatShareAKeyAreNotConfused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, crashfs.New(1), MinLimit)
		all := r.fill(1, 1, 100, Used)
		twin := slices.Collect(maps.Keys(all))[0]
		twin[31]++
		r.Put(twin, []byte("other"), Used)
		if _, ok := r.Get(twin, nil); ok || r.Has(twin) {
			t.Fatal("a name was taken for another")
		}
		r.holds(all)
	})
}

func TestAnyHistoryMatchesAMap(t *testing.T) {
	t.Parallel()
	var stored [][]byte
	all := pieces{}
	for i := range 60 {
		stored = append(stored, randomBytes(uint64(i), 8+i*i*40))
		all[piece.Sum(stored[i])] = stored[i]
	}
	rapid.Check(t, func(draw *rapid.T) {
		steps := rapid.SliceOfN(rapid.Uint64(), 40, 120).Draw(draw, "steps")
		synctest.Test(t, func(t *testing.T) {
			disk := crashfs.New(steps[0])
			r := openRig(t, disk, MinLimit)
			for i, seed := range steps {
				random := rand.New(rand.NewPCG(seed, uint64(i)))
				one := stored[random.IntN(len(stored))]
				switch name := piece.Sum(one); random.IntN(16) {
				case 0:
					settle()
					claimed := all.only(r.claims())
					disk = disk.Crash()
					r = openRig(t, disk, MinLimit)
					r.holds(claimed)
				case 1:
					r.forgetMemory()
					r.hits(all)
				case 2:
					r.Recheck(name)
				case 3, 4, 5:
					time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
				default:
					synctest.Wait()
					r.Put(name, one, Worth(random.IntN(worths)))
					r.holds(pieces{name: one})
				}
				if disk.Used() > MinLimit {
					t.Fatalf("%d bytes on disk", disk.Used())
				}
			}
		})
	})
}

func TestConcurrentUseOfARealDisk(t *testing.T) {
	t.Parallel()
	c, err := Open(Config{Dir: t.TempDir(), Limit: 16 << 20})
	must.Pass(t, err)
	defer c.Close()
	var stored [][]byte
	var names []piece.Name
	for i := range 1000 {
		stored = append(stored, randomBytes(uint64(i), 1+i*64))
		names = append(names, piece.Sum(stored[i]))
	}
	var users sync.WaitGroup
	for seed := range uint64(6) {
		users.Go(func() {
			random, buf := rand.New(rand.NewPCG(seed, 0)), make([]byte, piece.MaxStored)
			for range 3000 {
				i := random.IntN(len(names))
				switch got, ok := c.Get(names[i], buf); {
				case !ok:
					c.Put(names[i], stored[i], Worth(i%worths))
				case !bytes.Equal(got, stored[i]):
					t.Error("wrong bytes")
				case i%50 == 0:
					c.Recheck(names[i])
				}
			}
		})
	}
	users.Wait()
	if stats := c.Stats(); stats.Damaged != 0 || stats.WriteErrors != 0 {
		t.Fatalf("%+v", stats)
	}
}
