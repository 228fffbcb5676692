package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// linuxJob is a job whose guest runs a line, and whose verdict is that line's. Its disks follow.
func linuxJob(t *testing.T, line string) []string {
	tool(t, qemuSystem, "--version")
	files := filepath.Dir(madeBy(t, "build", "swarmboot-linuxguest/vmlinuz"))
	const script = `line=$1; shift; rm -f console; mkfifo console
		while read -r said; do
			echo "$said" >&2
			case $said in ready*) echo "$line; echo verdict \$?; sync; poweroff -f";; verdict*) echo "$said" >verdict;; esac
		done <console | "$@" >console && grep -q 'verdict 0' verdict`
	return []string{"sh", "-c", script, "sh", line, qemuSystem, "-nodefaults", "-display", "none", "-m", "192M", "-serial", "stdio", "-no-reboot",
		"-kernel", files + "/vmlinuz", "-initrd", files + "/initrd", "-append", kernelOptions}
}

func TestAGuestThatFailsIsResumedWithAllItsDisks(t *testing.T) {
	t.Parallel()
	disks := []string{"-drive", "{drive}", "-drive", "{drive:scratch}", "-drive", "{drive:data}"}
	fails := append(linuxJob(t, "head -c 1048576 /dev/vdc | dd of=/dev/vdb bs=1M seek=1 conv=fsync && echo first | dd of=/dev/vda conv=fsync && false"), disks...)
	passes := append(linuxJob(t, "head -1 /dev/vda | grep -x first && echo again | dd of=/dev/vdb conv=fsync"), disks...)
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	data := o.publish("data", "gen:16MiB,seed=2")
	got := o.runJob("--vm vm --keep-on-failure --disk scratch=blank:4MiB --disk data=data", fails...)
	if got.ExitCode != 1 || got.Kept == nil || len(got.Trouble) > 0 {
		t.Fatalf("the failing job gave %+v", got)
	}
	o.run("vms --image data", "rc scratch=blank data=data", "kept")
	o.until("the origins list the VM", func() bool { out, _ := o.try("vms --all --image data"); return strings.Contains(out, "data=data") })

	settle()
	o.run("rm data")
	o.run("gc")
	o.run("gc")
	must.Pass(t, o.Hosts.Wipe())
	o.start(o.Hosts)
	reader := dial(t, o.diskOfVM().Disks[1].URI)
	expect(t, reader, 0, data)
	reader.Close()
	got = o.runJob("--vm vm --resume --commit result --commit-disk scratch", passes...)
	if got.ExitCode != 0 || got.Committed != "result" {
		t.Fatalf("the resumed job gave %+v", got)
	}
	o.run("detach vm --discard")
	o.wantDisks("")
	want := make([]byte, 4*mib)
	copy(want, "again\n")
	copy(want[mib:], data[:mib])
	expect(t, dial(t, o.run("attach result --vm result")), 0, want)
}

func TestEachDiskHasItsOwnForms(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	const disks = " --disk my-data=rc --disk tmp=blank:1G "
	o.run("run rc"+disks+"-- echo {blockdev:tmp} a={uri:tmp},b={uri:my-data} path={vhost-user:tmp}",
		`"node-name":"disk-tmp"`, "a=nbd+unix:///tmp?", ",b=nbd+unix:///my-data?", ".vb02")
	o.run("run rc"+disks+"-- printenv SWARMBOOT_URI_MY_DATA SWARMBOOT_LIBVIRT_TMP", "nbd+unix:///my-data?", `dev="vdc"`)
	o.run("attach rc --vm vm --format libvirt"+disks, `dev="vda"`, `dev="vdb"`, `dev="vdc"`, "<serial>tmp</serial>")
	uris := strings.Fields(o.run("attach rc --vm vm" + disks))
	client := dial(t, uris[2])
	mark := bytes.Repeat([]byte{7}, 512)
	must.Pass(t, client.WriteAt(mark, 0))
	client.Close()
	for flags, cause := range map[string]string{
		"--disk data":                              "NAME=IMAGE",
		"--disk data=":                             "NAME=IMAGE",
		"--disk data=blank:":                       "not a size",
		"--disk data=blank:10":                     "add a unit",
		"--disk data=blank:1000001":                "multiple of 512",
		"--disk Data=rc":                           "not a disk's name",
		"--disk a=blank:1G --read-only":            "--read-only",
		"--disk data=rc":                           `no disk named "tmp"`,
		"--disk tmp=rc --commit-disk tmp":          "needs --commit",
		"--disk tmp=rc --commit x --commit-disk y": `no disk named "y"`,
	} {
		o.fails(fmt.Sprintf("run rc --vm vm --fresh %s -- echo {drive:tmp}", flags), 2, cause)
	}
	o.fails("run rc --vm vm --resume -- echo {drive:typo}", 2, "my-data, tmp")
	expect(t, dial(t, uris[2]), 0, mark)
}
