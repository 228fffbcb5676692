package faults

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/trace"
)

// The guests have 10 MB/s each, and ask for as much as the promise allows: 16 reads of 256 KiB, of data that does not compress.
func TestHeavyGuestsKeepTheirDeadlineWhileOriginsPauseInTurn(t *testing.T) {
	const guests, reads, size, pause = 3, 256, 256 << 10, 2500 * time.Millisecond
	image, data := filepath.Join(t.TempDir(), "image"), make([]byte, guests*reads*size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	if err := os.WriteFile(image, data, 0o600); err != nil {
		t.Fatal(err)
	}
	f := newFarm(t, image, rig.Config{Hosts: 4, Namespaces: true, HostMbit: guests * 80, NodeFlags: []string{noFill}})
	f.up()
	host, places := f.Hosts[:1], rand.New(rand.NewPCG(1, 1)).Perm(guests*reads)
	var waves []*wave
	for i := range guests {
		var scattered trace.Trace
		for _, place := range places[i*reads:][:reads] {
			scattered = append(scattered, trace.Op{Kind: trace.Read, Offset: int64(place) * size, Length: size})
		}
		waves = append(waves, f.launch(host, func(int) trace.Trace { return scattered }))
	}
	f.until("the reads are under way", func() bool { return f.fetched(host[0]) > 16*mib })
	for _, origin := range f.Origins {
		if f.fetched(host[0]) > int64(len(data))*3/4 {
			t.Error("the reads are almost over, so nothing is tested")
		}
		f.must(origin.Only().Pause())
		time.Sleep(pause)
		f.must(origin.Only().Resume())
	}
	for _, w := range waves {
		w.finishInTime(host)
	}
}
