// Package kubernetes tests the volume driver against real daemons. The tests play the kubelet; with-kubelet has a real one.
package kubernetes

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/kube"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestMain(m *testing.M) { os.Exit(rigtest.Main{M: m}.Run()) }

const mib = 1 << 20

var patiently = poll.Wait{Limit: 2 * time.Minute, Every: 20 * time.Millisecond}

// host is a farm's only host, with a driver, and with the image a-1.
type host struct {
	*rig.Rig
	t       testing.TB
	kubelet string
	image   []byte
	driver  *program
	csi.NodeClient
}

func newHost(t testing.TB, driverFlags ...string) *host {
	rigtest.NeedRoot(t)
	h := &host{t: t, kubelet: must.Get(filepath.EvalSymlinks(must.Get(os.MkdirTemp("", "kubelet"))))} // t.TempDir is too long for sockets
	t.Cleanup(func() { h.unmountAll(h.kubelet); must.Pass(t, os.RemoveAll(h.kubelet)) })
	must.Pass(t, os.Chmod(h.kubelet, 0o755), os.Mkdir(filepath.Join(h.kubelet, "plugins_registry"), 0o700))
	h.Rig = rigtest.New(t, rig.Config{Hosts: 1, Origins: 1, Env: []string{"SWARMBOOT_MONITOR=off"}})
	must.Pass(t, h.Up(t.Context()))
	h.image = h.publishImage("a-1")
	h.startDriver(driverFlags...)
	return h
}

// unmountAll does what a restart of the host would to the mounts under one of the test's folders.
func (h *host) unmountAll(folder string) {
	for _, m := range slices.Backward(must.Get(mountinfo.GetMounts(mountinfo.PrefixFilter(folder)))) {
		_ = unix.Unmount(m.Mountpoint, unix.MNT_DETACH) // it may have gone with its parent
	}
}

// publishImage publishes random bytes, and any flags may name their file as FILE.
func (h *host) publishImage(name string, flags ...string) []byte {
	data, file := make([]byte, 16*mib), filepath.Join(h.Dir, name+".raw")
	rand.Read(data)
	must.Pass(h.t, os.WriteFile(file, data, 0o600))
	h.run(strings.Fields(strings.ReplaceAll("publish FILE --force-raw --name "+name+" "+strings.Join(flags, " "), "FILE", file))...)
	return data
}

func (h *host) run(args ...string) string {
	h.t.Helper()
	cmd := h.Hosts[0].Command(h.t.Context(), args...)
	cmd.Env = append(cmd.Env, "SWARMBOOT_ORIGINS="+h.Origins.Addrs(), "SWARMBOOT_TO="+h.Origins.Addrs(), "SWARMBOOT_KEY="+h.Key, "SWARMBOOT_DATA="+h.Hosts[0].Data)
	out, err := probe.Output(cmd)
	must.Pass(h.t, err)
	return out
}

func (h *host) disks() (disks []nodeapi.Disk) {
	must.Pass(h.t, json.Unmarshal([]byte(h.run("vms", "--json")), &disks))
	return disks
}

// records counts the driver's volumes. A record goes last, after the node has answered the detach.
func (h *host) records() int {
	return len(must.Get(filepath.Glob(h.kubelet + "/plugins/swarmboot/volumes/*.json")))
}

func (h *host) killNode() { must.Pass(h.t, h.Hosts.Kill()) }

func (h *host) startNode() { must.Pass(h.t, h.Hosts.Start(), h.Hosts.Await(h.t.Context(), 1)) }

// program is a running swarmboot-csi.
type program struct{ *exec.Cmd }

func (h *host) start(args ...string) *program {
	var log bytes.Buffer
	p := &program{exec.Command(rigtest.Program(h.t, "swarmboot/cmd/swarmboot-csi"), append(args, "--data", h.Hosts[0].Data, "--kubelet", h.kubelet)...)}
	p.Stderr, p.Env = &log, []string{}
	must.Pass(h.t, p.Start())
	h.t.Cleanup(func() {
		p.end(syscall.SIGKILL)
		if h.t.Failed() {
			h.t.Logf("swarmboot-csi %s:\n%s", args[0], &log)
		}
	})
	return p
}

func (p *program) end(signal syscall.Signal) {
	_, _ = p.Process.Signal(signal), p.Wait() // it may have ended before
}

// heldShares counts its descriptors of shared files, of which it has one for each volume.
func (p *program) heldShares() (count int) {
	for _, fd := range must.Get(filepath.Glob(filepath.Join("/proc", strconv.Itoa(p.Process.Pid), "fd", "*"))) {
		if target, _ := os.Readlink(fd); target == "/dev/fuse" { // it may have been closed
			count++
		}
	}
	return count
}

func (h *host) startDriver(flags ...string) {
	h.driver = h.start(append([]string{"driver", "--node-name", "host0"}, flags...)...)
	patiently.Until(h.t, "the driver answers", func() bool {
		h.NodeClient = csi.NewNodeClient(h.dial()) // afresh, since gRPC would wait ever longer between its tries
		_, err := h.NodeGetInfo(h.t.Context(), &csi.NodeGetInfoRequest{})
		return err == nil
	})
}

