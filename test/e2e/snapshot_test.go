package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// sectorGuest is a boot sector that prints # on the serial port, waits for a byte there, prints @, and resets the machine.
// So a guest that has resumed prints only @.
var sectorGuest = []byte{
	0xba, 0xf8, 0x03, 0xb0, '#', 0xee, // mov dx, 3f8h; mov al, '#'; out dx, al
	0xba, 0xfd, 0x03, 0xec, 0xa8, 0x01, 0x74, 0xfb, // mov dx, 3fdh; again: in al, dx; test al, 1; jz again
	0xba, 0xf8, 0x03, 0xb0, '@', 0xee,
	0xba, 0xf9, 0x0c, 0xb0, 0x06, 0xee, 0xf4, // mov dx, 0cf9h; mov al, 6; out dx, al; hlt
}

const (
	// bareQEMU lacks only a serial port and a disk.
	bareQEMU = qemuSystem + " -nodefaults -display none -no-reboot "
	// toSave and toRun end a command whose guest is sectorGuest.
	toSave, toRun = " -serial file:console -drive {drive}", " -serial stdio -drive {drive}"
	onceBooted    = ` --ready 'grep -q "#" console' `
)

// snapshotFarm has sectorGuest as the image base, and one release of QEMU on its PATH.
type snapshotFarm struct {
	operator
	searched string
}

func newSnapshotFarm(t *testing.T, release qemuRelease) snapshotFarm {
	rigtest.NeedRoot(t)
	tool(t, string(release), "--version")
	tool(t, "qemu-io", "--version")
	tool(t, "socat", "-V")
	f := snapshotFarm{newOperator(t, 1).up(), os.Getenv("PATH")}
	if filepath.IsAbs(string(release)) {
		f.searched = filepath.Dir(string(release)) + ":" + f.searched
	}
	disk := make([]byte, 4*mib)
	copy(disk, sectorGuest)
	copy(disk[510:], "\x55\xaa")
	f.write("base.raw", disk)
	f.write("keys", bytes.Repeat([]byte("\n"), mib))
	f.run("publish base.raw --name base --force-raw")
	return f
}

// typed runs swarmboot with a shell's quoting, and returns both of its outputs. A guest on the console has keys pressed for it.
func (f snapshotFarm) typed(line string) (output string, code int) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Minute)
	defer cancel()
	plain := f.command(ctx, "")
	cmd := probe.Command(ctx, append([]string{"sh", "-c", `rm -f console; exec "$@" ` + line + " <keys 2>&1", "sh"}, plain.Args...)...)
	cmd.Dir, cmd.Env = plain.Dir, plain.Env
	cmd.Env = append(cmd.Env, "PATH="+f.searched)
	output, err := probe.Output(cmd)
	return output, exitCodeOf(err)
}

func (f snapshotFarm) ends(line string, want int, parts ...string) string {
	f.t.Helper()
	output, code := f.typed(line)
	if code != want {
		f.t.Fatalf("%s: exit code %d, not %d, after:\n%s", line, code, want, output)
	}
	f.mentions(output, parts...)
	return output
}

func (f snapshotFarm) save(flags, options string) {
	f.t.Helper()
	f.ends("snapshot base "+flags+onceBooted+"-- "+bareQEMU+options+toSave, 0, "secrets")
}

func (f snapshotFarm) resumes(line string) {
	f.t.Helper()
	if output := f.ends("run --json "+line, 0, "@\n", `"from_snapshot":true`); strings.Contains(output, "#") {
		f.t.Errorf("%s booted:\n%s", line, output)
	}
}

func (f snapshotFarm) boots(line string) {
	f.t.Helper()
	f.ends("run "+line, 0, "#@")
}

// refuses also checks that no guest has run.
func (f snapshotFarm) refuses(line, cause string) {
	f.t.Helper()
	if output := f.ends("run "+line, 2, cause); strings.HasPrefix(output, "@") || strings.Contains(output, "\n@") || strings.Contains(output, "#") {
		f.t.Errorf("%s ran a guest:\n%s", line, output)
	}
}

