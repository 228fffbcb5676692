package publish

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/iotest"

	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// run publishes into the store on disk.
func run(ctx context.Context, disk vfs.FS, c Config) (r store.Record, last Progress, err error) {
	c.To = func(ctx context.Context) (Destination, error) { return ToStore(ctx, disk, "store") }
	if c.Progress == nil {
		c.Progress = func(p Progress) { last = p }
	}
	r, err = Run(ctx, c)
	return r, last, err
}

func mustRun(t testing.TB, disk vfs.FS, c Config) (store.Record, Progress) {
	t.Helper()
	r, progress, err := run(t.Context(), disk, c)
	must.Pass(t, err)
	return r, progress
}

func stream(name string, data []byte) Config {
	return Config{Name: name, Stream: bytes.NewReader(data)}
}

func TestAnyImageReadsBackAndHasOneDigest(t *testing.T) {
	lengths := []int{1, 511, 4096, 3 * 4096, 4 * 4096, 70_000, piece.MaxPlain, segmentBytes - 8192, segmentBytes, 2*segmentBytes + 4096}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range uint64(24) {
		var data []byte
		for part := range 1 + random.Uint64N(5) {
			if length := lengths[random.IntN(len(lengths))]; random.IntN(2) == 0 {
				data = append(data, make([]byte, length)...)
			} else {
				data = append(data, imagetest.Content(round*8+part, length)...)
			}
		}
		disk := crashfs.New(1)
		fromFile, _ := mustRun(t, disk, Config{Name: "a", Options: source.Options{Path: imagetest.WriteSparse(t, data)}})
		imagetest.MustHold(t, disk, "a", data)
		cores := runtime.GOMAXPROCS(1)
		fromPipe, _ := mustRun(t, crashfs.New(1), Config{Name: "a", Stream: iotest.HalfReader(bytes.NewReader(data))})
		runtime.GOMAXPROCS(cores)
		if fromFile.Digest != fromPipe.Digest {
			t.Fatalf("round %d: the digests differ", round)
		}
	}
}

func TestCutting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var marks []mark
		for range rapid.IntRange(0, 40).Draw(t, "runs") {
			marks = append(marks, slices.Repeat([]mark{mark(rapid.IntRange(0, 3).Draw(t, "mark"))}, rapid.IntRange(1, 80).Draw(t, "length"))...)
		}
		whole, _ := cut(marks, true)
		left := slices.Clone(marks)
		for _, p := range whole {
			inside := marks[p.first:p.end]
			if len(inside) > maxBlocks || inside[0] == zeroBlock || inside[len(inside)-1] == zeroBlock {
				t.Fatalf("piece %v is %v", p, inside)
			}
			if slices.Contains(inside, directoryBlock) && (slices.Contains(inside, dataBlock) || slices.Contains(inside, edgeBlock)) {
				t.Fatalf("piece %v mixes a directory with files", p)
			}
			for i := range len(inside) - holeBlocks {
				if slices.Max(inside[i:i+holeBlocks]) == zeroBlock {
					t.Fatalf("piece %v has a hole in it", p)
				}
			}
			clear(left[p.first:p.end])
		}
		if slices.Max(append(left, zeroBlock)) != zeroBlock {
			t.Fatal("some data is in no piece")
		}
		// Where a segment ends must not matter.
		edge := rapid.IntRange(0, len(marks)).Draw(t, "edge")
		parts, rest := cut(marks[:edge], false)
		later, _ := cut(marks[rest:], true)
		for _, p := range later {
			parts = append(parts, span{rest + p.first, rest + p.end})
		}
		if !slices.Equal(parts, whole) || edge-rest >= maxBlocks {
			t.Fatalf("cut at %d: %v, not %v", edge, parts, whole)
		}
	})
}

// A change here means that the same bytes get a new digest, which belongs in the release notes.
func TestTheDigestIsStable(t *testing.T) {
	data := make([]byte, 1<<20+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[300_000:]) // incompressible, so no library has a say
	if r, _ := mustRun(t, crashfs.New(1), stream("a", data)); r.Digest.String() != "997f3b6f2ac29f6d1c2859141ccea6206454b2f0a3908fdd47e06419a9b61735" {
		t.Fatal(r.Digest)
	}
}

