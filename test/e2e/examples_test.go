package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/test/must"
)

const (
	examplesPage = "../examples/README"
	jobExample   = "Test in a guest, and get its results"
)

// newExampleFarm has the examples in a folder that anyone may write to, and a Debian image with the tag latest.
func newExampleFarm(t *testing.T) manualFarm {
	disk := madeBy(t, "build-disk", "swarmboot-linuxguest/disk.raw")
	f := newManualFarm(t, 1)
	f.timeout *= 5 // the guest is emulated
	f.do(fmt.Sprintf("cp -R %q examples; chmod -R a+rwX examples; swarmboot publish %q --name debian --tag latest --key ci.key", must.Get(filepath.Abs("../../examples")), disk))
	return f
}

// runJobExample types the example's commands, with one more between making the data and packing it.
func (f manualFarm) runJobExample(spoil string) (string, error) {
	tool(f.t, "cloud-localds", "--help")
	line := func(word string) string { return f.block(examplesPage, jobExample, word) }
	f.do(line("mkdir") + spoil + "\n" + line("data.raw"))
	return f.shell(f.Hosts[0], jobUser, "cd examples\n"+line("job-1"), "ACCEL=tcg")
}

func TestTheCloudInitExampleBringsItsResultsOut(t *testing.T) {
	t.Parallel()
	f := newExampleFarm(t)
	out, err := f.runJobExample("")
	if err != nil || !strings.HasSuffix(out, "SHA256SUMS\ngreeting\nlost+found") {
		t.Fatalf("the job ended with %v, after:\n%s", err, out)
	}
	f.wantDisks("")
}

func TestTheLogExampleReadsAFailedJobsDiskOnAnotherMachine(t *testing.T) {
	t.Parallel()
	f := newExampleFarm(t)
	if out, err := f.runJobExample("echo spoiled >data/greeting"); exitCodeOf(err) != 1 {
		t.Fatalf("the job ended with %v, after:\n%s", err, out)
	}
	l := f.newLaptop()
	must.Pass(t, f.Hosts.Stop())
	fetch := "../examples/" + strings.TrimSpace(f.block(examplesPage, "Fetch a log from a failed job's disk", ""))
	log, err := probe.Output(l.withFUSE(l.program("sh", "-c", fetch)))
	must.Pass(t, err)
	l.mentions(log, "Cloud-init v.", "greeting: FAILED")
	l.ends(l.withFUSE(l.program("sh", "-c", strings.Replace(fetch, "/var/log", "/absent", 1))), 1, "File not found")
}

func TestTheLogExamplePrintsAWholeFileOrFails(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	// The partition starts at 1 MiB. The block of the file `unreadable` lies past the disk's end.
	tool(t, "sh", "-euc", `cd "$0"; mkdir -p root/folder; echo words | tee root/log root/unreadable; ln -s log root/link
		truncate -s 9M disk; mkfs.ext4 -q -O ^extent,^64bit -E offset=1048576 -d root disk 8M
		printf '\203\0\0\0\0\10\0\0\0\100' | dd of=disk bs=1 seek=450 conv=notrunc; printf '\125\252' | dd of=disk bs=1 seek=510 conv=notrunc
		debugfs -w -R 'set_inode_field unreadable block[0] 100000' 'disk?offset=1048576'`, dir)
	for path, code := range map[string]int{"/log": 0, "/unreadable": 1, "/link": 1, "/folder": 1} {
		out, err := probe.Output(probe.Command(t.Context(), "../../examples/fetch-log/print-file", dir+"/disk", path))
		if exitCodeOf(err) != code || strings.HasPrefix(out, "words") != (code == 0) {
			t.Errorf("%s: got %.40q and %v, want exit code %d", path, out, err, code)
		}
	}
}

// ownLibvirt starts a libvirtd whose files, user and cgroups are all in its own namespaces, and then runs its argument.
// The farm's folder may be under /run, so it is mounted there again.
const ownLibvirt = `farm=$PWD
	for folder in /run /var/lib /var/log /var/cache /sys/fs/cgroup; do mount -t tmpfs -o mode=755 own $folder; done
	mount --no-canonicalize --mkdir --rbind . "$farm"
	for folder in /etc /usr; do
		mkdir -p /run/own$folder/upper /run/own$folder/work
		mount -t overlay -o lowerdir=$folder,upperdir=/run/own$folder/upper,workdir=/run/own$folder/work own $folder
	done
	install swarmboot /usr/bin
	install -D -t /usr/share/swarmboot libvirt-hook
	echo "data = '$SWARMBOOT_DATA'" | install -D /dev/stdin /etc/swarmboot/swarmboot.toml # libvirt gives its hooks no variables
	id libvirt-qemu 2>/dev/null || useradd --system --user-group libvirt-qemu
	rm -rf /etc/libvirt; mkdir -p /etc/libvirt /var/log/libvirt/qemu
	printf '%s\n' 'user = "libvirt-qemu"' 'group = "libvirt-qemu"' 'stdio_handler = "file"' 'security_driver = "none"' 'cgroup_controllers = []' >/etc/libvirt/qemu.conf
	systemctl() { libvirtd --daemon; }
	cd "$farm/examples"
	sed -i 's/type="kvm"/type="qemu"/' libvirt/domain.xml
	eval "$1"`

func TestTheLibvirtExampleBootsTwiceOnCleanDisks(t *testing.T) {
	t.Parallel()
	tool(t, "libvirtd", "--version")
	f := newExampleFarm(t)
	f.write("libvirt-hook", must.Get(os.ReadFile("../../packaging/libvirt-hook")))
	out := f.do(`exec unshare --mount --net --pid --mount-proc --kill-child sh -euc "$SETUP" sh "$EXAMPLE"`,
		"SETUP="+ownLibvirt, "EXAMPLE="+f.block(examplesPage, "Give a libvirt domain a clean disk at each start", ""))
	if strings.Count(out, "boot 1 of this disk") != 2 || strings.Count(out, "libvirt-example") != 2 {
		t.Errorf("want two first boots, each on the hook's disk:\n%s", out)
	}
	f.wantDisks("")
}