func TestASnapshotResumesByAnyCommandThatBuildsItsMachine(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, func(t *testing.T, release qemuRelease) {
		f := newSnapshotFarm(t, release)
		f.save("--name snap --label k=v", "-m 64")
		for _, options := range []string{
			"-m 64", "-m 1G -m size=64M -M pc", "--m 0.0625G -machine type=pc,accel=tcg -mem-prealloc -sandbox on,spawn=deny",
			"-object memory-backend-memfd,id=ram,size=64M,share=on,prealloc=on -machine memory-backend=ram",
			`-m 65536k -object '{"qom-type":"memory-backend-ram","id":"pc.ram","size":67108864}' -M pc,memory-backend=pc.ram`,
			"-m 64 -qmp unix:qmp,server=on,wait=off -monitor none -device vmgenid,guid=11111111-2222-3333-4444-555555555555",
		} {
			f.resumes("snap -- " + bareQEMU + options + toRun)
		}
		const qemu = bareQEMU + "-m 64 -serial stdio "
		f.resumes("snap -- timeout 300 env A=b " + qemu + "-drive {drive}")
		f.resumes("snap -- flock lock " + qemu + "-drive file={uri},format=raw,if=virtio")
		f.resumes("snap -- " + qemu + "-blockdev {blockdev} -device virtio-blk,drive=disk")
		f.resumes("snap -- " + qemu + "-drive file={file},format=raw,if=virtio")
		f.resumes("snap --standalone --cache-dir cache -- " + qemu + "-drive file={file},format=raw,if=virtio")
		f.resumes("snap -- sh -c '" + qemuSystem + " --version && cd / && " + qemu + `-drive "$SWARMBOOT_DRIVE"'`)
		f.ends("run snap -- sh -c 'for i in 1 2; do "+qemu+`-drive "$SWARMBOOT_DRIVE" <keys; done'`, 0, "next QEMU boots", "#@")
		f.boots("snap --boot -- " + bareQEMU + "-m 32" + toRun)

		// The default devices, a node of NUMA, and a script on the saving side.
		const usual = qemuSystem + " -M q35 -m 64 -object memory-backend-ram,id=m,size=64M -numa node,memdev=m -no-reboot -nic user,restrict=on "
		f.ends("snapshot base --name usual"+onceBooted+"-- sh -c '"+usual+`-display none -serial file:console -drive "$SWARMBOOT_DRIVE"'`, 0)
		f.resumes("usual -- " + usual + "-nographic -drive {drive}")
		f.wantNoDisks()
	})
}

func (f snapshotFarm) wantNoDisks() {
	f.t.Helper()
	if disks := runJSON[[]struct{ VM string }](f.operator, "vms"); len(disks) > 0 {
		f.t.Errorf("these disks are left: %v", disks)
	}
}

func TestAResumedGuestWaitsForItsUsersContUnderS(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, func(t *testing.T, release qemuRelease) {
		f := newSnapshotFarm(t, release)
		f.save("--name snap", "")
		listener := must.Get(net.Listen("unix", f.path("qmp")))
		defer listener.Close()
		ended := make(chan string, 1)
		go func() {
			defer listener.Close()
			output, code := f.typed("run snap -- sh -c '" + bareQEMU + `-S -qmp unix:qmp -daemonize -pidfile pid -serial null -drive "$SWARMBOOT_DRIVE"; pid=$(cat pid); while kill -0 $pid; do sleep 0.1; done'`)
			ended <- fmt.Sprint(code, " ", output)
		}()
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(<-ended)
		}
		defer conn.Close()
		replies := json.NewDecoder(conn)
		ask := func(command string) string {
			fmt.Fprintf(conn, `{"execute":%q}`, command)
			var reply struct{ Return *struct{ Status string } }
			for reply.Return == nil {
				must.Pass(t, replies.Decode(&reply))
			}
			return reply.Return.Status
		}
		ask("qmp_capabilities")
		f.until("the state is loaded", func() bool { return ask("query-status") != "inmigrate" })
		if status := ask("query-status"); status != "paused" {
			t.Errorf("the guest is %s", status)
		}
		ask("cont")
		if status := ask("query-status"); status != "running" {
			t.Errorf("after cont, the guest is %s", status)
		}
		fmt.Fprint(conn, `{"execute":"quit"}`)
		if end := <-ended; !strings.HasPrefix(end, "0 ") {
			t.Error(end)
		}
	})
}

