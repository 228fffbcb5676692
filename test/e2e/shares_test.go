package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// The kernel's side of shared files is tested in test/files.

func randomBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(data))
	return data
}

// A shell is a job that runs each line that it is sent.
type shell struct {
	*exec.Cmd
	t      *testing.T
	input  io.WriteCloser
	output *bufio.Reader
}

func (o operator) startShell(arguments string) *shell {
	rigtest.NeedRoot(o.t)
	s := &shell{Cmd: o.command(o.t.Context(), "run "+arguments+" -- sh"), t: o.t}
	s.input, s.output, s.Stderr = must.Get(s.StdinPipe()), bufio.NewReader(must.Get(s.StdoutPipe())), o.t.Output()
	must.Pass(o.t, s.Start())
	o.t.Cleanup(func() { _, _ = s.Process.Signal(syscall.SIGTERM), s.Wait() }) // it may have ended
	s.do("true")
	return s
}

func (s *shell) begin(line string) { must.Get(fmt.Fprintf(s.input, "%s >&2; echo $?\n", line)) }

func (s *shell) finish() {
	s.t.Helper()
	if code, err := s.output.ReadString('\n'); code != "0\n" {
		s.t.Fatalf("the job's command gave %q, %v", code, err)
	}
}

func (s *shell) do(line string) { s.t.Helper(); s.begin(line); s.finish() }

// comparing is a line that compares some MiB of the part memory with the file from which the image snap was published.
func comparing(from, length int) string {
	return fmt.Sprintf(`cmp -i %dM -n %dM "$SWARMBOOT_PART_MEMORY" snap.memory`, from, length)
}

func (s *shell) exit() {
	s.t.Helper()
	must.Pass(s.t, s.input.Close(), s.Wait())
}

func TestAJobGetsEachPartAsAFile(t *testing.T) {
	rigtest.NeedRoot(t)
	t.Parallel()
	o := newOperator(t, 1).up()
	files := someFiles()
	files["two-words"] = []byte("text")
	o.run(o.publishLine("snap", files))
	o.publish("plain", smallImage+"1")
	for part := range files {
		if part != "" {
			o.run(fmt.Sprintf("run snap -- cmp {part:%s} snap.%[1]s", part))
		}
	}
	o.run("run snap -- dd if={part:two-words} status=none", "text")
	o.fails("run snap -- cat {part:absent}", 2, "its parts are: empty, initrd, memory")
	o.fails("run snap -- cat {part}", 2, "no part named")
	o.fails("run plain -- cat {part:memory}", 2, "its parts are: none")
	o.wantDisks("")

	outer := o.startShell("snap")
	outer.do(`cmp "$SWARMBOOT_PART_TWO_WORDS" snap.two-words`)
	outer.do(outer.Path + ` run plain -- sh -c '[ -z "$SWARMBOOT_PART_MEMORY" ]'`)
	outer.do(outer.Path + ` run snap -- sh -c '[ "$SWARMBOOT_PART_MEMORY" = "$0" ]' "$SWARMBOOT_PART_MEMORY"`)
	outer.do(comparing(0, 6))
	outer.exit()
}

func TestPartsNeedNoRootAndAreTheirUsersOwn(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.Hosts[0].Flags = []string{"--control-group", "65534"}
	l := o.up().newLaptop()
	must.Pass(t, os.Chmod(o.path("h"), 0o711))
	o.run(o.publishLine("snap", someFiles()))
	l.give(o.path("snap.memory"))
	l.ends(l.withFUSE(l.standalone("snap", "cmp", "{part:memory}", "snap.memory")), 0)

	roots := o.startShell("snap --vm roots")
	path := runJSON[[]nodeapi.Disk](o, "vms")[0].Parts[0].Path
	l.ends(l.program("cat", path), 1, "Permission denied")
	l.ends(l.withFUSE(l.program("./swarmboot", "run", "snap", "--data", o.Hosts[0].Data, "--", "cmp", "{part:memory}", "snap.memory")), 0)
	roots.exit()

	given := o.startShell("snap --socket-owner 65534")
	given.do(`setpriv --reuid=65534 --regid=65534 --clear-groups cmp "$SWARMBOOT_PART_MEMORY" ` + l.home + "/snap.memory")
	given.do(`! setpriv --reuid=4001 --regid=4001 --clear-groups cat "$SWARMBOOT_PART_STATE"`)
	given.exit()
}

