package dashboard

import "slices"

// dueKeys lists the keys that any origin says will soon expire.
func (f Farm) dueKeys() (due []string) {
	for _, origin := range f.Origins {
		due = append(due, origin.DueKeys...)
	}
	slices.Sort(due)
	return slices.Compact(due)
}
