package kubernetes

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	registration "k8s.io/kubelet/pkg/apis/pluginregistration/v1"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

var written = bytes.Repeat([]byte("written!"), 512)

func expectRefusal(t *testing.T, err error, code codes.Code, cause string) {
	t.Helper()
	if status.Code(err) != code || !strings.Contains(status.Convert(err).Message(), cause) {
		t.Errorf("got %v, want %v with %q", err, code, cause)
	}
}

func TestEachPodGetsAFreshDiskThatEndsWithIt(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	h.run("tag", "a-1", "stable")
	first, second := h.volume("image=stable").publish(), h.volume("image=a-1", "size=1Gi").publish()
	first.write(written)
	first.publish().expect(written, 0)
	second.expect(h.image, 0)
	second.expect(make([]byte, mib), 1023*mib)
	if image := string(must.Get(os.ReadFile(first.path("image")))); image != "a-1@"+h.disks()[0].Digest.String()+"\n" {
		t.Errorf("the volume names its image %q", image)
	}
	for _, name := range []string{"new", "sockets/new"} {
		if err := os.WriteFile(first.path(name), nil, 0o600); !errors.Is(err, syscall.EROFS) {
			t.Errorf("root's write of %s gave %v", name, err)
		}
	}
	first.VolumeContext["image"] = "a-1"
	expectRefusal(t, first.tryPublish(t.Context()), codes.AlreadyExists, "another volume")

	stillOpen := must.Get(first.dial())
	defer stillOpen.Close()
	first.unpublish()
	first.unpublish()
	second.expect(h.image, 0)
	second.unpublish()
	h.expectNothingLeft()
}

func TestOnlyThePodCanReachItsDiskAndAnyOfItsUsersCan(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	v := h.volume("image=a-1").publish()
	inPod := must.Get(os.Open(v.TargetPath)) // the pod's mount, which skips the folders above it
	defer inPod.Close()
	open := func(socket string) (string, error) {
		cmd := exec.Command("nbdinfo", "--size", "nbd+unix:///?socket="+socket)
		cmd.Dir, cmd.ExtraFiles, cmd.SysProcAttr = "/", []*os.File{inPod}, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 4242, Gid: 4242}}
		out, err := cmd.CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
	if out, err := open("/proc/self/fd/3/sockets/disk.sock"); errors.Is(err, exec.ErrNotFound) && os.Getenv("CI") == "" {
		t.Skip("needs nbdinfo")
	} else if out != "16777216" {
		t.Errorf("the pod's user got %v: %s", err, out)
	}
	socket := h.disks()[0].Socket
	if out, err := open(socket); err == nil || must.Get(os.Stat(filepath.Dir(filepath.Dir(socket)))).Mode().Perm() != 0o700 {
		t.Errorf("a user of the host can reach the pod's socket: %s", out)
	}
}

func TestADiskOutlastsItsNodeItsDriverAndItsHost(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	h.run("tag", "a-1", "stable")
	v := h.volume("image=stable").publish()
	v.write(written)

	h.driver.end(syscall.SIGTERM)
	must.Pass(t, h.Hosts.Stop())
	h.startNode()
	v.expect(written, 0)

	h.killNode()
	h.startDriver()
	v.publish() // as a kubelet does that has restarted
	expectRefusal(t, h.volume("image=a-1").tryPublish(t.Context()), codes.Unavailable, "no node answers")
	h.startNode()
	v.expect(written, 0)

	h.publishImage("a-2", "--tag", "stable")
	h.run("rm", "a-1")
	h.run("gc", "--grace", "0")
	h.driver.end(syscall.SIGKILL)
	h.killNode()
	h.unmountAll(h.kubelet)
	h.startDriver()
	expectRefusal(t, v.tryPublish(t.Context()), codes.Unavailable, "no node answers")
	h.startNode()
	v.publish().expect(written, 0)
	v.expect(h.image[mib:], mib)
}

func TestSharedFilesOutlastAnyTwoOfTheirThreeProcesses(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	image := h.publishImage("a-2", "--part", "memory=FILE")
	holder := h.start("hold")
	fresh, claim, other := h.volume("image=a-2").publish(), h.claim("a-2").publish(), h.claim("a-2").publish()
	if !os.SameFile(must.Get(os.Stat(claim.path("disk.img"))), must.Get(os.Stat(other.path("disk.img")))) {
		t.Error("two pods do not share one file")
	}
	if _, err := os.OpenFile(claim.path("disk.img"), os.O_RDWR, 0); !errors.Is(err, syscall.EROFS) {
		t.Errorf("opening disk.img for writing gave %v", err)
	}
	other.unpublish()
	read := func(nth int) {
		t.Helper()
		fresh.expectFile("parts/memory", image, nth)
		claim.expectFile("disk.img", image, nth)
		patiently.Until(t, "the holder and the driver hold the files", func() bool { return holder.heldShares() > 0 && h.driver.heldShares() > 0 })
	}
	read(0)

	h.driver.end(syscall.SIGTERM)
	h.killNode()
	h.startNode()
	h.startDriver()
	read(5)

	holder.end(syscall.SIGTERM)
	h.killNode()
	h.startNode()
	holder = h.start("hold")
	read(10)

	holder.end(syscall.SIGKILL)
	h.driver.end(syscall.SIGKILL)
	holder = h.start("hold")
	h.startDriver()
	read(15)

	fresh.unpublish()
	claim.unpublish()
	h.expectNothingLeft()
}

