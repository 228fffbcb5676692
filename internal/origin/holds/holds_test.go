package holds

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/grid"
	"swarmboot/internal/piece"
	"swarmboot/internal/statefile"
	"swarmboot/internal/vfs"
	"swarmboot/internal/vfs/crashfs"
)

var quiet = slog.New(slog.DiscardHandler)

var image = piece.Sum([]byte("image"))

func open(t *testing.T, disk vfs.FS) *Table {
	t.Helper()
	table, err := Open(disk, "/holds.json", quiet)
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestOnlyAPulseThatKnowsOfAHoldEndsIt(t *testing.T) {
	earlier, later := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	for name, c := range map[string]struct {
		run    string
		opened time.Time
		pulse  farm.Pulse
		stays  bool
	}{
		"the VM is gone":        {"run", earlier, farm.Pulse{Ticket: 5}, false},
		"the VM is there":       {"run", earlier, farm.Pulse{Ticket: 5, Holds: []piece.Name{image}}, true},
		"overtaken by a query":  {"run", earlier, farm.Pulse{Ticket: 4}, true},
		"a query is unanswered": {"run", earlier, farm.Pulse{Ticket: 5, Resolving: true}, true},
		"from the run before":   {"old", earlier, farm.Pulse{Ticket: 99}, true},
		"from the run after":    {"new", later, farm.Pulse{}, false},
	} {
		disk := crashfs.New(1)
		table := open(t, disk)
		if err := table.Add(farm.Holder{Host: "h:1", Run: "run", Ticket: 5}, image); err != nil {
			t.Fatal(err)
		}
		if err := table.Update(farm.Hello{Self: grid.Member{Addr: "h:1"}, Run: c.run}, c.opened, c.pulse); err != nil {
			t.Fatal(err)
		}
		if held := open(t, disk.Crash()).All(); len(held) == 1 != c.stays {
			t.Errorf("%s: the holds are %v", name, held)
		}
	}
}

func TestConfirmedHoldsSurviveAnyFault(t *testing.T) {
	run := func(disk *crashfs.FS) {
		table, err := Open(disk, "/holds.json", quiet)
		if err != nil {
			return
		}
		errs := make([]error, 8)
		var hosts sync.WaitGroup
		for i := range errs {
			hosts.Go(func() { errs[i] = table.Add(farm.Holder{Host: fmt.Sprint("h:", i/2)}, image) })
		}
		hosts.Wait()
		held := open(t, disk.Crash()).All()[image]
		for i, err := range errs {
			if err == nil && !slices.Contains(held, fmt.Sprint("h:", i/2)) {
				t.Fatalf("host %d was confirmed, and the disk has %v", i/2, held)
			}
		}
	}
	for seed := range uint64(20) {
		crashfs.New(seed).CrashEach(run)
		crashfs.New(seed).FailEach(syscall.EIO, run)
	}
}

func FuzzOpen(f *testing.F) {
	seed := crashfs.New(1)
	_ = statefile.Write(seed, "/seed", fileVersion, farm.Holds{image: {"h:1"}})
	data, _ := vfs.ReadFile(seed, "/seed")
	f.Add(data)
	f.Add(data[:len(data)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := crashfs.New(1)
		if err := vfs.ReplaceFile(disk, "/holds.json", data, 0o644); err != nil {
			t.Fatal(err)
		}
		if table, err := Open(disk, "/holds.json", quiet); err == nil {
			if err := table.Adopt(farm.Holds{image: {"new:1"}}); err != nil || !slices.Contains(open(t, disk).All()[image], "new:1") {
				t.Fatalf("an accepted file cannot be extended: %v", err)
			}
		}
	})
}
