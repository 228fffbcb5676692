// Package lab_test runs the lab's commands as a user does.
package lab_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/lab/report"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/storm"
)

const small = " --image gen:32MiB,release=2 --scale 0.01 --hosts 3 "

func TestMain(m *testing.M) { goleak.VerifyTestMain(rigtest.Main{M: m}) }

func command(t *testing.T, words string, more ...string) *exec.Cmd {
	return probe.Command(t.Context(), append(append([]string{rigtest.Binary(t)}, strings.Fields(words)...), more...)...)
}

func run(t *testing.T, words string, more ...string) string {
	t.Helper()
	out, err := probe.Output(command(t, words, more...))
	if err != nil {
		t.Fatal(out, err)
	}
	return out
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatal(text, err)
	}
	return value
}

func TestStorms(t *testing.T) {
	for flags, expected := range map[string]func(storm.Result) bool{
		// Without --placed, the first release's placement may fall into the storm and count as its traffic.
		"--train previous --warm --placed": func(r storm.Result) bool {
			return r.Train == "previous" && r.FromOrigins < r.Distinct && r.Warming > 0
		},
		"--train previous --warm --at-publish": func(r storm.Result) bool { return r.Publish > 0 && r.Warming == 0 },
		"--train none --cold-join": func(r storm.Result) bool {
			return r.FromOrigins > r.Distinct/2 && r.Distinct > 0 && r.SendsPerPiece >= 1
		},
		"--warm --images 2 --guests 3 --fewest-guests 1 --empty host1 --late 200ms:host2": func(r storm.Result) bool {
			return len(r.Classes) == 3 && r.Guests.Count == 4 && r.Faulted == nil && r.FromPeers > 0
		},
		"--local --depth 4": func(r storm.Result) bool { return r.Local && r.FromOrigins == 0 && r.PeakRSS.Median > 0 },
		"--train stale --think-scale 90 --fault 500ms:corrupt:host1,600ms:restart:host1,0s:pause:host2": func(r storm.Result) bool {
			return r.Guests.Count == 2 && r.Faulted.Unfinished == 2 && r.Restarts == 1
		},
	} {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			out := run(t, "lab storm --json"+small+flags)
			if r := decode[storm.Result](t, out); !expected(r) || r.Guests.BytesRead < int64(r.Guests.Count)*6e6 {
				t.Error(out)
			}
		})
	}
}

func TestAStormOnAnUnevenFarm(t *testing.T) {
	rigtest.NeedRoot(t)
	t.Parallel()
	out := run(t, "lab storm --json --rack-size 1 --host-mbit 1000 --link 300:host1 --uplink-mbit 2000 --far-site 1:20ms:500"+small)
	r := decode[storm.Result](t, out)
	if len(r.Classes) != 3 || r.Classes[1].Name != "near, slow" || r.Classes[2].Name != "site1, fast" {
		t.Fatal(out)
	}
	if far := r.Classes[2]; far.Attach.Max < 0.020 {
		t.Errorf("a far host's attach took %.3f s, less than a round trip to the origins", far.Attach.Max)
	}
	if c := r.Crossings; c.Sites[0].In < r.Distinct/4 || c.IntoRacks < r.Distinct {
		t.Errorf("the guests read %d distinct bytes, and the links counted %+v", r.Distinct, c)
	}
}

func TestAStormWithUnfinishedGuestsFails(t *testing.T) {
	t.Parallel()
	out, err := probe.Output(command(t, "lab storm --train none --grace 1s --fault 0s:kill:origins"+small))
	if err == nil || !strings.Contains(out, "\nFAIL: ") || !strings.Contains(out, "0 of 6 guests finished") {
		t.Error(out, err)
	}
}

