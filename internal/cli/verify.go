package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/platform/vfs"
)

type verifyCommand struct {
	Store string    `placeholder:"DIR" help:"The store to check. Its origin may be running (default: the store that origin would use)."`
	Farm  farmFlags `embed:""`
}

type verifyResult struct {
	Images  int            `json:"images"`
	Damaged []damagedImage `json:"damaged"`
}

type damagedImage struct {
	Name     string `json:"name"`
	Reason   string `json:"reason"`
	Repaired bool   `json:"repaired"`
}

func (c *verifyCommand) Run(e *env, line *kong.Context) error {
	if err := defaultToOriginsStore(line, &c.Store); err != nil {
		return err
	}
	if err := store.CheckExists(vfs.OS, c.Store); err != nil {
		return err
	}
	st, err := store.Open(vfs.OS, c.Store)
	if err != nil {
		return err
	}
	defer st.Close()
	found, err := offline.Folder{FS: vfs.OS, Dir: c.Store}.Inspect(e.ctx, st)
	if err != nil {
		return err
	}
	warnOfExcused(e, found.Excused)
	if store.Claimed(vfs.OS, c.Store) { // an origin writes a record just after it binds the name, and again if the record is lost
		found.Unrecorded = slices.DeleteFunc(found.Unrecorded, func(damage store.Damage) bool {
			_, err := st.Image(damage.Name)
			return err == nil || isAny(err, store.ErrNotFound, store.ErrRemoved)
		})
	}
	result, failures := verifyResult{Damaged: []damagedImage{}}, found.Files
	for _, damage := range slices.Concat(found.Damaged, found.Unrecorded) {
		err := c.repair(e, st, damage)
		if damage.Record.Name == "" && errors.Is(err, store.ErrRemoved) || err != nil && c.isReleased(e, damage, found.Log) {
			continue
		} else if err != nil {
			failures = errors.Join(failures, fmt.Errorf("cannot repair %s: %w", describeDamaged(damage), err))
		}
		result.Damaged = append(result.Damaged, damagedImage{damage.Name, damage.Reason, err == nil})
	}
	for _, record := range found.Arriving { // another origin may have more of it, and it is no fault if none has all
		_ = c.repair(e, st, store.Damage{Name: record.Name, Record: record, Removed: true}) // which writes no record
	}
	images, err := st.Images()
	result.Images = len(images)
	for _, damage := range result.Damaged { // removed, or with no sound record
		if !slices.ContainsFunc(images, func(r store.Record) bool { return r.Name == damage.Name }) {
			result.Images++
		}
	}
	return errors.Join(failures, err, e.print(result, func(w io.Writer) {
		for _, image := range result.Damaged {
			fmt.Fprintf(w, "%s: %s", image.Name, image.Reason)
			if image.Repaired {
				fmt.Fprint(w, "; repaired")
			}
			fmt.Fprintln(w)
		}
		fmt.Fprintf(w, "checked %s: %d damaged\n", english.Plural(result.Images, "image", ""), len(result.Damaged))
	}))
}

func describeDamaged(damage store.Damage) string {
	if damage.Removed {
		return damage.Name + ", which is removed, and is kept only for the hosts that `swarmboot gc --dry-run` names"
	}
	return damage.Name
}

func warnOfExcused(e *env, excused offline.Excused) {
	for _, host := range excused.Stranded {
		e.log.Warn("a disk stands on an image that the farm has lost: publish that image again, or detach the disk", "host", host)
	}
	for _, name := range excused.Unfinished {
		e.log.Warn("an early image is not checked, since its upload has not ended", "image", name)
	}
}

func (c *verifyCommand) repair(e *env, st *store.Store, damage store.Damage) error {
	if damage.Record.Name != "" && !damage.Removed && len(damage.Pieces) == 0 { // it may lack only its record
		if lacking, err := st.Damaged(e.ctx, damage.Record); err == nil && len(lacking) == 0 {
			return st.Restore(damage.Record)
		}
	}
	client, err := c.Farm.connect("")
	if err != nil {
		return errors.New(err.Error()) // the exit code tells of the damage, not of the flags
	}
	defer client.Close()
	if damage.Record.Name == "" { // pieces prove themselves, and a record does not
		client.LearnRevocations(e.ctx)
	}
	return client.Repair(e.ctx, st, damage)
}

// isReleased reports whether a removed image is needed only by the account of the store's own log. That log stands still once its origin
// stops, while the other origins may go on to free the image.
func (c *verifyCommand) isReleased(e *env, damage store.Damage, log catalog.Summary) bool {
	if !damage.Removed {
		return false
	}
	client, err := c.Farm.connect("")
	if err != nil {
		return false
	}
	defer client.Close()
	client.LearnRevocations(e.ctx)
	return client.Released(e.ctx, damage.Name, damage.Record.Digest, log)
}
