package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func contentOf(stored []byte) Content { return Describe(must.Get(piece.Decode(nil, stored))) }

// Each way in which a publish comes to rely on an image's pieces. It returns those that it may leave out.
var reliances = map[string]func(*testing.T, *Lease, testImage) [][]byte{
	"find": func(_ *testing.T, l *Lease, m testImage) (held [][]byte) {
		for _, stored := range m.pieces {
			if l.Find(contentOf(stored))[0].Held {
				held = append(held, stored)
			}
		}
		return held
	},
	"offer": func(t *testing.T, l *Lease, m testImage) (held [][]byte) {
		for _, stored := range m.pieces {
			if !must.Get(l.Lacks(t.Context(), []piece.Ref{{Name: piece.Sum(stored)}}))[0] {
				held = append(held, stored)
			}
		}
		return held
	},
	"donors": func(_ *testing.T, l *Lease, m testImage) [][]byte {
		return slices.DeleteFunc(slices.Clone(m.pieces), func(stored []byte) bool { return l.LacksDonors([]piece.Name{piece.Sum(stored)})[0] })
	},
	"keep": func(t *testing.T, l *Lease, m testImage) [][]byte {
		l.Keep(m.Digest)
		if len(must.Get(l.store.Missing(t.Context(), m.Record))) > 0 {
			return nil
		}
		return m.pieces
	},
}

func TestCollectFreesAllButWhatALeaseReliesOn(t *testing.T) {
	for name, rely := range reliances {
		t.Run(name, func(t *testing.T) {
			s := open(t, crashfs.New(1), "store")
			old, next := newImage("old", 0, 40, 1), newImage("next", 0, 40, 2)
			must.Pass(t, old.publish(s), next.publish(s), s.Remove("old"), s.Remove("next"))
			lease := must.Get(s.NewLease(t.Context()))
			rely(t, lease, next)
			collect(t, s)
			if _, err := s.Read(piece.Sum(old.pieces[1])); !errors.Is(err, ErrNotFound) {
				t.Errorf("a piece that nobody needs gives %v", err)
			}
			next.mustBeReadable(t, s)
			if held := rely(t, lease, next); len(held) != len(next.pieces) {
				t.Errorf("the lease sees %d of %d pieces in their new packs", len(held), len(next.pieces))
			}
		})
	}
}

// The collection asks for the names after it has read the leases: to mark, to post its guard, and twice before each deletion.
func TestWhatALeaseIsToldDuringACollectionStays(t *testing.T) {
	for name, rely := range reliances {
		for moment := range 4 {
			t.Run(fmt.Sprint(name, moment), func(t *testing.T) {
				s, old := open(t, crashfs.New(1), "store"), newImage("old", 0, 40, 1)
				must.Pass(t, old.publish(s), s.Remove("old"))
				lease, plan := must.Get(s.NewLease(t.Context())), freeRemoved(s)
				var asking errgroup.Group
				answered, calls := make(chan struct{}), 0
				plan.Named = func() []Record {
					if calls++; calls-1 != moment {
						return nil
					}
					asking.Go(func() error {
						defer close(answered)
						old.pieces = rely(t, lease, old)
						return nil
					})
					select {
					case <-answered:
					case <-time.After(100 * time.Millisecond):
					}
					return nil
				}
				_, err := s.Collect(t.Context(), plan)
				must.Pass(t, err, asking.Wait())
				if old.mustBeReadable(t, s); calls <= moment {
					t.Errorf("the names were asked for only %d times", calls)
				}
			})
		}
	}
}

// A copy from a peer has no lease. It pins the store while it adds pieces, and takes the image for whole once nothing is missing.
// It comes at each of the four times that the collection asks for the names, and last as the pack is being deleted.
func TestWhatACopyFindsDuringACollectionStays(t *testing.T) {
	for moment := range int32(5) {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			disk := crashfs.New(1)
			s, old, copied := open(t, disk, "store"), newImage("old", 0, 40, 1), newImage("copied", 0, 40, 2)
			must.Pass(t, old.publish(s), s.Remove("old"))
			var copying errgroup.Group
			var steps atomic.Int32
			step := func() {
				if steps.Add(1)-1 != moment {
					return
				}
				done := make(chan struct{})
				copying.Go(func() error {
					defer close(done)
					defer must.Get(s.Pin(t.Context()))()
					return copied.upload(s)
				})
				select {
				case <-done:
				case <-time.After(100 * time.Millisecond): // the deletion has the lock
				}
			}
			plan := freeRemoved(s)
			plan.Named = func() []Record { step(); return []Record{copied.Record} }
			disk.SetHook(func(op crashfs.Op) error {
				if op.Kind == crashfs.Remove && strings.Contains(op.Path, packsDir) {
					step()
				}
				return nil
			})
			_, err := s.Collect(t.Context(), plan)
			must.Pass(t, err, copying.Wait())
			copied.mustBeReadable(t, s)
		})
	}
}

func TestAClosedLeaseKeepsNothing(t *testing.T) {
	s, old := open(t, crashfs.New(1), "store"), newImage("old", 0, 40, 1)
	must.Pass(t, old.publish(s), s.Remove("old"))
	lease := must.Get(s.NewLease(t.Context()))
	lease.Keep(old.Digest)
	lease.Close()
	if collect(t, s); packBytes(t, s) > 0 {
		t.Errorf("%d bytes remain", packBytes(t, s))
	}
}

func TestAnUploadCannotTakeTheReserveThatACollectionHasSpent(t *testing.T) {
	disk := crashfs.New(1)
	s, old, next := open(t, disk, "store"), newImage("old", 0, 40, 1), newImage("next", 0, 40, 2)
	must.Pass(t, old.publish(s), next.publish(s), s.Remove("old"), s.Reserve(t.Context()))
	upload, stored := must.Get(s.NewWriter()), newImage("new", 50, 52, 1).pieces
	defer upload.Abort()
	must.Pass(t, upload.Add(piece.Sum(stored[0]), stored[0]))
	var spent atomic.Bool
	var adding error
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Remove && strings.Contains(op.Path, reserveDir) && !spent.Swap(true) {
			adding = upload.Add(piece.Sum(stored[1]), stored[1])
		} else if op.Kind == crashfs.Create && !spent.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	if collect(t, s); !errors.Is(adding, syscall.ENOSPC) {
		t.Errorf("the upload got %v", adding)
	}
	must.Pass(t, newImage("later", 60, 62, 1).publish(s))
}
