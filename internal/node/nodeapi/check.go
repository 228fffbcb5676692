package nodeapi

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

// Sector is the unit of a disk's size. QEMU rounds any other size up, and its guest may write there.
const Sector = 512

const (
	maxSize = 1 << 46            // 64 TiB
	maxID   = math.MaxUint32 - 1 // to the kernel, the next one is -1
)

// MaxWait is the longest wait for an image.
const MaxWait = 7 * 24 * time.Hour

// ErrWait refuses a wait that is negative or longer than MaxWait.
var ErrWait = fmt.Errorf("the wait for an image must be from 0 to %gh", MaxWait.Hours())

// CheckSize reports whether a disk can have a size.
func CheckSize(size int64) error {
	if size < 0 || size > maxSize || size%Sector != 0 {
		return fmt.Errorf("a disk's size must be a multiple of %d bytes and at most 64 TiB, not %d", Sector, size)
	}
	return nil
}

// Check refuses the options that could never work, whatever disk the VM has.
func (a Attach) Check() error {
	err := cmp.Or(CheckSize(a.Size), CheckDisks(a.Disks, a.ReadOnly), a.check(), a.Owner.check())
	switch {
	case a.Resume && a.Fresh:
		err = errors.New("--resume and --fresh exclude each other")
	case a.WaitSeconds < 0 || a.WaitSeconds > MaxWait.Seconds():
		err = ErrWait
	case a.OverlayLimit < 0:
		err = errors.New("the overlay limit is negative")
	case a.KeepOnFailure && !a.UntilExit:
		err = errors.New("keep_on_failure needs until_exit")
	case a.Commits && !a.KeepOnFailure:
		err = errors.New("commits needs keep_on_failure")
	case a.Pending && (!a.UntilExit || !a.Resume):
		err = errors.New("pending needs until_exit and resume")
	}
	return badRequest(err)
}

// Check refuses the options that could never work, whatever disk the VM has.
func (d Detach) Check() error {
	err := d.check()
	switch {
	case d.Keep && d.Discard:
		err = errors.New("--keep and --discard exclude each other")
	case d.TTLSeconds != nil && !d.Keep: // whoever gives one does not expect the disk to go now
		err = errors.New("a time to live needs --keep")
	case !slices.Contains([]Outcome{"", JobPassed, JobFailed, JobNotStarted}, d.Outcome):
		err = fmt.Errorf("%.40q is not a job's outcome", d.Outcome)
	case d.Release && (d.ID == "" || d.Outcome != "" || d.Keep || d.Force):
		err = errors.New("release needs id, and excludes outcome, keep and force")
	case d.Outcome != "" && (d.Keep || d.Discard || d.Force):
		err = errors.New("outcome excludes keep, discard and force")
	}
	return badRequest(err)
}

func badRequest(err error) error {
	if err == nil {
		return nil
	}
	return BadRequest.Errorf("%w", err)
}

func (l Lifetime) check() error {
	for _, seconds := range []*float64{l.TTLSeconds, l.DefaultTTLSeconds} {
		if seconds != nil && (*seconds < 0 || *seconds >= math.MaxInt64/1e9) {
			return fmt.Errorf("a disk cannot live for %g seconds", *seconds)
		}
	}
	return nil
}

func (o *Owner) check() error {
	if o != nil && (min(o.UID, o.GID) < -1 || max(o.UID, o.GID) > maxID) {
		return fmt.Errorf("%d:%d are not the IDs of a user and a group", o.UID, o.GID)
	}
	return nil
}

// UnmarshalJSON insists on both IDs, since one that was left out would be root's.
func (o *Owner) UnmarshalJSON(data []byte) error {
	var ids struct {
		UID *int `json:"uid"`
		GID *int `json:"gid"`
	}
	if err := json.Unmarshal(data, &ids, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if ids.UID == nil || ids.GID == nil {
		return errors.New("an owner needs both uid and gid, with -1 for one that is to stay as it is")
	}
	*o = Owner{*ids.UID, *ids.GID}
	return nil
}