func TestHolesAreNotRead(t *testing.T) {
	path := imagetest.WriteSparse(t, imagetest.Content(1, 5000))
	must.Pass(t, os.Truncate(path, 1<<40))
	segments := 0
	r, _ := mustRun(t, crashfs.New(1), Config{Name: "a", Options: source.Options{Path: path}, Progress: func(Progress) { segments++ }})
	if r.Size != 1<<40 || segments > 4 {
		t.Fatalf("%d bytes took %d steps", r.Size, segments)
	}
}

// slowStart holds up the image's first piece until the last has arrived.
type slowStart struct {
	Destination
	first, last store.Content
	arrived     chan struct{}
}

func (s slowStart) Add(name piece.Name, stored []byte, content store.Content) error {
	switch content {
	case s.first:
		<-s.arrived
	case s.last:
		close(s.arrived)
	}
	return s.Destination.Add(name, stored, content)
}

func TestASlowSegmentHoldsUpNoOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	disk, data := crashfs.New(1), make([]byte, (waitingSegments+6)*segmentBytes)
	first, last := imagetest.Content(1, piece.BlockSize), imagetest.Content(2, piece.BlockSize)
	copy(data, first)
	copy(data[len(data)-len(last):], last)
	c := stream("a", data)
	c.To = func(ctx context.Context) (Destination, error) {
		to, err := ToStore(ctx, disk, "store")
		return slowStart{to, store.Describe(first), store.Describe(last), make(chan struct{})}, err
	}
	_, err := Run(t.Context(), c)
	must.Pass(t, err)
	imagetest.MustHold(t, disk, "a", data)
}

func TestTheNextReleaseReusesMovedContent(t *testing.T) {
	disk, first := crashfs.New(1), imagetest.Content(1, 8<<20)
	next := slices.Concat(first[:1<<20], imagetest.Content(2, 3*4096), first[1<<20:])
	a, _ := mustRun(t, disk, stream("a", first))
	other, _ := mustRun(t, disk, stream("other", slices.Concat(first[:1<<20], imagetest.Content(3, 1<<20))))
	b, progress := mustRun(t, disk, stream("b", next))
	imagetest.MustHold(t, disk, "b", next)
	if b.Parent != a.Digest || progress.Known < progress.Data*95/100 {
		t.Fatalf("parent %s; %+v", b.Parent, progress)
	}
	used := disk.Used()
	if again, _ := mustRun(t, disk, stream("b", next)); again != b || disk.Used() != used {
		t.Fatalf("a repeat gave %+v, and stored %d bytes", again, disk.Used()-used)
	}
	c := stream("c", next[4096:])
	c.Parent = "other"
	if r, _ := mustRun(t, disk, c); r.Parent != other.Digest {
		t.Fatalf("parent %s", r.Parent)
	}
}

func damageFirstPiece(t *testing.T, disk vfs.FS) {
	packs, err := disk.ReadDir("store/packs")
	must.Pass(t, err)
	path := "store/packs/" + packs[0].Name()
	pack, err := vfs.ReadFile(disk, path)
	must.Pass(t, err)
	pack[30]++
	must.Pass(t, vfs.ReplaceFile(disk, path, pack, 0o666))
}

func TestDamagedPiecesAreNotReused(t *testing.T) {
	disk, data := crashfs.New(1), imagetest.Content(1, 1<<20)
	mustRun(t, disk, stream("a", data))
	damageFirstPiece(t, disk)
	mustRun(t, disk, stream("b", data))
	imagetest.MustHold(t, disk, "b", data)
}

func TestPublishingAgainRepairsDamagedPiecesInTheirOwnCodec(t *testing.T) {
	data := numbers(0, 1<<16)
	for _, codec := range []piece.Codec{piece.Zstd, piece.Libzstd, piece.ZstdSmall, piece.LZ4} {
		disk := crashfs.New(1)
		mustRun(t, disk, Config{Name: "a", Stream: bytes.NewReader(data), Codec: codec})
		damageFirstPiece(t, disk)
		mustRun(t, disk, stream("a", data))
		imagetest.MustHold(t, disk, "a", data)
	}
}

