package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/lab/trace"
	"swarmboot/internal/lab/workload"
)

func TestTheLabDrivesTheRivalThroughANewRelease(t *testing.T) {
	rigtest.NeedRoot(t)
	if exec.Command("pkg-config", "libtorrent-rasterbar", "nbdkit").Run() != nil && os.Getenv("CI") != "true" {
		t.Skip("this test needs libtorrent-rasterbar-dev and nbdkit-plugin-dev")
	}
	if out, err := exec.Command("make", "-j3").CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	var c command
	_, err := kong.Must(&c).Parse([]string{"--programs=../../bin/libtorrent", "--hosts=4", "--scale=0.02", "--grace=1m",
		"--image", imageFile(t, "gen:64MiB,release=2"), "--train=previous", "--previous-image", imageFile(t, "gen:64MiB")})
	if err != nil {
		t.Fatal(err)
	}
	r, err := c.run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	// The rival does not promise reads within 2 s, so the report's own verdict is not asked for.
	if g := r.Guests; g.Count != 8 || g.Unfinished+g.FailedReads+g.FailedWrites > 0 || g.WrongBytes > 0 || g.BytesRead < 8*10e6 {
		t.Errorf("guests: %+v", g)
	}
	if r.OriginWire < 10e6 || r.PeakRSS.Median == 0 {
		t.Errorf("the origins sent %d bytes, and a host used %.0f bytes of memory", r.OriginWire, r.PeakRSS.Median)
	}
}

func imageFile(t *testing.T, ref string) string {
	t.Helper()
	source, err := synth.Open(ref)
	if err != nil {
		t.Fatal(err)
	}
	var image bytes.Buffer
	if err := synth.Stream(t.Context(), &image, source); err != nil {
		t.Fatal(err)
	}
	return file(t, t.TempDir(), "image", image.Bytes())
}

func file(t *testing.T, dir, name string, data []byte) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// blocks is an image with a block for each byte of the text.
func blocks(text string) (image []byte) {
	for _, fill := range []byte(text) {
		image = append(image, bytes.Repeat([]byte{fill}, blockSize)...)
	}
	return image
}

func TestTheProfileFollowsBlocksIntoANewRelease(t *testing.T) {
	var boot bytes.Buffer
	read := func(block int64) trace.Op {
		return trace.Op{Think: time.Millisecond, Kind: trace.Read, Offset: block * blockSize, Length: blockSize}
	}
	if err := (trace.Trace{read(3), read(0), read(4)}).WriteCSV(&boot); err != nil {
		t.Fatal(err)
	}
	spec, dir := workload.Small(1), t.TempDir()
	spec.Image, spec.Traces = file(t, dir, "image", blocks("abcd\x00")), filepath.Dir(file(t, dir, "boot.csv", boot.Bytes()))
	training, err := workload.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	// In the new release, X lies beside a block that was read, and Y does not.
	for image, want := range map[string][]int64{spec.Image: {3, 0, 4}, "new": {5, 6, 4}} {
		p, err := learn(training, image)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := p.order(bytes.NewReader(blocks("\x00bYcaXd")), blockSize); err != nil || !slices.Equal(got, want) {
			t.Errorf("for %s: got %v and %v, want %v", image, got, err, want)
		}
	}
}