func TestAHostRecoversFromLosingAllThreeProcesses(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	lost := h.claim("a-1").publish()
	h.driver.end(syscall.SIGKILL)
	h.killNode()
	h.startNode()
	h.startDriver()
	if _, err := os.ReadFile(lost.path("disk.img")); !errors.Is(err, syscall.ENOTCONN) {
		t.Errorf("a file that nobody held gave %v", err)
	}
	next := h.claim("a-1").publish()
	lost.unpublish()
	next.expectFile("disk.img", h.image, 3)
	next.unpublish()
	h.expectNothingLeft()
}

func TestManyPodsComeAndGoAtOnce(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	h.start("hold")
	var pods errgroup.Group
	for i := range 8 {
		v := h.volume("image=a-1")
		v.Readonly = i%2 == 0
		pods.Go(func() error {
			for round := range 4 {
				if err := v.tryPublish(t.Context()); err != nil {
					return err
				}
				if v.Readonly {
					v.expectFile("disk.img", h.image, i+round)
				}
				if err := v.tryUnpublish(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	must.Pass(t, pods.Wait())
	h.expectNothingLeft()
}

func TestARefusedVolumeSaysWhyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	h := newHost(t, "--allow", "team-a=a-,*=base-", "--allow", "admins=*")
	h.publishImage("b-1")
	digest := h.digestOf("b-1")
	const namespace = "csi.storage.k8s.io/pod.namespace="
	for _, c := range []struct {
		attributes string
		code       codes.Code
		cause      string
	}{
		{"", codes.InvalidArgument, "needs the attribute image"},
		{"image=a-1 vm=other", codes.InvalidArgument, `no attribute "vm"`},
		{"image=a-1 file=/etc/passwd", codes.InvalidArgument, `no attribute "file"`},
		{"image=a-1 key=/etc/swarmboot/swarm.key", codes.InvalidArgument, `no attribute "key"`},
		{"image=a-1 resume=true", codes.InvalidArgument, `no attribute "resume"`},
		{"image=a-/../b-1", codes.InvalidArgument, "the attribute image"},
		{"image=a-1 size=big", codes.InvalidArgument, "not a size"},
		{"image=a-1 overlayLimit=10", codes.InvalidArgument, "the attribute overlayLimit"},
		{"image=a-1 wait=-1s", codes.InvalidArgument, "the wait"},
		{"image=a-1 csi.storage.k8s.io/ephemeral=false", codes.InvalidArgument, "must be ReadOnlyMany"},
		{"image=b-1 csi.storage.k8s.io/pod.uid=guess " + namespace + "admins", codes.InvalidArgument, "podInfoOnMount"},
		{"image=a-2", codes.NotFound, "a-2"},
		{"image=b-1", codes.PermissionDenied, "begin with a- or base-"},
		{"image=b-2", codes.PermissionDenied, "begin with a- or base-"},
		{"image=a-1 " + namespace + "team-c", codes.PermissionDenied, "begin with base-"},
		{"image=a-2@" + digest, codes.NotFound, "a-2"},
		{"image=a-1@" + digest, codes.Internal, "has digest"},
	} {
		expectRefusal(t, h.volume(strings.Fields(c.attributes)...).tryPublish(t.Context()), c.code, c.cause)
	}
	expectRefusal(t, h.claim("b-1").tryPublish(t.Context()), codes.PermissionDenied, "begin with a-")
	block := h.claim("a-1")
	block.VolumeCapability.AccessType = &csi.VolumeCapability_Block{}
	expectRefusal(t, block.tryPublish(t.Context()), codes.InvalidArgument, "Filesystem")
	unmountable := h.volume("image=a-1")
	must.Pass(t, unix.Mkfifo(unmountable.TargetPath, 0o600))
	expectRefusal(t, unmountable.tryPublish(t.Context()), codes.Internal, "not a directory")
	if disks := h.disks(); len(disks) > 0 {
		t.Errorf("a volume that failed has left the disk %s", disks[0].VM)
	}
	must.Pass(t, os.Remove(unmountable.TargetPath))
	unmountable.unpublish()
	h.volume("image=b-1", namespace+"admins").publish().unpublish()
	h.expectNothingLeft()
}

func (h *host) digestOf(image string) string {
	v := h.volume("image="+image, "csi.storage.k8s.io/pod.namespace=admins").publish()
	defer v.unpublish()
	return h.disks()[0].Digest.String()
}

func TestAPodWaitsForItsImage(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	abandoned, v := h.volume("image=a-3", "wait=10m"), h.volume("image=a-2", "wait=10m")
	ctx, cancel := context.WithCancel(t.Context())
	var calls errgroup.Group
	calls.Go(func() error { return v.tryPublish(t.Context()) })
	go abandoned.tryPublish(ctx) //nolint:errcheck // it is cancelled
	patiently.Until(t, "both calls have begun", func() bool { return h.records() == 2 })
	expectRefusal(t, v.tryUnpublish(), codes.Aborted, "in progress")
	cancel()
	patiently.Until(t, "the cancelled volume has gone", func() bool { return h.records() == 1 })
	image := h.publishImage("a-2")
	must.Pass(t, calls.Wait())
	v.expect(image, 0)
}

func TestTheDriverEndsOnlyTheVolumesThatTheKubeletHasForgotten(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	forgotten, waiting := h.volume("image=a-1").publish(), h.volume("image=a-1").publish()
	waiting.write(written)
	h.driver.end(syscall.SIGKILL)
	h.unmountAll(h.kubelet)
	must.Pass(t, os.RemoveAll(filepath.Join(forgotten.TargetPath, "../../..")), os.RemoveAll(filepath.Dir(waiting.TargetPath))) // as after a call that failed
	h.startDriver()
	patiently.Until(t, "the sweep has ended one volume", func() bool { return h.records() == 1 && len(h.disks()) == 1 })
	must.Pass(t, os.Mkdir(filepath.Dir(waiting.TargetPath), 0o750))
	waiting.publish().expect(written, 0)

	h.killNode()
	expectRefusal(t, waiting.tryUnpublish(), codes.Unavailable, "no node answers")
	h.startNode()
	waiting.unpublish()
	h.expectNothingLeft()
}

func TestADiskThatAnOperatorKeepsOutlastsItsPod(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	v := h.volume("image=a-1").publish()
	v.write(written)
	vm := h.disks()[0].VM
	if !strings.HasPrefix(vm, "k8s.team-a.job.") {
		t.Errorf("the name %s does not show the pod", vm)
	}
	h.run("detach", vm, "--keep")
	if _, err := v.dial(); err == nil {
		t.Error("the pod still has a disk that is kept")
	}
	v.unpublish()
	h.run("commit", vm, "--name", "a-2")
	h.run("detach", vm, "--discard")
	committed := h.volume("image=a-2").publish()
	committed.expect(written, 0)
	committed.unpublish()
	h.expectNothingLeft()
}

func TestAPodNeverGetsTheFolderOfAllSockets(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	v := h.volume("image=a-1").publish()
	h.unmountAll(h.kubelet)
	h.run("attach", "a-1", "--fresh", "--vm", h.disks()[0].VM) // which serves the disk as an earlier release would
	expectRefusal(t, v.tryPublish(t.Context()), codes.Internal, "without a folder")
	v.unpublish()
	h.expectNothingLeft()
}

func TestANodeOfAnEarlierReleaseIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	must.Pass(t, h.Hosts.Stop(), h.Hosts.Wipe())
	h.Hosts[0].Bin = rigtest.Release(t, "7247799c") // 0.6.0
	h.startNode()
	for _, v := range []volume{h.volume("image=a-1"), h.claim("a-1")} {
		expectRefusal(t, v.tryPublish(t.Context()), codes.Unavailable, "node is older than the driver")
	}
	h.expectNothingLeft()
}

func TestADriverThatTheKubeletRefusesExits(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	kubelet := registration.NewRegistrationClient(h.dial())
	if info := must.Get(kubelet.GetInfo(t.Context(), &registration.InfoRequest{})); info.GetName() != "swarmboot" || info.GetType() != registration.CSIPlugin {
		t.Errorf("the driver registers as %v", info)
	}
	_, _ = kubelet.NotifyRegistrationStatus(t.Context(), &registration.RegistrationStatus{Error: "no"}) // its end may overtake the reply
	if err := h.driver.Wait(); h.driver.ProcessState.ExitCode() != 1 {
		t.Errorf("the driver ended with %v", err)
	}
}

func TestSwarmbootLinksNoGRPC(t *testing.T) {
	t.Parallel()
	if packages := must.Get(exec.Command("go", "list", "-deps", "swarmboot/cmd/swarmboot").Output()); bytes.Contains(packages, []byte("google.golang.org/grpc")) {
		t.Error("swarmboot imports gRPC, which slows the start of every command")
	}
}

func TestADiskTellsItsPodWhetherItIsUnwritten(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	v := h.volume("image=a-1").publish()
	uri := nbd.URI(nbd.Unwritten, v.path("sockets/disk.sock"))
	must.Pass(t, must.Get(nbd.Dial(t.Context(), uri)).Close())
	disk := must.Get(v.dial())
	must.Pass(t, disk.Zero(0, 4096), disk.Close())
	for range 2 {
		if _, err := nbd.Dial(t.Context(), uri); !errors.Is(err, nbd.ErrNoExport) {
			t.Errorf("asking a written disk whether it is unwritten gave %v", err)
		}
		h.killNode()
		h.startNode()
	}
}
