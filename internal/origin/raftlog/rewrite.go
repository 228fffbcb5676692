package raftlog

import (
	"cmp"
	"context"
	"time"

	"swarmboot/internal/platform/retry"
)

// noCommand changes nothing in a Machine.
const noCommand = "{}"

// Renew has the log saved again soon, as a new file. Call it after saving anything else that an old copy of the folder would lack.
// A copy that is then written over the folder shows as one, even if the log has had no entry since.
func (c *Log) Renew() { c.update(c.member.SaveAgain) }

// Rewrite returns once both files have been written anew, in case they have been damaged or deleted under the running member.
func (c *Log) Rewrite(ctx context.Context) error {
	c.spare.anew.Store(true)
	c.files.anew.Store(true)
	if _, err := c.Propose(ctx, []byte(noCommand)); err != nil { // every member saves an entry
		return err
	}
	for {
		c.mu.Lock()
		written := !c.files.anew.Load() && c.saving == nil
		c.mu.Unlock()
		if written {
			_, err := (&files{fs: c.files.fs, dir: c.files.dir}).read()
			return err
		} else if c.ctx.Err() != nil || !retry.Sleep(ctx, 5*time.Millisecond) {
			return cmp.Or(c.Status().Problem, ctx.Err(), errClosed)
		}
	}
}
