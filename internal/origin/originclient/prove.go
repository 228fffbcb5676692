package originclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// Check lists the farm's images, and fails unless any one origin's disk could be lost with no harm.
// Each origin reads all of its images for that. progress counts bytes, and is called by one goroutine at a time.
func (c *Client) Check(ctx context.Context, progress func(read, total int64)) (originapi.Overview, error) {
	before, err := c.replaceable(ctx, originapi.Overview{}) // before the long work
	if err != nil {
		return before, err
	}
	var mu sync.Mutex
	var sum originapi.Proven
	proofs, proofErr := AtOnce(c.origins, func(origin string) (last originapi.Proven, err error) {
		err = poll(ctx, c, origin, originapi.PathProveStore, nil, func(now originapi.Proven) bool {
			mu.Lock()
			defer mu.Unlock()
			sum.Read, sum.Total, last = sum.Read+now.Read-last.Read, sum.Total+now.Total-last.Total, now
			progress(sum.Read, sum.Total)
			return now.Done
		})
		return last, err
	})
	all, err := c.replaceable(ctx, before) // the farm has gone on meanwhile
	if proofErr != nil {
		return all, proofErr
	}
	var reasons []error
	for _, origin := range c.origins {
		switch proof := proofs[origin]; {
		case proof.Failure != "":
			reasons = append(reasons, fmt.Errorf("origin %s cannot read %s", origin, proof.Failure))
		case err == nil && proof.Run != all.Run(origin):
			reasons = append(reasons, fmt.Errorf("origin %s has restarted during the check", origin))
		default:
			if lacks := shortfall(proof, proofs, all); len(lacks) > 0 {
				reasons = append(reasons, fmt.Errorf("origin %s has no sound copy of %s", origin, strings.Join(lacks, ", ")))
			}
		}
	}
	if len(reasons) > 0 {
		return all, retry.Later(errors.Join(reasons...))
	}
	return all, err
}

// uploadWait is how long a check that has read the stores still waits for the uploads from before it.
const uploadWait = 3 * time.Second

// replaceable leaves out the unfinished uploads that before does not list. In a busy farm there is always one, and its publisher has the bytes.
func (c *Client) replaceable(ctx context.Context, before originapi.Overview) (originapi.Overview, error) {
	for began := time.Now(); ; {
		all, silent := c.Survey(ctx, originapi.ListQuery{CatchUp: true})
		if silent != nil {
			return all, silent
		}
		owed := all
		owed.Images = slices.DeleteFunc(slices.Clone(all.Images), func(s catalog.Stocked) bool { return s.Arriving() && !before.Keeps(s.Name) })
		if !slices.ContainsFunc(owed.Images, catalog.Stocked.Arriving) || time.Since(began) > uploadWait || !retry.Sleep(ctx, uploadWait/20) {
			return all, owed.Replaceable()
		}
	}
}

// shortfall lists what an origin lacks. It leaves out the images that gc may have freed meanwhile,
// and those without a record that no origin has: replacing one cannot lose them.
func shortfall(proof originapi.Proven, proofs map[string]originapi.Proven, all originapi.Overview) []string {
	lacks := slices.DeleteFunc(proof.Damaged, func(name string) bool { return !all.Keeps(name) })
	for _, digest := range proof.Unrecorded {
		for _, other := range proofs {
			if !slices.Contains(other.Unrecorded, digest) {
				lacks = append(lacks, "the image "+digest+", which is in use")
				break
			}
		}
	}
	return lacks
}