func TestFailuresLeaveNothingHalfMade(t *testing.T) {
	data, other := imagetest.Content(1, 3<<20), imagetest.Content(2, 3<<20)
	path := imagetest.WriteSparse(t, data)
	broken := func(err error) io.Reader { return io.MultiReader(bytes.NewReader(data), iotest.ErrReader(err)) }
	disk := crashfs.New(1)
	mustRun(t, disk, stream("taken", other))
	used := disk.Used()
	stalled, writer := io.Pipe()
	defer writer.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	for _, c := range []struct {
		Config
		want string
	}{
		{Config{Name: "taken", Options: source.Options{Path: path}}, "already names other bytes"},
		{Config{Name: "../a", Options: source.Options{Path: path}}, "not an image name"},
		{Config{Name: "a", Options: source.Options{Path: path}, Parent: "nobody"}, "parent: image nobody: not found"},
		{Config{Name: "a", Options: source.Options{Path: path, SHA256: &piece.Name{1}}}, "has SHA-256 " + piece.Sum(data).String()},
		{Config{Name: "a", Stream: bytes.NewReader(data), Options: source.Options{SHA256: &piece.Name{1}}}, "has SHA-256 " + piece.Sum(data).String()},
		{Config{Name: "a", Stream: broken(io.ErrUnexpectedEOF)}, "unexpected EOF"},
		{Config{Name: "a", Options: source.Options{Path: path}, Progress: func(Progress) { _ = os.Truncate(path, 4<<20) }}, "changed while"},
	} {
		_, _, err := run(ctx, disk, c.Config)
		if imagetest.MustSay(t, err, c.want); disk.Used() != used {
			t.Fatalf("%q left %d bytes", c.want, disk.Used()-used)
		}
	}
	_, _, err := run(ctx, disk, Config{Name: "a", Stream: io.MultiReader(bytes.NewReader(data), stalled), Progress: func(Progress) { interrupt() }})
	imagetest.MustSay(t, err, "canceled")
	if records, staged := must.Get(disk.ReadDir("store/images")), must.Get(disk.ReadDir("store/incoming")); len(records) != 1 || len(staged) > 0 {
		t.Fatalf("an interruption, which keeps only whole packs, left %v and %v", records, staged)
	}
	mustRun(t, disk, Config{Name: "a", Options: source.Options{Path: imagetest.WriteSparse(t, data), SHA256: new(piece.Sum(data))}})
	mustRun(t, disk, Config{Name: "a", Stream: bytes.NewReader(data), Options: source.Options{SHA256: new(piece.Sum(data))}})
}

func TestPublishCanBeRepeatedAfterACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	data := imagetest.Content(1, 150_000)
	attempt := func(disk *crashfs.FS) {
		_, _, err := run(t.Context(), disk, stream("a", data))
		after := disk.Crash()
		if _, readErr := imagetest.ReadBack(t, after, "a"); err == nil || !errors.Is(readErr, store.ErrNotFound) {
			imagetest.MustHold(t, after, "a", data)
		}
		mustRun(t, after, stream("a", data))
		imagetest.MustHold(t, after.Crash(), "a", data)
	}
	crashfs.New(1).CrashEach(attempt)
	crashfs.New(2).FailEach(syscall.EIO, attempt)
}

func TestANamedPipe(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), "pipe"), imagetest.Content(1, 3<<20+17)
	must.Pass(t, syscall.Mkfifo(path, 0o600))
	written := make(chan error)
	go func() { written <- os.WriteFile(path, data, 0) }()
	disk := crashfs.New(1)
	mustRun(t, disk, Config{Name: "a", Options: source.Options{Path: path, Size: int64(len(data))}})
	must.Pass(t, <-written)
	imagetest.MustHold(t, disk, "a", data)
}