func TestSeparateHostsAndReplay(t *testing.T) {
	t.Parallel()
	r, dir := rigtest.New(t, rig.Config{Hosts: 3}), t.TempDir()
	image, records := filepath.Join(dir, "image.raw"), filepath.Join(dir, "records")
	run(t, "lab image gen:32MiB,release=2 --out", image)
	if _, err := r.Publish(t.Context(), "rc", image); errors.Join(err, r.Up(t.Context())) != nil {
		t.Fatal("the farm did not start", err)
	}
	run(t, "lab distinct"+small, "--store", r.Origins[0].Data, "--out", filepath.Join(records, "distinct.json"))
	start := time.Now().Add(time.Second).Unix() + 1
	for i, m := range r.Hosts[:2] {
		run(t, fmt.Sprint("lab host", small, "--index ", i, " --start ", start), "--data", m.Data, "--out", filepath.Join(records, m.Name, "record.json"))
	}
	if out, err := probe.Output(command(t, "lab report", records)); err == nil || !strings.Contains(out, "2 guests are missing") {
		t.Error("with a host missing:", out, err)
	}
	out := run(t, "lab report --json --faulted 2 --chart", filepath.Join(dir, "chart.svg"), records)
	if got := decode[report.Report](t, out); got.Guests.Count != 4 || got.Faulted.Missing != 2 || got.OriginOverDistinct == 0 || got.PeakRSS.Max == 0 {
		t.Error(out)
	}

	boot := filepath.Join(dir, "boot.csv")
	if err := os.WriteFile(boot, []byte(run(t, "lab trace 0"+small)), 0o644); err != nil {
		t.Fatal(err)
	}
	for i, against := range []string{"gen:32MiB,release=1", "gen:32MiB,release=2", image} {
		uri, err := r.Hosts[2].Attach(t.Context(), "rc", fmt.Sprint("vm", i))
		if err != nil {
			t.Fatal(err)
		}
		out, err := probe.Output(command(t, "replay --depth 4 --image", against, boot, uri))
		if right := i > 0; (err == nil) != right || strings.Contains(out, " 0 wrong bytes") != right {
			t.Error(against, out, err)
		}
	}
}

func TestAHostWithAJournalGoesOnWithItsWrittenDisk(t *testing.T) {
	t.Parallel()
	r, dir := rigtest.New(t, rig.Config{Hosts: 1}), t.TempDir()
	if _, err := r.Publish(t.Context(), "rc", "gen:32MiB,release=2"); errors.Join(err, r.Up(t.Context())) != nil {
		t.Fatal("the farm did not start", err)
	}
	words := fmt.Sprint("lab host --json", small, "--guests 1 --index 0 --grace 30s --power-loss --start ", time.Now().Unix())
	paths := []string{"--data", r.Hosts[0].Data, "--journal", dir, "--out", filepath.Join(dir, "record.json")}
	first := command(t, words+" --linger 1h", paths...)
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	for written := false; !written; time.Sleep(10 * time.Millisecond) {
		if journals, _ := filepath.Glob(filepath.Join(dir, "*", "g0-*")); len(journals) == 1 {
			_, err := r.Hosts[0].Attach(t.Context(), "rc", filepath.Base(journals[0]))
			written = err != nil && strings.Contains(err.Error(), "--resume")
		}
	}
	_, _ = first.Process.Kill(), first.Wait()
	out := run(t, words, paths...)
	if g := decode[record.Host](t, out).Guests[0]; !g.Resumed || !g.Finished {
		t.Error(out)
	}
}

func TestDemoTakesATinyImageAndCleansUpEvenOnCtrlC(t *testing.T) {
	t.Parallel()
	temp, err := os.MkdirTemp("/tmp", "demo")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(temp)
	image := filepath.Join(t.TempDir(), "-my image.img")
	if err := os.WriteFile(image, []byte(strings.Repeat("not a multiple of a block", 50001)), 0o444); err != nil {
		t.Fatal(err)
	}
	t.Run("finished", func(t *testing.T) {
		cmd := command(t, "demo --hosts 2", image)
		cmd.Env = append(os.Environ(), "TMPDIR="+temp)
		if out, err := probe.Output(cmd); err != nil || !strings.Contains(out, "4 of 4 guests booted") {
			t.Error(out, err)
		}
	})
	t.Run("interrupted", func(t *testing.T) {
		cmd := command(t, "demo --hosts 2 gen:32MiB")
		cmd.Env = append(os.Environ(), "TMPDIR="+temp)
		stderr, err := cmd.StderrPipe()
		if err := errors.Join(err, cmd.Start()); err != nil {
			t.Fatal(err)
		}
		var last string
		for lines := bufio.NewScanner(stderr); lines.Scan(); {
			if last = lines.Text(); strings.HasPrefix(last, "booting") {
				_ = cmd.Process.Signal(os.Interrupt)
			}
		}
		if err := cmd.Wait(); err == nil || last != "swarmboot: interrupted" {
			t.Error(last, err)
		}
	})
	if left, _ := os.ReadDir(temp); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}
