package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

const (
	rounds = 7
	// job answers at once, and then starts a Python program that the guest has run before.
	job = "echo up; cloud-init --version; echo done; sleep 1000"
)

func guestDisk() string {
	return filepath.Join(must.Get(os.UserCacheDir()), "swarmboot-linuxguest/disk.raw")
}

func qemu(drive, seed, port string, more ...string) []string {
	return append([]string{"qemu-system-x86_64", "-m", "1G", "-nodefaults", "-display", "none", "-serial", "null", "-serial", port,
		"-drive", drive, "-drive", "file=" + seed + ",format=raw,if=virtio,readonly=on"}, more...)
}

// release publishes a disk and its snapshot, NAME-booted, from the first host.
func (f farm) release(disk, name string) string {
	check(os.WriteFile(f.path("meta-data"), []byte("instance-id: bench\n"), 0o600))
	tool("cloud-localds", f.path("seed"), "examples/snapshot/user-data", f.path("meta-data"))
	var plain, booted struct{ Data, Reused, Added float64 }
	check(json.Unmarshal([]byte(lastLine(f.Hosts[0], "publish", disk, "--json", "--name", name, "--part", "seed="+f.path("seed"))), &plain))
	began := time.Now()
	check(json.Unmarshal([]byte(lastLine(f.Hosts[0], append([]string{"snapshot", name, "--json", "--name", name + "-booted", "--ready", "grep -q waiting " + f.path("port"), "--"},
		qemu("{drive}", "{part:seed}", "file:"+f.path("port"))...)...)), &booted))
	return fmt.Sprintf("%s: the disk added %.1f MB; its snapshot took %.1f s, read %.0f MB, found %.0f MB stored, and added %.1f MB",
		name, plain.Added/1e6, time.Since(began).Seconds(), booted.Data/1e6, booted.Reused/1e6, booted.Added/1e6)
}

// timeJob returns the seconds from a command's start until its guest has answered, and until it has done the job. atEnd may be nil.
func timeJob(cmd *exec.Cmd, atEnd func()) (answered, done float64) {
	input, lines := must.Get(cmd.StdinPipe()), bufio.NewScanner(must.Get(cmd.StdoutPipe()))
	var complaints strings.Builder
	cmd.Stderr = &complaints
	began := time.Now()
	check(cmd.Start())
	until := func(word string) float64 {
		for lines.Scan() {
			if strings.HasSuffix(lines.Text(), word) {
				return time.Since(began).Seconds()
			}
		}
		panic(fmt.Sprint(cmd.Wait(), complaints.String()))
	}
	until("waiting")
	fmt.Fprintln(input, job)
	answered, done = until("up"), until("done")
	if atEnd != nil {
		atEnd()
	}
	check(cmd.Process.Signal(syscall.SIGTERM))
	_ = cmd.Wait() // it fails, since it was told to stop
	return answered, done
}

func resumeOn(host *rig.Machine, image string) *exec.Cmd {
	return host.Command(ctx, append([]string{"run", image, "--"}, qemu("{drive}", "{part:seed}", "stdio")...)...)
}

// resumeLocally resumes exported files with no Swarmboot, and with none of its checks.
func (f farm) resumeLocally() *exec.Cmd {
	listener := must.Get(net.Listen("unix", f.path("qmp")))
	go func() {
		conn := must.Get(listener.Accept())
		listener.Close()
		fmt.Fprintf(conn, `{"execute":"qmp_capabilities"}
			{"execute":"migrate-set-capabilities","arguments":{"capabilities":[{"capability":"x-ignore-shared","state":true}]}}
			{"execute":"migrate-incoming","arguments":{"uri":"exec:cat %s"}}`, f.path("local.raw.state"))
		_, _ = bufio.NewReader(conn).ReadString(0) // until QEMU ends
		conn.Close()
	}()
	return probe.Command(ctx, qemu("if=virtio,format=raw,snapshot=on,file="+f.path("local.raw"), f.path("local.raw.seed"), "stdio", strings.Fields(
		"-object memory-backend-file,id=swarmboot-memory,size=1G,share=off,mem-path="+f.path("local.raw.memory")+" -machine memory-backend=swarmboot-memory"+
			" -device vmgenid -device virtio-serial-pci,addr=0x18,max_ports=2 -device virtserialport,name=org.qemu.guest_agent.0 -incoming defer -qmp unix:"+f.path("qmp"))...)...)
}

// timings has the seconds to an answer and to the job's end, for each kind of start.
type timings map[string]*[2][]float64

func (t timings) add(kind string, cmd *exec.Cmd) {
	if t[kind] == nil {
		t[kind] = new([2][]float64)
	}
	answered, done := timeJob(cmd, nil)
	t[kind][0], t[kind][1] = append(t[kind][0], answered), append(t[kind][1], done)
}

func spread(seconds []float64) string {
	slices.Sort(seconds)
	return fmt.Sprintf("%.3f (%.3f-%.3f)", seconds[len(seconds)/2], seconds[0], seconds[len(seconds)-1])
}

func timeReal(bin string) {
	const emptyHosts = 3
	f := newFarm(bin, 3+emptyHosts)
	defer f.Close()
	first, t := f.Hosts[0], timings{}
	start(first.Only())
	fmt.Println(f.release(guestDisk(), "rc1"))
	lastLine(first, "export", "rc1-booted", f.path("local.raw"))
	check(first.Only().Stop())
	onEmpty := func(kind string, host *rig.Machine, image string) {
		start(host.Only())
		t.add(kind, resumeOn(host, image))
		all, _ := fetched(host.Only())
		fmt.Printf("%.0f MB, ", all/1e6)
		check(host.Only().Stop())
	}
	fmt.Print("empty hosts fetched ")
	onEmpty("empty, first ever", f.Hosts[1], "rc1-booted")
	start(first.Only())
	timeJob(resumeOn(first, "rc1-booted"), nil)
	for range rounds {
		t.add("local files", f.resumeLocally())
		t.add("warm, alone", resumeOn(first, "rc1-booted"))
	}
	timeJob(resumeOn(first, "rc1-booted"), func() { // the host has the memory mounted, and in its page cache
		for range rounds {
			t.add("warm, beside a clone", resumeOn(first, "rc1-booted"))
		}
	})
	check(first.Only().Stop())
	for _, host := range f.Hosts[3:] {
		onEmpty("empty", host, "rc1-booted")
	}

	// The next release has a new file, of 4% of the disk's data.
	tool("sh", "-ec", `cp "$0" "$1"; head -c 6M /dev/urandom >"$1.new"; debugfs -w -R "write $1.new /new" "$1?offset=$((33 << 20))"`, guestDisk(), f.path("rc2.raw"))
	start(first.Only())
	next := f.release(f.path("rc2.raw"), "rc2")
	t.add("boot", resumeOn(first, "rc2"))
	check(first.Only().Stop())
	onEmpty("empty, next release's first", f.Hosts[2], "rc2-booted")
	fmt.Printf("\n%s\n", next)
	for _, kind := range []string{"local files", "warm, alone", "warm, beside a clone", "empty", "empty, first ever", "empty, next release's first", "boot"} {
		fmt.Printf("%s: answer %s, job %s\n", kind, spread(t[kind][0]), spread(t[kind][1]))
	}
}
