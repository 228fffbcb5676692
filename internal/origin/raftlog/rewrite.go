package raftlog

import (
	"cmp"
	"context"
	"time"

	"swarmboot/internal/platform/retry"
)

// noCommand changes nothing in a Machine.
const noCommand = "{}"

// savePause is the time between two looks at a save that is awaited.
const savePause = 5 * time.Millisecond

// Renew returns once the log has been saved again, as a new file. Call it after saving anything else that an old copy of the folder would lack.
// A copy that is then written over the folder shows as one, even if the log has had no entry since.
func (c *Log) Renew(ctx context.Context) error {
	var saved func() (bool, error)
	c.update(func() { saved = c.member.SaveAgain() })
	for {
		c.mu.Lock()
		done, err := saved()
		c.mu.Unlock()
		if done || err != nil {
			return err
		} else if c.ctx.Err() != nil || !retry.Sleep(ctx, savePause) {
			return errClosed
		}
	}
}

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
		} else if c.ctx.Err() != nil || !retry.Sleep(ctx, savePause) {
			return cmp.Or(c.Status().Problem, ctx.Err(), errClosed)
		}
	}
}
