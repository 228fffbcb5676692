package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/beside"
	"swarmboot/internal/platform/vfs"
)

type verifyCommand struct {
	Store string    `default:"/var/lib/swarmboot/store" placeholder:"DIR" help:"The store to check. Its origin may be running."`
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

func (c *verifyCommand) Run(e *env) error {
	if err := store.CheckExists(vfs.OS, c.Store); err != nil {
		return err
	}
	uncacheRecords(c.Store)
	st, err := store.Open(vfs.OS, c.Store)
	if err != nil {
		return err
	}
	defer st.Close()
	found, err := findDamage(e, st, c.Store)
	if err != nil {
		return err
	}
	named, _, failures := beside.Folder{FS: vfs.OS, Dir: c.Store}.Check(nil)
	if failures != nil {
		failures = fmt.Errorf("the store's catalogue needs `swarmboot images --check` while its origin still runs, or another origin's, or a backup: %w", failures)
	}
	for _, record := range named {
		if _, err := st.Image(record.Name); errors.Is(err, store.ErrNotFound) {
			// If a VM stands on it, the store has taken it for a removed image, which it knows only by its digest.
			found = slices.DeleteFunc(found, func(d store.Damage) bool { return d.Removed && d.Name == record.Digest.String() })
			found = append(found, store.Damage{Name: record.Name, Record: record, Reason: "the catalogue lists it, and the store has no record of it"})
		}
	}
	result := verifyResult{Damaged: []damagedImage{}}
	for _, damage := range found {
		err := c.repair(e, st, damage)
		if damage.Record.Name == "" && errors.Is(err, store.ErrRemoved) {
			continue
		} else if err != nil {
			failures = errors.Join(failures, fmt.Errorf("cannot repair %s: %w", describeDamaged(damage), err))
		}
		result.Damaged = append(result.Damaged, damagedImage{damage.Name, damage.Reason, err == nil})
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

// uncacheRecords makes the catalogue's files and the images' records be read as the next boot would read them.
func uncacheRecords(dir string) {
	for _, pattern := range []string{"*.json", "images/*.json"} {
		files, _ := fs.Glob(os.DirFS(dir), pattern) // the pattern is well formed
		for _, file := range files {
			vfs.Uncache(filepath.Join(dir, file))
		}
	}
}

// findDamage reads all that a store must keep. A gc may free an image meanwhile, so it asks again before it reports a removed one.
func findDamage(e *env, st *store.Store, dir string) ([]store.Damage, error) {
	needed, err := neededDigests(e, st, dir)
	if err != nil {
		return nil, err
	}
	found, err := st.Verify(e.ctx, needed...)
	if err != nil || len(found) == 0 {
		return nil, err
	}
	needed, err = neededDigests(e, st, dir)
	return slices.DeleteFunc(found, func(damage store.Damage) bool {
		_, gone := st.Image(damage.Name)
		return (damage.Removed || errors.Is(gone, store.ErrRemoved)) && damage.Record.Name != "" && !slices.Contains(needed, damage.Record.Digest)
	}), err
}

// neededDigests lists the images that a VM may stand on.
func neededDigests(e *env, st *store.Store, dir string) ([]piece.Name, error) {
	records, err := st.Records()
	if err != nil {
		return nil, err
	}
	_, needed, err := beside.Folder{FS: vfs.OS, Dir: dir}.Check(records)
	if err != nil {
		e.log.Warn("checking every removed image, since any may be in use", "err", err)
		for _, record := range records {
			needed = append(needed, record.Digest)
		}
	}
	return needed, nil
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
	return client.Repair(e.ctx, st, damage)
}