func TestAPartThatCannotBeReadIsEveryJobsTrouble(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1, NodeFlags: []string{"--read-patience", "3s"}})
	must.Pass(t, o.Origins.Start())
	o.eventually(o.publishLine("snap", imageFiles{"": randomBytes(1, mib), "memory": randomBytes(2, 8*mib)}))
	o.up()
	reader, other := o.startShell("snap --vm reader"), o.startShell("snap --vm other --json")
	o.loseEveryPiece()
	reader.begin(comparing(4, 1))
	o.until("the other job is in trouble too", func() bool {
		return slices.ContainsFunc(runJSON[[]nodeapi.Disk](o, "vms")[0].Trouble, func(t nodeapi.Trouble) bool { return t.Kind == nodeapi.FailedReads })
	})
	must.Pass(t, other.input.Close())
	var result struct{ Trouble []nodeapi.Trouble }
	must.Pass(t, json.NewDecoder(other.output).Decode(&result))
	o.mentions(fmt.Sprint(result.Trouble), "failed_reads the part memory cannot be read")
	must.Pass(t, o.Origins.Start())
	reader.finish()
}

// loseEveryPiece leaves the first host with an empty cache and no origin.
func (o operator) loseEveryPiece() {
	o.t.Helper()
	must.Pass(o.t, o.Origins.Stop(), o.Hosts[:1].Stop(), os.RemoveAll(o.Hosts[0].Data+"/cache"), o.Hosts[:1].Start())
	o.eventually("vms")
}

func TestAStartsReadsOfItsPartsArePrefetchedForTheNextRelease(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	files := imageFiles{"": make([]byte, mib), "memory": randomBytes(1, 32*mib), "state": randomBytes(2, mib)}
	o.run(o.publishLine("snap", files))
	first, second := o.startShell("snap --vm first"), o.startShell("snap --vm second")
	second.do(comparing(20, 4)) // the first guest would find these pages cached
	first.do(`cmp "$SWARMBOOT_PART_STATE" snap.state`)
	for _, disk := range runJSON[[]nodeapi.Disk](o, "vms") {
		if a := disk.Activity; a.Reads == 0 || a.Boot == 0 {
			t.Errorf("the reads of %s are not counted and timed as its own: %+v", disk.VM, a)
		}
	}
	if runJSON[nodeapi.Detached](o, "detach second --force").HandedIn || !runJSON[nodeapi.Detached](o, "detach first --force").HandedIn {
		t.Error("only the first job has seen every read, so its profile alone must be handed in")
	}
	_, _ = first.input.Close(), second.input.Close()
	_, _ = first.Wait(), second.Wait() // they have lost their disks

	files["memory"] = slices.Concat(randomBytes(3, mib), files["memory"])
	o.run(o.publishLine("next", files) + " --parent snap")
	for _, image := range []string{"snap", "next"} {
		must.Pass(t, o.Hosts.Wipe())
		o.up()
		idle := o.startShell(image)
		o.until("the empty host has fetched what "+image+" will read", func() bool { return runJSON[nodeapi.Status](o, "status").Cache.Bytes >= 5*mib })
		idle.exit()
	}
}

func TestAJobsPartsOutlastGCARestoreAndAChangeOfRelease(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	files := imageFiles{"": randomBytes(1, mib), "memory": randomBytes(2, 16*mib)}
	o.run(o.publishLine("snap", files))
	guest, from := o.startShell("snap --vm guest"), 0
	// Each read is of pages that neither the kernel nor the host has.
	readsThrough := func(mend func()) {
		t.Helper()
		o.loseEveryPiece()
		guest.begin(comparing(from, 1))
		mend()
		guest.finish()
		from += 4
	}
	o.run("rm snap")
	o.eventually("gc --grace 0", "snap is still in use")
	readsThrough(func() { o.up() })

	o.eventually("backup --store " + o.Origins[0].Data + " --out backup")
	readsThrough(func() { o.restoreFarm("backup"); o.eventually("forget --lost-history") })

	// The last release refuses the VM, and leaves its files and its holder alone.
	readsThrough(func() {
		must.Pass(t, o.Hosts.Stop())
		today := o.Hosts[0].Bin
		o.Hosts[0].Bin = rigtest.Release(t, lastRelease)
		must.Pass(t, o.Hosts.Start())
		o.logs(o.Hosts[0], "refusing a disk")
		must.Pass(t, o.Hosts.Stop())
		o.Hosts[0].Bin = today
		o.up()
	})
	guest.do(comparing(0, 16))
	guest.exit()
	o.until("gc frees the image", func() bool {
		said, err := o.try("gc --grace 0")
		return err == nil && !strings.Contains(said, "still in use")
	})
}
