// Package formats checks that this version opens what every earlier one stored.
// Each folder in testdata was written by the release that it is named after, and is never changed. The script write adds them.
// The folders 1 and 2 are from builds on the way to 0.1.0 and 0.2.0, and those of 0.7.0 are from the day of its release.
// 0.6.0-extras has what the script has learnt to store since it wrote 0.6.0.
package formats

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
	"swarmboot/test/snapshot"
)

// copyOf returns a copy of a fixture, in a folder whose path is short enough for sockets.
func copyOf(t *testing.T, fixture string) string {
	dir := must.Get(os.MkdirTemp("", "formats"))
	t.Cleanup(func() { must.Do(os.RemoveAll(dir)) })
	must.Do(os.CopyFS(dir, os.DirFS(filepath.Join("testdata", fixture))))
	for _, old := range must.Get(filepath.Glob(filepath.Join(dir, "node/vms/*/overlay/stamp *"))) {
		adoptStamp(t, filepath.Dir(old))
	}
	if stamp, err := os.ReadFile(filepath.Join(dir, "store-stamp")); err == nil { // or an origin would take the store for a backup
		must.Do(os.Mkdir(filepath.Join(dir, "store", string(stamp)), 0o700))
		must.Do(snapshot.Disguise(filepath.Join(dir, "store")))
	}
	return dir
}

// adoptStamp lets an overlay's copy pass for the original. A node turns away the clients that are older than a copy, as this process is.
func adoptStamp(t *testing.T, overlay string) {
	stamp := must.Get(records.FindStamp(overlay))
	if !stamp.Copied {
		t.Errorf("the stamp in %s does not show that this is a copy", overlay)
	}
	must.Do(stamp.Renew())
}

// startOrigin runs an origin on a fixture's store.
func startOrigin(t *testing.T, dir string) (operator *originclient.Client, stop func()) {
	ring := must.Get(keys.Load(filepath.Join(dir, "test-only.key")))
	o := must.Get(origin.Start(origin.Config{Store: filepath.Join(dir, "store"), Listener: must.Get(net.Listen("tcp", "127.0.0.1:0")), Keys: ring, Log: logTo(t)}))
	operator = must.Get(originclient.NewClient([]string{o.Addr()}, ring, keys.Publisher))
	return operator, func() {
		operator.Close()
		must.Do(o.Close())
	}
}

// startNode runs a node on a fixture's data folder.
func startNode(t *testing.T, dir string, origins ...string) *node.Node {
	return must.Get(node.Start(node.Config{Data: filepath.Join(dir, "node"), Listen: "127.0.0.1:0", Origins: origins,
		Keys: must.Get(keys.Load(filepath.Join(dir, "test-only.key"))), CacheLimit: 64 << 20, Log: logTo(t)}))
}

// start runs an origin and a node on a fixture's files.
func start(t *testing.T, dir string) (n *node.Node, operator *originclient.Client, stop func()) {
	operator, stopOrigin := startOrigin(t, dir)
	n = startNode(t, dir, operator.Origins()...)
	return n, operator, func() {
		must.Do(n.Close())
		stopOrigin()
	}
}

func logTo(t *testing.T) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// expect reads a whole disk, and compares it with the sum in a file of the fixture.
func expect(t *testing.T, disk nodeapi.Disk, dir, file string) {
	t.Helper()
	client := must.Get(nbd.Dial(t.Context(), disk.URI))
	defer client.Close()
	data := make([]byte, client.Size())
	must.Do(client.ReadAt(data, 0))
	if fmt.Sprintf("%x\n", sha256.Sum256(data)) != string(must.Get(os.ReadFile(filepath.Join(dir, file)))) {
		t.Errorf("VM %s does not match %s", disk.VM, file)
	}
}

func TestEveryEarlierVersionsFilesOpen(t *testing.T) {
	for _, version := range must.Get(os.ReadDir("testdata")) {
		t.Run(version.Name(), func(t *testing.T) {
			dir := copyOf(t, version.Name())
			st := must.Get(store.Open(vfs.OS, filepath.Join(dir, "store")))
			if damaged := must.Get(st.Verify(t.Context())); len(damaged) > 0 {
				t.Errorf("the store is damaged: %v", damaged)
			}
			record, codecs := must.Get(st.Image("rc")), map[byte]bool{}
			must.Do(index.New(st, record.Digest, record.Size).Walk(t.Context(), piece.Bulk, nil, func(e index.Entry) error {
				codecs[must.Get(st.Read(e.Ref.Name))[0]] = true
				return nil
			}))
			if len(codecs) < 3 {
				t.Errorf("the image uses only the codecs %v", codecs)
			}
			must.Do(st.Close())

			n, operator, stop := start(t, dir)
			defer stop()
			must.Get(n.Drain(t.Context(), nodeapi.Drain{Undo: true}))
			for vm, file := range map[string]string{"written": "written.sha256", "fresh": "image.sha256"} {
				expect(t, must.Get(n.API().Attach(t.Context(), nodeapi.Attach{VM: vm, Image: "rc", Resume: vm == "written"})), dir, file)
			}
			if _, err := operator.Resolve(t.Context(), catalog.Ref{Name: "old"}); !errors.Is(err, originapi.ErrRemoved) {
				t.Errorf("the removed name gave %v", err)
			}
			if image := must.Get(operator.Resolve(t.Context(), catalog.Ref{Name: "rc"})); image.Plan == (piece.Ref{}) {
				t.Error("the stored boot gave no plan")
			}
			if hasTags(version.Name()) && must.Get(operator.Resolve(t.Context(), catalog.Ref{Name: "latest"})).Name != "rc" {
				t.Error("the tag has moved")
			}
		})
	}
}
