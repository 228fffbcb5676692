package disks

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"go.uber.org/goleak"

	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/tasks"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/sched"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var eventually = poll.Wait{Limit: 30 * time.Second, Every: 10 * time.Millisecond}.Until

// emptyFarm knows an image by every name, and has none of their pieces.
type emptyFarm struct{}

func (emptyFarm) Resolve(_ context.Context, ref catalog.Ref, _ nodeapi.Attach) (image originclient.Image, _ error) {
	image.Name, image.Digest, image.Size = ref.Name, piece.Sum([]byte(ref.Name)), 1<<20
	return image, nil
}

func (emptyFarm) Await(context.Context, catalog.Ref, string, nodeapi.Attach, func()) error {
	return nil
}

func (emptyFarm) Get(ctx context.Context, _ piece.Ref, _ piece.Need) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (emptyFarm) Release(originclient.Image)                     {}
func (emptyFarm) Plan(piece.Name) piece.Ref                      { return piece.Ref{} }
func (emptyFarm) Freed(context.Context, string, piece.Name) bool { return false }
func (emptyFarm) Has(piece.Name) bool                            { return false }
func (emptyFarm) TryGet(piece.Name, []byte) ([]byte, bool)       { return nil, false }
func (emptyFarm) Cached(piece.Name, []byte) ([]byte, bool)       { return nil, false }
func (emptyFarm) Prefetch(uint64, []piece.Ref, piece.Urgency)    {}
func (emptyFarm) Distance() time.Duration                        { return 0 }
func (emptyFarm) Forget(uint64)                                  {}

// newTable runs a table with no node. The tests that need images' data or restarts are in package node.
func newTable(t *testing.T) *Table {
	t.Parallel()
	farm, log := emptyFarm{}, slog.New(slog.NewTextHandler(t.Output(), nil))
	dir := must.Get(datadir.Open(must.Get(os.MkdirTemp("", "disks")), vfs.OS)) // TempDir's paths can be too long for a socket
	decoded := resident.New(resident.Config{Has: farm.Has, Read: farm.Cached, Max: int64(memory.Least)})
	table := must.Get(Open(Config{
		Dir: dir, Tasks: tasks.NewGroup(), Started: time.Now(), Memory: memory.Least, SharedMemory: t.TempDir(), Log: log,
		Draining: func() bool { return false }, OnCreate: func(records.VM) {}, OnRequest: func() {}, OnSweep: func() {},
	}))
	images := boot.NewImages(farm, farm, decoded, prefetch.NewCalm(func(sched.Yield, bool) {}), nil, memory.Least, 0, log)
	table.Serve(farm, &boot.Host{Images: images, Totals: new(boot.Totals), Pauses: new(health.Pauses), Log: log}, health.Heartbeat(dir.Path("heartbeat")))
	table.BeginRun()
	table.tasks.Go(table.Sweep)
	t.Cleanup(func() {
		table.tasks.Stop()
		must.Pass(t, table.StopServing(), table.EndRun())
		decoded.Close()
		table.Close()
		dir.Close()
		must.Pass(t, os.RemoveAll(dir.Path()))
	})
	return table
}

func (t *Table) has(vm string) bool { return t.vmNamed(vm) != nil }

func ttl(seconds float64) nodeapi.Lifetime { return nodeapi.Lifetime{TTLSeconds: &seconds} }
