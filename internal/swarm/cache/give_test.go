package cache

import (
	"bytes"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
)

const givenSize = 20000

// linkBuffer copies a piece into a buffer such as a link reads into.
func linkBuffer(stored []byte) []byte {
	buf := piece.NewBuffer(len(stored))
	copy(buf, stored)
	return buf
}

func (r *rig) give(all pieces) {
	for name, stored := range all {
		r.Give(name, linkBuffer(stored), Used)
	}
}

func newPieces(seed uint64, count int) pieces {
	all := pieces{}
	for i := range uint64(count) {
		stored := randomBytes(seed<<32|i, givenSize)
		all[piece.Sum(stored)] = stored
	}
	return all
}

// reuseBuffers overwrites what has been recycled, as the next pieces to arrive would.
func reuseBuffers() {
	for range 200 {
		clear(piece.NewBuffer(givenSize))
	}
}

func TestWhatWasReadOutlivesAGivenBuffer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r, all, read := openRig(t, disk, 8<<20), newPieces(1, 20), pieces{}
		r.give(all)
		for name := range all {
			read[name], _ = r.Get(name, nil)
		}
		settle()
		reuseBuffers()
		for name, want := range all {
			if !bytes.Equal(read[name], want) {
				t.Fatalf("the bytes of %s changed under their reader", name)
			}
		}
		r.holds(all)
		openRig(t, disk.Crash(), 8<<20).holds(all)
	})
}

func TestAGivenBufferIsKeptUntilItIsWritten(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		disk := crashfs.New(1)
		r, all := openRig(t, disk, 8<<20), newPieces(2, 20)
		disk.SetHook(func(crashfs.Op) error { return syscall.EIO })
		r.give(all)
		settle()
		reuseBuffers()
		r.holds(all)
		disk.SetHook(nil)
		settle()
		openRig(t, disk.Crash(), 8<<20).holds(all)
	})
}

func TestASharedSliceIsNeverRecycled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, all := openRig(t, crashfs.New(1), 8<<20), newPieces(3, 20)
		var shared [][]byte
		put := func(all pieces) {
			for name, stored := range all {
				buf := linkBuffer(stored)
				shared = append(shared, buf)
				r.Put(name, buf, Used)
			}
		}
		neverGiven := newPieces(4, 20)
		put(neverGiven)
		r.give(all)
		put(all) // while the given copy waits for the disk
		settle()
		put(all) // after that copy has gone
		r.give(all)
		settle()
		reuseBuffers()
		for _, buf := range shared {
			if name := piece.Sum(buf); all[name] == nil && neverGiven[name] == nil {
				t.Fatal("a slice changed after Put")
			}
		}
		r.holds(all)
	})
}

func TestReadsBesideGivesAreRight(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := openRig(t, crashfs.New(1), MinLimit) // small, so that pieces are evicted too
		var links sync.WaitGroup
		for link := range uint64(4) {
			links.Go(func() {
				buf := make([]byte, givenSize)
				for round := range uint64(20) {
					all := newPieces(100*(link/2)+round, 4) // two links bring each piece
					r.give(all)
					for range 4 {
						for name, want := range all {
							r.Recheck(name)
							if got, ok := r.Get(name, buf); ok && !bytes.Equal(got, want) {
								t.Errorf("wrong bytes for %s", name)
							}
						}
						time.Sleep(writeDelay / 2)
					}
				}
			})
		}
		links.Wait()
	})
}