func TestACommandThatDoesNotFitASnapshotIsRefusedBeforeAGuestRuns(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, func(t *testing.T, release qemuRelease) {
		f := newSnapshotFarm(t, release)
		f.write("seed", make([]byte, 4096))
		f.write("other", bytes.Repeat([]byte{1}, 4096))
		const fitting = " -m 64 -drive if=none,id=seed,format=raw,readonly=on,file=seed -device virtio-blk,drive=seed,addr=9 -device virtio-net,addr=8,romfile=,mac=52:54:00:00:00:01 "
		f.save("--name snap", fitting)
		f.resumes("snap -- " + bareQEMU + fitting + toRun)
		for options, cause := range map[string]string{
			fitting + "-m 128":                  "needs -m 64M",
			fitting + "-M q35":                  "machine type",
			fitting + "-M pc-i440fx-6.2":        "machine type",
			fitting + "-M max-ram-below-4g=32M": "below 4 GiB",
			fitting + "-global virtio-blk-device.logical_block_size=4096 -global virtio-blk-device.physical_block_size=4096": "logical_block_size=4096",
			fitting + "-smp 2":                                     "number of processors",
			fitting + "-cpu Nehalem":                               "its processor is",
			fitting + "-cpu qemu64,-sse3":                          "other features",
			fitting + "-device virtio-rng,addr=7":                  "only this command has virtio-rng-pci",
			fitting + "-rtc clock=vm":                              "hardware clock",
			fitting + "-snapshot":                                  "-snapshot",
			fitting + "-daemonize":                                 "-daemonize",
			fitting + "-drive file=other,format=raw":               "may write to other",
			fitting + "-object memory-backend-ram,id=more,size=1M": "memory backend",
			strings.Replace(fitting, "file=seed", "file=other", 1): "only this command has virtio-blk-pci",
			strings.Replace(fitting, "addr=9", "addr=7", 1):        "only this command has virtio-blk-pci",
			strings.Replace(fitting, "00:01", "00:02", 1):          "mac=52:54:00:00:00:02",
			strings.Split(fitting, "-device virtio-net")[0]:        "only the snapshot has virtio-net-pci",
		} {
			f.refuses("snap -- "+bareQEMU+options+toRun, cause)
		}
		f.refuses("snap --size 8MiB -- "+bareQEMU+fitting+toRun, "of 8388608 bytes")
		f.refuses("snap --read-only -- "+bareQEMU+fitting+toRun, "read-only")
		f.refuses("snap -- "+bareQEMU+fitting+toRun+",snapshot=on", "backing file")
		f.refuses("snap -- "+bareQEMU+fitting+toRun+",offset=512", "through an offset")
		tool(t, "qemu-img", "create", "-f", "qcow2", f.path("between"), "4M")
		f.refuses("snap -- "+bareQEMU+fitting+"-blockdev {blockdev} -blockdev qcow2,file.driver=file,file.filename=between,backing=disk,node-name=between -blockdev raw,file=between,node-name=top -device virtio-blk,drive=top", "another layer")
		f.refuses("snap -- "+bareQEMU+fitting+"-drive file=base.raw,format=raw,if=virtio", "not given the job's disk")
		f.refuses(`snap -- sh -c '/usr/bin/`+bareQEMU+`-drive "$SWARMBOOT_DRIVE"'`, "by its path")
		// A script that would wait for its guest is ended.
		f.refuses(`snap -- sh -c '`+bareQEMU+`-drive "$SWARMBOOT_DRIVE"; exec sleep 1000'`, "needs -m 64M")
		f.wantNoDisks()
	})
}

