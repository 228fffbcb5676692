package ingest

import (
	"errors"
	"math/bits"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// finishPause is the wait before an image that was not whole is looked at again.
const finishPause = 5 * time.Second

// finishPublishes takes the remaining steps of each publish that was cut off after its name was bound.
func (u *Uploads) finishPublishes() {
	due := map[string]time.Time{}
	u.config.Tasks.Every(chores.LookPeriod, "finish a publish", func() (failures error) {
		u.finishWarmings()
		before := due
		due = map[string]time.Time{}
		for _, record := range u.config.Catalog.Unfinished() {
			due[record.Name] = before[record.Name]
			if time.Now().Before(due[record.Name]) || u.Readied(record.Digest) || u.ctx.Err() != nil || u.config.Member.Estranged() != nil {
				continue
			}
			if err := u.Finish(record); err != nil && !retry.Worthwhile(err) {
				due[record.Name] = time.Now().Add(finishPause)
				if !errors.Is(err, store.ErrIncomplete) && !errors.Is(err, store.ErrRemoved) { // the copier and the census bring what is lacking
					failures = errors.Join(failures, err)
				}
			}
		}
		for _, notes := range []*sync.Map{&u.reread, &u.incomplete} {
			for name := range notes.Range {
				if u.config.Catalog.Pending(name.(string)) == nil {
					notes.Delete(name)
				}
			}
		}
		return failures
	})
}

// Finish records a bootable image before reading it, so that hosts can attach it meanwhile. It records a safe one only afterwards,
// since its publish may not have counted this origin.
func (u *Uploads) Finish(record store.Record) error {
	pending := u.config.Catalog.Pending(record.Name)
	if pending == nil && u.config.Catalog.Holds(record.Name) {
		return u.finishTagging(record)
	} else if pending == nil {
		err := u.ReadWhole(record)
		if err == nil {
			u.config.Log.Info("finished a publish that had broken off", "image", record.Name)
			err = u.config.Replica.Shelve(record)
		}
		return err
	}
	if _, done := u.reread.Load(record.Name); !done {
		if err := u.shelveWithHelp(record); err != nil {
			return err
		} else if err := u.ReadWhole(record); err != nil {
			return err
		}
		u.reread.Store(record.Name, nil)
		u.unread.Delete(record.Name)
	}
	if u.countRereaders(record.Name) < min(pending.Rereaders, u.config.Catalog.Summary().Origins) {
		return nil
	}
	return u.keepPromises(record, false)
}

// finishTagging reads even a safe image before its tags move, since the publish may have been a repair that was cut off.
func (u *Uploads) finishTagging(record store.Record) error {
	if err := u.config.Member.Confirm(u.ctx); err != nil { // With no majority, the reading would be repeated in vain.
		return err
	} else if err := u.ReadWhole(record); err != nil {
		return err
	}
	return u.keepPromises(record, false)
}

// shelveWithHelp asks the other origins for what is lacking, since each may have another part of an early upload.
// That may be most of a large image for good, so it asks ever more rarely.
func (u *Uploads) shelveWithHelp(record store.Record) error {
	err := u.config.Replica.Shelve(record)
	if !errors.Is(err, store.ErrIncomplete) {
		return err
	}
	last, _ := u.incomplete.LoadOrStore(record.Name, uint(0))
	looks := last.(uint) + 1
	u.incomplete.Store(record.Name, looks)
	for _, peer := range u.config.Others {
		if bits.OnesCount(looks) == 1 && u.config.Replica.Fetch(u.ctx, peer, record) == nil {
			return u.config.Replica.Shelve(record)
		}
	}
	return err
}

// keepPromises makes an image safe, and moves the tags that are due to it.
func (u *Uploads) keepPromises(record store.Record, warm bool) error {
	tags := u.config.Catalog.Due(record.Name, warm)
	if len(tags) == 0 && u.config.Catalog.Pending(record.Name) == nil {
		return nil
	}
	err := u.config.Shelf.Adopt(u.ctx, catalog.Command{At: time.Now().UTC(), Bind: &catalog.Binding{Record: record, Promised: tags}})
	if err == nil {
		u.config.Log.Info("finished a publish that had broken off", "image", record.Name, "tags", tags)
	}
	return err
}

// countRereaders counts this origin, and the others that say that they have read a bootable image.
func (u *Uploads) countRereaders(name string) int {
	count := 1
	for _, peer := range u.config.Others {
		stock, err := peer.Stock(u.ctx, originapi.StockQuery{Only: true, NoProfiles: true})
		if err == nil && slices.Contains(stock.Reread, name) && !u.config.Catalog.Farm().Excludes(stock.Farm) {
			count++
		}
	}
	return count
}

// Reread lists the bootable images that this origin has read.
func (u *Uploads) Reread() (names []string) {
	for name := range u.reread.Range {
		names = append(names, name.(string))
	}
	return names
}
