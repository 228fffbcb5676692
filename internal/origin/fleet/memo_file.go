package fleet

import (
	"reflect"
	"time"

	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// memoFile carries over restarts something that only operators see, so it may lag behind, or be lost.
type memoFile[T any] struct {
	disk    vfs.FS
	path    string
	version int
	current func() T
	pause   func(T) time.Duration // the least time between saves, which grows with the value

	saved  T
	looked time.Time
}

// load returns the zero value if the file is lost.
func (f *memoFile[T]) load() T {
	f.saved, _ = statefile.Read[T](f.disk, f.path, f.version)
	return f.saved
}

func (f *memoFile[T]) saveIfDue() error {
	if time.Since(f.looked) < f.pause(f.saved) {
		return nil
	}
	return f.save()
}

func (f *memoFile[T]) save() (err error) {
	f.looked = time.Now()
	if now := f.current(); !reflect.DeepEqual(now, f.saved) {
		err = statefile.Write(f.disk, f.path, f.version, now)
		if err == nil {
			f.saved = now
		}
	}
	return err
}