// N3730 to N3732: a drive's data file, a -fw_cfg and a 9p share's tag could differ from what the guest had read.
func TestAGuestResumesOnlyBesideTheFilesThatItHasRead(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, func(t *testing.T, release qemuRelease) {
		f := newSnapshotFarm(t, release)
		drive := func(options string) string { return " -drive if=virtio,readonly=on," + options }
		create := func(name, format, options string) {
			tool(t, "qemu-img", "create", "-f", format, "-o", options, f.path(name), "4M")
		}
		create("whole", "qcow2", "compat=1.1")
		create("split", "qcow2", "data_file_raw=on,data_file="+f.path("data"))
		create("nameless", "qcow2", "data_file="+f.path("data"))
		tool(t, "qemu-img", "amend", "-o", "data_file=", f.path("nameless"))
		create("flat.vmdk", "vmdk", "subformat=monolithicFlat")
		create("overlay", "qcow2", "backing_fmt=raw,backing_file=data")
		for options, cause := range map[string]string{
			drive("file=split"):                                            "in other files",
			drive("file=nameless,data-file.filename=data"):                 "in other files",
			drive("file=flat.vmdk"):                                        "in other files",
			drive("file=overlay"):                                          "backing file",
			drive("driver=raw,file.driver=qcow2,file.file.filename=split"): "cannot be compared",
			drive("file=whole -readconfig /dev/null"):                      "-readconfig",
		} {
			f.ends("snapshot base --name snap --ready true -- "+bareQEMU+toSave+options, 2, cause)
		}

		f.write("orders", []byte("one"))
		const orders = " -fw_cfg name=opt/orders,file=orders"
		fitting := drive("file=whole") + orders
		f.ends("snapshot base --name snap"+onceBooted+"-- "+bareQEMU+toSave+fitting, 0)
		job := "snap -- " + bareQEMU + toRun + drive("file=whole")
		f.resumes(job + orders)
		f.resumes(job + " -fw_cfg opt/orders,string=one")
		f.refuses(job, "-fw_cfg opt/orders")
		f.refuses(job+" -fw_cfg opt/orders,string=two", "-fw_cfg opt/orders")
		f.refuses(job+orders+" -fw_cfg opt/more,string=one", "-fw_cfg opt/more")
		f.write("orders", []byte("two"))
		f.refuses(job+orders, "-fw_cfg opt/orders")
		tool(t, "qemu-io", "-c", "write 0 4k", f.path("whole"))
		f.refuses(job+" -fw_cfg opt/orders,string=one", "the devices differ")

		if release == installedQEMU { // another may be built without 9p
			const share = " -virtfs local,path=.,security_model=none,readonly=on,mount_tag="
			f.save("--name shared", share+"one")
			f.resumes("shared -- " + bareQEMU + share + "one" + toRun)
			f.refuses("shared -- "+bareQEMU+share+"two"+toRun, "mount_tag=two")
		}
	})
}

