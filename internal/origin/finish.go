package origin

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

// finishPause is the wait before an image that was not whole is looked at again.
const finishPause = 5 * time.Second

// finishPublishes takes the remaining steps of each publish that was cut off after its name was bound.
func (o *Origin) finishPublishes() {
	due := map[string]time.Time{}
	o.every(lookPeriod, "finish a publish", func() (failures error) {
		o.finishWarmings()
		before := due
		due = map[string]time.Time{}
		for _, record := range o.catalog.Unfinished() {
			due[record.Name] = before[record.Name]
			if time.Now().Before(due[record.Name]) || o.leases.haveReadied(record.Digest) || o.ctx.Err() != nil || o.estranged() != nil {
				continue
			}
			if err := o.finish(record); err != nil && !retry.Worthwhile(err) {
				due[record.Name] = time.Now().Add(finishPause)
				if !errors.Is(err, store.ErrIncomplete) && !errors.Is(err, store.ErrRemoved) { // the copier and the census bring what is lacking
					failures = errors.Join(failures, err)
				}
			}
		}
		for _, notes := range []*sync.Map{&o.reread, &o.incomplete} {
			for name := range notes.Range {
				if o.catalog.Pending(name.(string)) == nil {
					notes.Delete(name)
				}
			}
		}
		return failures
	})
}

// finish records a bootable image before reading it, so that hosts can attach it meanwhile. It records a safe one only afterwards,
// since its publish may not have counted this origin.
func (o *Origin) finish(record store.Record) error {
	pending := o.catalog.Pending(record.Name)
	if pending == nil && o.catalog.Holds(record.Name) {
		return o.finishTagging(record)
	} else if pending == nil {
		err := o.readWhole(record)
		if err == nil {
			o.log.Info("finished a publish that had broken off", "image", record.Name)
			err = o.shelve(record)
		}
		return err
	}
	if _, done := o.reread.Load(record.Name); !done {
		if err := o.shelveWithHelp(record); err != nil {
			return err
		} else if err := o.readWhole(record); err != nil {
			return err
		}
		o.reread.Store(record.Name, nil)
		o.census.unread.Delete(record.Name)
	}
	if o.countRereaders(record.Name) < min(pending.Rereaders, o.catalog.Summary().Origins) {
		return nil
	}
	return o.keepPromises(record, false)
}

// finishTagging reads even a safe image before its tags move, since the publish may have been a repair that was cut off.
func (o *Origin) finishTagging(record store.Record) error {
	if err := o.confirm(o.ctx); err != nil { // With no majority, the reading would be repeated in vain.
		return err
	} else if err := o.readWhole(record); err != nil {
		return err
	}
	return o.keepPromises(record, false)
}

// shelveWithHelp asks the other origins for what is lacking, since each may have another part of an early upload.
// That may be most of a large image for good, so it asks ever more rarely.
func (o *Origin) shelveWithHelp(record store.Record) error {
	err := o.shelve(record)
	if !errors.Is(err, store.ErrIncomplete) {
		return err
	}
	last, _ := o.incomplete.LoadOrStore(record.Name, uint(0))
	looks := last.(uint) + 1
	o.incomplete.Store(record.Name, looks)
	for _, peer := range o.others {
		if bits.OnesCount(looks) == 1 && o.fetch(o.ctx, peer, record) == nil {
			return o.shelve(record)
		}
	}
	return err
}

// keepPromises makes an image safe, and moves the tags that are due to it.
func (o *Origin) keepPromises(record store.Record, warm bool) error {
	tags := o.catalog.Due(record.Name, warm)
	if len(tags) == 0 && o.catalog.Pending(record.Name) == nil {
		return nil
	}
	err := o.adopt(o.ctx, catalog.Command{At: time.Now().UTC(), Bind: &catalog.Binding{Record: record, Promised: tags}})
	if err == nil {
		o.log.Info("finished a publish that had broken off", "image", record.Name, "tags", tags)
	}
	return err
}

// readWhole fails with store.ErrIncomplete unless the device has a sound copy of each of an image's pieces.
func (o *Origin) readWhole(record store.Record) error {
	if missing, err := o.store.Missing(o.ctx, record); err != nil || len(missing) > 0 { // which costs far less
		return cmp.Or(err, store.ErrIncomplete)
	}
	proof, err := o.newProof()
	if err != nil {
		return err
	}
	return o.complete(o.ctx, duty{record, true}, proof.Damaged)
}

// countRereaders counts this origin, and the others that say that they have read a bootable image.
func (o *Origin) countRereaders(name string) int {
	count := 1
	for _, peer := range o.others {
		if stock, err := peer.Stock(o.ctx); err == nil && slices.Contains(stock.Reread, name) && !o.catalog.Farm().Excludes(stock.Farm) {
			count++
		}
	}
	return count
}
