package node

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v; want an error with %q", err, words)
	}
}

var eventually = poll.Wait{Limit: 30 * time.Second, Every: 10 * time.Millisecond}.Until

// testFarm is one origin, which holds the image "rc".
type testFarm struct {
	*testing.T
	keys        *keys.Ring
	store, addr string
	origin      *origin.Origin
	image       []byte
	record      store.Record
}

func newFarm(t *testing.T) *testFarm {
	f := &testFarm{T: t, keys: must.Get(keys.Generate()), store: t.TempDir(), addr: loopback.Own(), image: randomImage(1)}
	f.record = f.publish("rc", "", f.image)
	f.startOrigin()
	t.Cleanup(f.stopOrigin)
	return f
}

func randomImage(seed byte) []byte {
	image := make([]byte, 2<<20)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(image))
	return image
}

func (f *testFarm) log() *slog.Logger { return slog.New(slog.NewTextHandler(f.Output(), nil)) }

func (f *testFarm) publish(name, parent string, image []byte) store.Record {
	return must.Get(publish.Run(f.Context(), publish.Config{Stream: bytes.NewReader(image), Name: name, Parent: parent, Store: f.store}))
}

func (f *testFarm) startOrigin() { f.startOriginOn(must.Get(network.Listen("tcp", f.addr))) }

func (f *testFarm) startOriginOn(listener net.Listener) {
	f.origin = must.Get(origin.Start(origin.Config{Store: f.store, Listener: listener, Keys: f.keys, Log: f.log()}))
	f.addr = f.origin.Addr()
}

func (f *testFarm) stopOrigin() {
	if f.origin != nil {
		must.Do(f.origin.Close())
		f.origin = nil
	}
}

// host is a node, driven through its control socket.
type host struct {
	nodeapi.Client
	farm   *testFarm
	config Config
	node   *Node
}

func (f *testFarm) newHost(change ...func(*Config)) *host {
	data := must.Get(os.MkdirTemp("", "node")) // TempDir's paths can be too long for a socket
	h := &host{Client: nodeapi.Client{Data: data}, farm: f, config: Config{
		Data: data, Listen: loopback.Own(), Origins: []string{f.addr}, Keys: must.Get(f.keys.Issue(keys.Node)),
		SharedMemory: f.TempDir(), CacheLimit: 64 << 20, Quiet: time.Hour, Log: f.log(),
	}}
	for _, apply := range change {
		apply(&h.config)
	}
	h.start()
	f.Cleanup(func() { must.Do(h.node.Close()); h.remove(data) })
	return h
}

// remove deletes a folder in which the cache may be making a file. Even a closed one does, if its disk was slow.
func (h *host) remove(folder string) {
	eventually(h.farm.T, folder+" is deleted", func() bool { return os.RemoveAll(folder) == nil })
}

func (h *host) start() {
	h.node = must.Get(Start(h.config))
	h.config.Listen = h.node.self.Load().Addr
}

func (h *host) restart() {
	must.Do(h.node.Close())
	h.start()
}

func (h *host) folders() *records.VMs {
	return records.VMsIn(h.node.dir.Files, h.node.path("vms"))
}

func (h *host) seal() *clients.Seal {
	return &clients.Seal{Path: records.LastRun(vfs.OS, h.Data).SealPath(h.node.config.SharedMemory)}
}

func (h *host) boot(vm string) *boot.Boot {
	_, b := h.node.disks.Layers(vm)
	return b
}

func (h *host) status() nodeapi.Status { return must.Get(h.Status(h.farm.Context())) }

func (h *host) attach(vm, image string) nodeapi.Disk {
	return must.Get(h.Attach(h.farm.Context(), nodeapi.Attach{VM: vm, Image: image}))
}

// attachStale needs no origin, if the host knows the image.
func (h *host) attachStale(vm, image string) nodeapi.Disk {
	return must.Get(h.Attach(h.farm.Context(), nodeapi.Attach{VM: vm, Image: image, StaleOK: true}))
}

func (f *testFarm) write(disk nodeapi.Disk, data []byte, off int64) error {
	client := must.Get(nbd.Dial(f.Context(), disk.URI))
	defer client.Close()
	return client.WriteAt(data, off)
}

// expect reads the start of a disk.
func (f *testFarm) expect(disk nodeapi.Disk, want []byte) {
	f.Helper()
	client := must.Get(nbd.Dial(f.Context(), disk.URI))
	defer client.Close()
	got := make([]byte, len(want))
	if err := client.ReadAt(got, 0); err != nil || !bytes.Equal(got, want) {
		f.Fatalf("VM %s reads other bytes than expected (error: %v)", disk.VM, err)
	}
}

// scribble writes to a disk that shows the farm's image, and returns what it then holds.
func (f *testFarm) scribble(disk nodeapi.Disk) []byte {
	want, mark := bytes.Clone(f.image), []byte("written by "+disk.VM)
	copy(want[5000:], mark)
	must.Do(f.write(disk, mark, 5000))
	return want
}