func (h *host) dial() *grpc.ClientConn {
	conn := must.Get(grpc.NewClient("unix://"+kube.Config{Kubelet: h.kubelet}.Socket(), grpc.WithTransportCredentials(insecure.NewCredentials())))
	h.t.Cleanup(func() { conn.Close() })
	return conn
}

// volume is a request as the kubelet makes it.
type volume struct {
	*csi.NodePublishVolumeRequest
	h *host
}

// podAttributes are what the kubelet adds for an inline volume.
func podAttributes(namespace, uid string) map[string]string {
	return map[string]string{
		"csi.storage.k8s.io/pod.namespace": namespace, "csi.storage.k8s.io/pod.name": "job",
		"csi.storage.k8s.io/pod.uid": uid, "csi.storage.k8s.io/ephemeral": "true",
	}
}

// volume describes an inline volume of a new pod in the namespace team-a. Each attribute is KEY=VALUE.
func (h *host) volume(attributes ...string) volume {
	uid := rand.Text()[:6]
	r := &csi.NodePublishVolumeRequest{
		VolumeId: "csi-" + uid, TargetPath: filepath.Join(h.kubelet, "pods", uid, "volumes", "d", "mount"), VolumeContext: podAttributes("team-a", uid),
		VolumeCapability: &csi.VolumeCapability{
			AccessType: &csi.VolumeCapability_Mount{Mount: &csi.VolumeCapability_MountVolume{}},
			AccessMode: &csi.VolumeCapability_AccessMode{Mode: csi.VolumeCapability_AccessMode_SINGLE_NODE_WRITER},
		},
	}
	for _, attribute := range attributes {
		key, value, _ := strings.Cut(attribute, "=")
		r.VolumeContext[key] = value
	}
	must.Pass(h.t, os.MkdirAll(filepath.Dir(r.TargetPath), 0o750))
	return volume{r, h}
}

// claim describes a pod's use of a ReadOnlyMany PersistentVolume.
func (h *host) claim(image string) volume {
	v := h.volume("image="+image, "csi.storage.k8s.io/ephemeral=false")
	v.VolumeId, v.VolumeCapability.AccessMode.Mode = image, csi.VolumeCapability_AccessMode_MULTI_NODE_READER_ONLY
	return v
}

func (v volume) tryPublish(ctx context.Context) error {
	_, err := v.h.NodePublishVolume(ctx, v.NodePublishVolumeRequest)
	return err
}

func (v volume) publish() volume {
	v.h.t.Helper()
	must.Pass(v.h.t, v.tryPublish(v.h.t.Context()))
	return v
}

func (v volume) tryUnpublish() error {
	_, err := v.h.NodeUnpublishVolume(v.h.t.Context(), &csi.NodeUnpublishVolumeRequest{VolumeId: v.VolumeId, TargetPath: v.TargetPath})
	return err
}

func (v volume) unpublish() {
	v.h.t.Helper()
	must.Pass(v.h.t, v.tryUnpublish())
}

func (v volume) path(name string) string { return filepath.Join(v.TargetPath, name) }

func (v volume) dial() (*nbd.Client, error) {
	return nbd.Dial(v.h.t.Context(), nbd.URI("", v.path("sockets/disk.sock")))
}

func (v volume) write(data []byte) {
	v.h.t.Helper()
	disk, err := v.dial()
	must.Pass(v.h.t, err)
	must.Pass(v.h.t, disk.WriteDurablyAt(data, 0), disk.Close())
}

// expect reads the disk through its socket.
func (v volume) expect(want []byte, offset int64) {
	v.h.t.Helper()
	disk, err := v.dial()
	must.Pass(v.h.t, err)
	got := make([]byte, len(want))
	must.Pass(v.h.t, disk.ReadAt(got, offset), disk.Close())
	if !bytes.Equal(got, want) {
		v.h.t.Errorf("the disk has wrong bytes at %d", offset)
	}
}

// expectFile has another process read a MiB of a shared file, so that this one never waits for a node that it must start.
func (v volume) expectFile(name string, whole []byte, nth int) {
	v.h.t.Helper()
	ctx, cancel := context.WithTimeout(v.h.t.Context(), patiently.Limit)
	defer cancel()
	got, err := exec.CommandContext(ctx, "dd", "if="+v.path(name), "bs=1M", "count=1", "iflag=fullblock", "skip="+strconv.Itoa(nth)).Output()
	if err != nil || !bytes.Equal(got, whole[nth*mib:][:mib]) {
		v.h.t.Errorf("%s has wrong bytes in MiB %d, or: %v", name, nth, err)
	}
}

// expectNothingLeft checks that no volume has left a disk, a record or a mount.
func (h *host) expectNothingLeft() {
	h.t.Helper()
	patiently.Until(h.t, "no mount is left", func() bool { return len(must.Get(mountinfo.GetMounts(mountinfo.PrefixFilter(h.kubelet)))) == 0 })
	var left []string
	for _, pattern := range []string{h.kubelet + "/plugins/swarmboot/volumes/*", h.kubelet + "/pods/*/volumes/*/mount", h.Hosts[0].Data + "/sockets/*"} {
		left = append(left, must.Get(filepath.Glob(pattern))...)
	}
	if disks := h.disks(); len(disks) > 0 || len(left) > 0 {
		h.t.Errorf("%d disks are left, and these files: %v", len(disks), left)
	}
}
