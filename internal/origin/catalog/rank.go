package catalog

import (
	"slices"
	"sort"

	"swarmboot/internal/image/store"
)

// newest is the highest Seq in use. The caller holds mu.
func (r *Replica) newest() (seq uint64) {
	for _, name := range r.names.rows {
		seq = max(seq, name.rank())
	}
	for _, host := range r.hosts.rows {
		seq = max(seq, host.Horizon)
	}
	for _, moves := range r.tags.rows {
		for _, move := range moves {
			seq = max(seq, move.Newest)
		}
	}
	return seq
}

// ranking puts the images that were numbered without word from every origin after all others, once all have met. The caller holds mu.
func (r *Replica) ranking(m meeting) Facts {
	if len(m.silent) > 0 {
		return Facts{}
	}
	var unranked []store.Record
	var last uint64
	for _, name := range r.names.rows {
		if name.removed() {
			last = max(last, name.Seq)
		}
		for _, record := range name.Records {
			if record.Unranked {
				unranked = append(unranked, record)
			} else {
				last = max(last, record.Seq)
			}
		}
	}
	slices.SortFunc(unranked, store.OldestFirst)
	f := Facts{Names: map[string]Name{}}
	apart := false // a number that was used twice shows that stores were apart, and then only what came before them all is surely older
	for i, record := range unranked {
		apart = apart || record.Seq <= last || i > 0 && record.Seq == unranked[i-1].Seq
	}
	for _, record := range unranked {
		last = max(last+1, record.Seq)
		record.Seq, record.Unranked = last, false
		name, begun := f.Names[record.Name]
		if !begun {
			name = r.names.rows[record.Name]
		}
		if apart {
			name.Seq = min(name.Seq, unranked[0].Seq)
		}
		f.Names[record.Name] = name.join(name.with(record))
	}
	return f
}

// newerThan returns a function that counts those of some images that are surely newer than a given one.
// An image was bound at some point between its name's Seq and its record's. The caller holds mu.
func (r *Replica) newerThan(images []store.Record) func(store.Record) int {
	earliest := slices.Clone(images)
	for i, image := range earliest {
		earliest[i].Seq, earliest[i].Unranked = r.names.rows[image.Name].Seq, false
	}
	slices.SortFunc(earliest, store.OldestFirst)
	return func(image store.Record) int {
		i := sort.Search(len(earliest), func(i int) bool { // only the first release's images, which have no Seq, go by the clock
			return earliest[i].Seq > image.Seq || image.Seq == 0 && store.OldestFirst(earliest[i], image) > 0
		})
		return len(earliest) - i
	}
}