func TestMemoryNeverStartsOnAnotherDisk(t *testing.T) {
	t.Parallel()
	f := newSnapshotFarm(t, installedQEMU)
	const job, write = " -- " + bareQEMU + toRun, `qemu-io -f raw -c "write 1M 4k" "$SWARMBOOT_URI" >/dev/null`
	tool(t, "python3", "--version")
	f.save("--name snap --tag booted", "")

	f.ends("run snap --vm clean --keep-on-failure -- false", 1)
	f.resumes("snap --vm clean --resume" + job)

	f.ends("run snap --vm written --keep-on-failure -- sh -c '"+write+"; false'", 1)
	f.refuses("snap --vm written --resume"+job, "has been written to")
	f.ends("run snap --vm written --resume -- cat {part:memory}", 2, "has been written to")
	f.ends(`run snap --vm written --resume -- sh -c '[ -z "$SWARMBOOT_PART_MEMORY$SWARMBOOT_PART_STATE" ]'`, 0)
	f.boots("snap --vm written --resume --boot" + job)
	f.refuses("snap -- sh -c '"+write+"; "+bareQEMU+`-serial stdio -drive "$SWARMBOOT_DRIVE"'`, "has been written to")

	f.write("mapper", []byte(`import mmap, subprocess, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
    pages[9999] = 1
    subprocess.run(sys.argv[2:])`))
	f.refuses("snap -- python3 mapper {file} sh -c '"+bareQEMU+`-serial stdio -drive "file=$SWARMBOOT_FILE,format=raw,if=virtio"'`, "has been written to")

	// Nothing that is made from a snapshot's disk is a snapshot.
	f.run("commit written --name committed")
	f.boots("committed" + job)
	f.resumes("snap --commit after" + job)
	f.boots("after" + job)
	digest := runJSON[struct{ Digest string }](f.operator, "inspect snap").Digest
	tool(t, "qemu-img", "create", "-u", "-f", "qcow2", "-F", "raw", "-b", digest, f.path("overlay.qcow2"), "4M")
	f.run("publish overlay.qcow2 --name overlaid --base snap")
	f.boots("overlaid" + job)
	f.fails("publish base.raw --name forged --part qemu-snapshot=keys", 2, "only `swarmboot snapshot`")

	// A kept disk has its own image's memory, wherever the tag has gone since.
	f.ends("run booted --vm tagged --keep-on-failure -- false", 1)
	f.save("--name larger --tag booted", "-m 192")
	f.resumes("booted -- " + bareQEMU + "-m 192" + toRun)
	if output, code := f.typed("run booted --vm tagged --resume -- " + bareQEMU + "-m 192" + toRun); code == 0 {
		t.Errorf("the tag's new memory started on its old disk:\n%s", output)
	}

	// Each image's folder has its own disk.img.
	const published = `-- sh -c '` + bareQEMU + `-serial file:console -drive "$SWARMBOOT_DRIVE" -drive "file=${SWARMBOOT_PART_ANY%/*}/disk.img,format=raw,if=virtio,readonly=on"'`
	f.run("publish base.raw --force-raw --name parted --part any=keys")
	f.ends(`snapshot parted --name changed --ready '`+write+`' `+published, 0)
	f.refuses("changed "+published, "the devices differ")

	f.image("data.raw", "gen:16MiB")
	f.run("publish data.raw --name data")
	f.image("data.raw", "gen:16MiB,seed=2")
	f.run("publish data.raw --name other")
	const both = toRun + " -drive {drive:d}"
	f.ends("snapshot base --name two --disk d=data"+onceBooted+"-- "+bareQEMU+toSave+" -drive {drive:d}", 0)
	f.resumes("two --disk d=data -- " + bareQEMU + both)
	f.refuses("two --disk d=other -- "+bareQEMU+both, "the devices differ")
	f.refuses("two --disk d=data -- "+bareQEMU+"-drive {drive:d}"+toRun, "the devices differ")
}

