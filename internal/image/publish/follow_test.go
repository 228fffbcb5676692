package publish

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// A build is a followed publish whose builder is a function of the test.
type build struct {
	Destination
	t    *testing.T
	disk *crashfs.FS
	path string

	mu    sync.Mutex
	added map[piece.Name]int
	plain [][]byte
	pages int
}

func newBuild(t *testing.T) *build {
	return &build{t: t, disk: crashfs.New(1), path: filepath.Join(t.TempDir(), "disk"), added: map[piece.Name]int{}}
}

func (b *build) Add(name piece.Name, stored []byte, content store.Content) error {
	err := b.Destination.Add(name, stored, content)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.added[name]++
	b.plain = append(b.plain, must.Get(piece.Decode(nil, stored)))
	if index.IsPage(stored) {
		b.pages++
	}
	return err
}

func (b *build) run(builder func() error) (r store.Record, last Progress, err error) {
	r, err = Run(b.t.Context(), Config{Name: "a", Options: source.Options{Path: b.path}, Progress: func(p Progress) { last = p },
		Build: func(context.Context) error {
			defer func() {
				b.mu.Lock()
				defer b.mu.Unlock()
				if b.pages > 0 {
					b.t.Error("an index page, from which hosts learn of pieces, has left during the build")
				}
			}()
			return builder()
		},
		To: func(ctx context.Context) (_ Destination, err error) {
			b.Destination, err = ToStore(ctx, b.disk, "store")
			return b, err
		}})
	return r, last, err
}

func (b *build) hasSent(data []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	block := data[len(data)/2/piece.BlockSize*piece.BlockSize:][:piece.BlockSize]
	return slices.ContainsFunc(b.plain, func(plain []byte) bool { return bytes.Contains(plain, block) })
}

// write returns once the destination has the middle of the data.
func (b *build) write(data []byte, at int64) {
	file := must.Get(os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE, 0o600))
	must.Get(file.WriteAt(data, at))
	// A write moves the file's time before its bytes, so a look in between may read the old ones and see no later change.
	must.Pass(b.t, file.Close(), os.Chtimes(b.path, time.Time{}, time.Now()))
	b.awaitSent(data)
}

func (b *build) awaitSent(data []byte) {
	poll.Wait{Limit: time.Minute, Every: 10 * time.Millisecond}.Until(b.t, "the data has been sent", func() bool { return b.hasSent(data) })
}

func TestAFollowedBuildIsSentMeanwhileAndBindsOnlyItsResult(t *testing.T) {
	t.Parallel()
	content := func(seed uint64) []byte { return imagetest.Content(seed, 1<<20) }
	for name, builder := range map[string]func(*build){
		"in order": func(b *build) {
			b.write(content(1), 0)
			b.write(content(2), 1<<20)
			b.write(content(3), partBytes-8192)
		},
		"out of order": func(b *build) {
			b.write(content(1), 3*partBytes)
			b.write(content(2), 0)
			b.write(content(3), partBytes)
		},
		"in place": func(b *build) { b.write(content(1), partBytes); b.write(content(2), partBytes) },
		"truncated": func(b *build) {
			b.write(content(1), 2*partBytes)
			must.Pass(b.t, os.Truncate(b.path, 0))
			b.write(content(2), 0)
		},
		"renamed": func(b *build) {
			b.write(content(1), partBytes)
			must.Pass(b.t, os.WriteFile(b.path+".new", content(2), 0o600), os.Rename(b.path+".new", b.path))
			b.awaitSent(content(2))
		},
		"changed at the last moment": func(b *build) {
			b.write(content(1), 0)
			changed := content(1)
			changed[len(changed)/2]++
			must.Pass(b.t, os.WriteFile(b.path, changed, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBuild(t)
			r, progress, err := b.run(func() error { builder(b); return nil })
			must.Pass(t, err)
			imagetest.MustHold(t, b.disk, "a", must.Get(os.ReadFile(b.path)))
			plain, alone := mustRun(t, crashfs.New(1), Config{Name: "a", Options: source.Options{Path: b.path}})
			if r.Digest != plain.Digest || progress.Known != 0 || progress.Data != alone.Data || progress.Added < alone.Added {
				t.Errorf("got %v and %+v, where the file alone gives %v and %+v", r.Digest, progress, plain.Digest, alone)
			}
			for name, count := range b.added {
				if count > 1 {
					t.Errorf("piece %s was compressed %d times", name, count)
				}
			}
		})
	}
}

func TestABuilderThatFailsBindsNothing(t *testing.T) {
	t.Parallel()
	b, failure := newBuild(t), errors.New("out of ink")
	if _, _, err := b.run(func() error { b.write(imagetest.Content(1, 1<<20), 0); return failure }); !errors.Is(err, failure) {
		t.Errorf("got %v", err)
	}
	mustRun(t, b.disk, stream("a", imagetest.Content(2, 1<<20)))
}

func TestAnOldFileIsNotSent(t *testing.T) {
	t.Parallel()
	b, old, next := newBuild(t), imagetest.Content(1, 1<<20), imagetest.Content(2, 1<<20)
	must.Pass(t, os.WriteFile(b.path, old, 0o600))
	_, _, err := b.run(func() error {
		time.Sleep(5 * lookPeriod) // Nothing may happen, so there is no event to wait for.
		return errors.Join(os.WriteFile(b.path+".new", next, 0o600), os.Rename(b.path+".new", b.path))
	})
	must.Pass(t, err)
	if b.hasSent(old) {
		t.Error("the destination got the old file")
	}
	imagetest.MustHold(t, b.disk, "a", next)
}

func TestAFollowedBuildRepeatsOrIsRefusedLikeAnyPublish(t *testing.T) {
	t.Parallel()
	b, data := newBuild(t), imagetest.Content(1, 1<<20)
	mustRun(t, b.disk, stream("a", data))
	_, _, err := b.run(func() error { return os.WriteFile(b.path, data, 0o600) })
	must.Pass(t, err)
	if _, _, err := b.run(func() error { return os.WriteFile(b.path, imagetest.Content(2, 1<<20), 0o600) }); !errors.Is(err, store.ErrTaken) {
		t.Errorf("other bytes gave %v", err)
	}
}
