package disks

import (
	"context"
	"errors"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

// fickleFarm hints that every image is there, and fails its first lookups.
type fickleFarm struct {
	emptyFarm
	failures chan error
}

func (f fickleFarm) Resolve(ctx context.Context, ref catalog.Ref, a nodeapi.Attach) (originclient.Image, error) {
	select {
	case err := <-f.failures:
		return originclient.Image{}, err
	default:
		return f.emptyFarm.Resolve(ctx, ref, a)
	}
}

func TestAWaitOutlastsEveryFailedLookupButARemoval(t *testing.T) {
	table, farm := newTable(t), fickleFarm{failures: make(chan error, 3)}
	table.images = farm
	for _, err := range []error{originapi.ErrNotFound, retry.Later(originclient.ErrSilent), originapi.ErrRemoved} {
		farm.failures <- err
	}
	if _, err := table.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", WaitSeconds: 600}); !errors.Is(err, originapi.ErrRemoved) {
		t.Errorf("the wait ends with %v", err)
	}
}
