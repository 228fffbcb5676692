package check

import (
	"slices"
	"time"
)

// Restore is the return of every member to one backup.
type Restore struct {
	Backup Span          // of the command that made it, which succeeded
	At     time.Duration // when the farm may first answer from it; no recorded command was running then
}

// histories returns the records in each of which the commands must have one order. A restore makes two: the one that it ends,
// and the one that goes on from the backup. That has all that had ended before the backup began, and nothing that began after it.
func (r *Record) histories() []*Record {
	if r.Restore == nil {
		return []*Record{r}
	}
	backup, at := r.Restore.Backup, r.Restore.At
	ended, restored := *r, *r
	ended.Commands = slices.DeleteFunc(slices.Clone(r.Commands), func(c Command) bool { return c.Start > at })
	ended.Stores = slices.DeleteFunc(slices.Clone(r.Stores), func(s Store) bool { return s.Start > at })
	restored.Stores = slices.DeleteFunc(slices.Clone(r.Stores), func(s Store) bool { return s.Start <= at })
	restored.Commands = nil
	for _, c := range r.Commands {
		switch {
		case c.End < backup.Start || c.Start > at:
			restored.Commands = append(restored.Commands, c)
		case c.overlaps(backup) && c.mayBeMade(): // the copy may have it or not, as if it had been killed
			c.Signalled, c.Unknown, c.Exit, c.Removed, c.Freed = true, true, exitRetry, nil, nil
			restored.Commands = append(restored.Commands, c)
		}
	}
	return []*Record{&ended, &restored}
}
