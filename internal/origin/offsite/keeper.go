package offsite

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/bucket"
	"swarmboot/internal/platform/retry"
)

const (
	// lookPeriod is how often it looks for work, which costs no request to the bucket.
	lookPeriod = time.Second
	// recheckPeriod is how long damage in the bucket can go unnoticed. Each such check downloads the whole backup.
	recheckPeriod = 7 * 24 * time.Hour
	// refreshPeriod is how often a store that has not changed is backed up, for its profiles, the recheck and the pruning.
	refreshPeriod = 24 * time.Hour
	// overdue is the lag from which a failure that may pass is a problem of the origin's.
	overdue = time.Hour
	// The pauses after failures double up to these. A flawed copy costs a download of the whole backup.
	longestPause, longestPauseAfterFlaws = 5 * time.Minute, 6 * time.Hour
)

// State is what tells a Keeper that its store has changed.
type State struct {
	Change      catalog.Receipt
	Newest      string // the image that it got last, since a name that is published into a store may be no change yet
	Lacking     int    // images, such as early ones
	Revocations int    // that it has saved
}

// KeeperConfig says what to back up, and where.
type KeeperConfig struct {
	Options
	Dir    string
	Folder *bucket.Folder
	Every  time.Duration // the shortest pause between backups
	State  func() State
	// Ready fails while a backup could not be whole.
	Ready func(context.Context) error
	Log   *slog.Logger
}

// A Keeper keeps a bucket's backup of a running origin current.
type Keeper struct {
	config KeeperConfig

	mu      sync.Mutex // guards the rest
	saved   State
	savedAt time.Time // when the last good backup began
	behind  time.Time // since when the bucket has been known to lack something; zero if it does not
	failure error     // the last try's
}

// NewKeeper counts the bucket as behind until its first backup.
func NewKeeper(config KeeperConfig) *Keeper { return &Keeper{config: config, behind: time.Now()} }

// Lag is for how long the bucket has lacked a change. It must be called often, since that is how changes are noticed.
func (k *Keeper) Lag() time.Duration {
	state := k.config.State()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.behind.IsZero() {
		if state == k.saved && time.Since(k.savedAt) < refreshPeriod {
			return 0
		}
		k.behind = time.Now()
	}
	return max(1, time.Since(k.behind))
}

// Problem is the last failure, if it needs an operator.
func (k *Keeper) Problem() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.failure == nil || retry.Worthwhile(k.failure) && time.Since(k.behind) < overdue {
		return nil
	}
	return fmt.Errorf("its backup is behind: %w", k.failure)
}

// Run takes a backup whenever the bucket is behind, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	defer k.config.Folder.Close()
	first := retry.Backoff{Pause: time.Second, Max: longestPauseAfterFlaws}
	backoff, flawed := first, 0
	for pause := time.Duration(0); retry.Sleep(ctx, pause); {
		pause = lookPeriod
		if k.Lag() == 0 {
			continue
		} else if err := k.config.Ready(ctx); err != nil {
			k.mu.Lock()
			k.failure = err
			k.mu.Unlock()
			continue
		}
		err := k.backUp(ctx, flawed > 1) // One flawed copy may only have caught an image on its way from another origin.
		switch {
		case err == nil:
			pause, backoff, flawed = k.config.Every, first, 0
			continue
		case errors.Is(err, errFlawed):
			backoff.Pause = max(backoff.Pause, k.config.Every)
			pause, flawed = backoff.Next(), flawed+1
		default:
			pause = min(longestPause, backoff.Next())
		}
		if ctx.Err() == nil {
			k.config.Log.Warn("cannot back up the store", "to", k.config.Folder, "next_try", pause, "err", err)
		}
	}
}

func (k *Keeper) backUp(ctx context.Context, readAll bool) (err error) {
	c := k.config
	state, began := c.State(), time.Now()
	defer func() {
		now := c.State()
		k.mu.Lock()
		defer k.mu.Unlock()
		k.failure = err
		if err == nil {
			k.saved, k.savedAt, k.behind = state, began, time.Time{}
			if now != state {
				k.behind = began
			}
		}
	}()
	if state.Change.Farm == "" && state.Newest == "" { // There is nothing to save, but the operator may have meant to restore.
		_, _, err := survey(ctx, c.Folder, c.Dir)
		return err
	}
	if !readAll {
		c.VouchFor = recheckPeriod
	}
	done, err := BackUp(ctx, c.Dir, c.Folder, c.Options)
	if err != nil {
		return err
	}
	c.Log.Info("backed up the store", "to", c.Folder, "id", done.ID, "images", done.Images, "sent_bytes", done.Copied, "took", time.Since(began).Round(time.Millisecond))
	if done.Unpruned != nil {
		c.Log.Warn("cannot delete earlier backups", "err", done.Unpruned)
	}
	return nil
}
