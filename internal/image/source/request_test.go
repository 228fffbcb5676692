package source

import (
	"bytes"
	"context"
	"io"
	"testing"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// The tests of this package judge a source by what publishing makes of it: the image's bytes, or a refusal that leaves the name free.

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// Request is a publish into the folder "store".
type Request struct {
	Name     string
	Stream   io.Reader
	Opened   func() // is called between the opening of the source and its reading
	Progress func(Progress)

	Path                                    string
	Format                                  Format
	SHA256                                  *piece.Name
	SHA512                                  *SHA512
	Size                                    int64
	FollowBacking, ForceRaw, AllowTruncated bool
	Remark                                  func(string)
}

// Progress is that of package publish.
type Progress struct{ Done, Total, Data, Known, Unread, Added int64 }

func (r Request) Options() Options {
	return Options{Path: r.Path, Format: r.Format, SHA256: r.SHA256, SHA512: r.SHA512, Size: r.Size,
		FollowBacking: r.FollowBacking, ForceRaw: r.ForceRaw, AllowTruncated: r.AllowTruncated, Remark: r.Remark}
}

// Publish is set by publish_test.go, since only an external test can import a package that imports this one.
var Publish func(context.Context, vfs.FS, Request) (store.Record, error)

func run(ctx context.Context, disk vfs.FS, r Request) (record store.Record, last Progress, err error) {
	if r.Progress == nil {
		r.Progress = func(p Progress) { last = p }
	}
	record, err = Publish(ctx, disk, r)
	return record, last, err
}

func mustRun(t testing.TB, disk vfs.FS, r Request) (store.Record, Progress) {
	t.Helper()
	record, progress, err := run(t.Context(), disk, r)
	must.Pass(t, err)
	return record, progress
}

func stream(name string, data []byte) Request {
	return Request{Name: name, Stream: bytes.NewReader(data)}
}
