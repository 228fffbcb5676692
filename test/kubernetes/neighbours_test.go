package kubernetes

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// This file has what a pod's neighbours can do to it: other pods, and the host's users.

// askAsMember sends an attach as a user who is not root. Its capability stands for the control group, and for the way to the test's folders.
func (h *host) askAsMember(request string) (reply string, _ error) {
	h.t.Helper()
	if _, err := exec.LookPath("curl"); err != nil {
		rigtest.SkipOutsideCI(h.t, "this test needs curl")
	}
	cmd := exec.Command("curl", "-sS", "--fail-with-body", "--unix-socket", nodeapi.Socket(h.Hosts[0].Data), "http://node/v1/attach", "--data", request)
	cmd.Env, cmd.Dir = []string{}, "/"
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 4242, Gid: 4242}, AmbientCaps: []uintptr{unix.CAP_DAC_OVERRIDE}}
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (h *host) attachAsMember(image, vm string) {
	h.t.Helper()
	if reply, err := h.askAsMember(fmt.Sprintf(`{"vm":%q,"image":%q,"read_only":true}`, vm, image)); err != nil {
		h.t.Fatalf("%v: %s", err, reply)
	}
}

func TestAUserGetsNoFolderOfSocketsAndNoPodsDisk(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	v := h.volume("image=a-1").publish()
	v.write(written)
	pods := `{"image":"a-1","vm":"` + h.disks()[0].VM + `",`
	for _, request := range []string{`{"image":"a-1","vm":"own","socket_folder":true}`, pods + `"resume":true}`, pods + `"fresh":true}`} {
		if reply, err := h.askAsMember(request); err == nil || !strings.Contains(reply, `"forbidden"`) {
			t.Errorf("%s gave %v: %s", request, err, reply)
		}
	}
	v.expect(written, 0)
}

func TestAPodIsNeverGivenAnotherUsersDisk(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	h.publishImage("b-1")
	v := h.claim("a-1").publish()
	vm := h.disks()[0].VM
	v.unpublish()
	h.killNode()
	expectRefusal(t, v.tryPublish(t.Context()), codes.Unavailable, "no node answers") // which leaves a record without a disk
	h.startNode()
	h.attachAsMember("b-1", vm)
	expectRefusal(t, v.tryPublish(t.Context()), codes.FailedPrecondition, "belongs to another user")
	h.run("detach", vm)
	v.publish().expectFile("disk.img", h.image, 0)
}

func TestAnotherUsersVMCannotTakeAVolumesHolders(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	h.publishImage("b-1")
	h.publishImage("a-2")
	v, witness := h.claim("a-1").publish(), h.claim("a-2")
	h.attachAsMember("b-1", "k8s.team-b.job"+filepath.Ext(h.disks()[0].VM))
	witness.VolumeContext["csi.storage.k8s.io/pod.namespace"] = "team-c"
	witness.publish()
	h.driver.end(syscall.SIGKILL)
	// The holder takes the VMs in the order of their names, so it comes to the user's before the witness.
	holder := h.start("hold")
	patiently.Until(t, "the holder has two images' files", func() bool { return holder.heldShares() >= 2 })
	holder.end(syscall.SIGKILL)
	if share := h.disks()[1].Share; share != "" {
		t.Errorf("the holder has taken the user's disk for the volume's, and mounted it at %s", share)
	}
	v.expectFile("disk.img", h.image, 0)
}

func TestOnlyRootCanReachTheSharedFilesOnTheHost(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	folder := filepath.Join(h.kubelet, "plugins", "swarmboot")
	h.driver.end(syscall.SIGTERM)
	must.Pass(t, os.Chmod(folder, 0o755)) // as the kubelet makes it for the holder's pod
	h.startDriver()
	h.claim("a-1").publish()
	share := h.disks()[0].Share
	if mode := must.Get(os.Stat(folder)).Mode().Perm(); mode != 0o700 || !strings.HasPrefix(share, folder+"/") {
		t.Errorf("everyone may read %s, and %s has the mode %o", share, folder, mode)
	}
}

func TestAPodsLockKeepsNoOtherPodFromASharedFile(t *testing.T) {
	t.Parallel()
	h := newHost(t)
	open := func() uintptr {
		file := must.Get(os.Open(h.claim("a-1").publish().path("disk.img")))
		t.Cleanup(func() { file.Close() })
		return file.Fd()
	}
	locker, other := open(), open()
	must.Pass(t, unix.FcntlFlock(locker, unix.F_OFD_SETLKW, &unix.Flock_t{Type: unix.F_RDLCK}), unix.Flock(int(locker), unix.LOCK_EX))
	asQEMU := unix.Flock_t{Type: unix.F_WRLCK, Start: 200, Len: 1}
	must.Pass(t, unix.FcntlFlock(other, unix.F_OFD_GETLK, &asQEMU), unix.Flock(int(other), unix.LOCK_SH|unix.LOCK_NB))
	if asQEMU.Type != unix.F_UNLCK {
		t.Error("QEMU would refuse the file, because of another pod's lock")
	}
}

func TestAnEmptyListOfGrantsOpensNothing(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patiently.Limit)
	defer cancel()
	folder := t.TempDir()
	cmd := exec.CommandContext(ctx, rigtest.Program(t, "swarmboot/cmd/swarmboot-csi"), "driver", "--node-name", "host0", "--data", folder, "--kubelet", folder)
	cmd.Env = []string{"SWARMBOOT_CSI_ALLOW="}
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "is not NAMESPACE=PREFIX") {
		t.Errorf("the driver ended with %v: %s", err, out)
	}
}