func TestNothingIsPublishedOfAGuestThatWasNotSavedWhole(t *testing.T) {
	t.Parallel()
	f := newSnapshotFarm(t, installedQEMU)
	const script = "-- sh -c '" + bareQEMU + `-serial file:console -drive "$SWARMBOOT_DRIVE"`
	f.ends("snapshot base --name snap --ready false -- "+bareQEMU+toRun, 1, "the guest ended before it was saved")
	f.ends("snapshot base --name snap --ready false -- "+bareQEMU+"-no-shutdown"+toRun, 1, "QEMU calls it shutdown")
	f.ends("snapshot base --name snap --ready 'sleep 1000' --timeout 1s -- "+bareQEMU+toSave, 124, "timed out")
	f.ends("snapshot base --name snap --ready true -- "+bareQEMU+"-S"+toSave, 1, "not running")
	f.ends("snapshot base --name snap --ready true -- "+bareQEMU+"-no-such-option"+toSave, 1, "nothing is published")
	f.ends("snapshot base --name snap --ready true -- true", 1, "no QEMU")
	f.ends("snapshot base --name snap --ready true -- "+bareQEMU+"-drive file=base.raw,format=raw"+toSave, 2, "may write to base.raw")
	f.ends("snapshot base --name snap"+onceBooted+script+"; exit 3'", 3, "exited with 3")
	f.ends("snapshot base --name snap"+onceBooted+script+`; qemu-io -f raw -c "write 1M 4k" "$SWARMBOOT_URI"'`, 75, "has written to its disk")
	f.ends("snapshot base --name base --ready true -- "+bareQEMU+toSave, 1, "its digest is")
	// Its monitor makes the writes that a guest would.
	monitor := func(command string) string {
		return fmt.Sprintf(` --ready 'echo "qemu-io %s" | socat -t 300 - unix:hmp' -- %s -monitor unix:hmp,server=on,wait=off`, command, bareQEMU+toSave)
	}
	f.ends("snapshot base --name snap --overlay-limit 1MiB"+monitor(`virtio0 \"write -P 1 1M 3M\"`), 1, "nothing is published")
	f.ends("snapshot base --name snap --disk d=blank:4MiB"+monitor(`virtio1 \"aio_write 0 4k\"`)+" -drive {drive:d}", 2, "has written to its disk d")
	f.ends(`snapshot base --name snap --disk d=blank:4MiB --ready 'qemu-io -f raw -c "write 0 4k" "$SWARMBOOT_URI_D"' -- `+bareQEMU+toSave+" -drive {drive:d}", 2, "has written to its disk d")
	if names := f.names(); names != "base" {
		t.Errorf("the images are %s", names)
	}
	f.run("publish base.raw --force-raw --name stateful --part state=keys")
	f.ends("snapshot stateful --name snap"+onceBooted+"-- "+bareQEMU+toSave, 2, "has a part named state")
	f.wantNoDisks()
}

func TestASnapshotsParentIsTheLastSnapshotAndADisksIsTheLastDisk(t *testing.T) {
	t.Parallel()
	f := newSnapshotFarm(t, installedQEMU)
	sector := must.Get(os.ReadFile(f.path("base.raw")))[:512]
	for _, n := range []string{"1", "2"} {
		disk := f.image("rc.raw", "gen:32MiB,release="+n)
		copy(disk, sector)
		f.write("rc.raw", disk)
		f.run("publish rc.raw --force-raw --name rc" + n)
		lines := strings.Split(f.ends("snapshot rc"+n+" --json --name snap"+n+onceBooted+"-- "+bareQEMU+toSave, 0), "\n")
		var result struct{ Added, Data int64 }
		must.Pass(t, json.Unmarshal([]byte(lines[len(lines)-1]), &result))
		if result.Added > 2*mib || result.Data > 24*mib {
			t.Errorf("the snapshot read %d bytes and added %d, so it did not take over its disk's pieces", result.Data, result.Added)
		}
	}
	type image struct{ Digest, Parent string }
	for child, parent := range map[string]string{"snap1": "rc1", "rc2": "rc1", "snap2": "snap1"} {
		if got := runJSON[image](f.operator, "inspect "+child).Parent; got != runJSON[image](f.operator, "inspect "+parent).Digest {
			t.Errorf("the parent of %s is %s, and not %s", child, got, parent)
		}
	}
}
