package catalog

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
)

// DefaultGrace is how long a host that is switched off keeps an image against a restart that has hidden its disk.
const DefaultGrace = 7 * 24 * time.Hour

// Sweep frees the images in the trash that nothing can need. Before it is proposed, every origin must have applied the first
// Removals removals, so that it gives those images to no more hosts, and must then have proposed all of its News.
type Sweep struct {
	Removals uint64        `json:"removals"`
	Runs     []string      `json:"runs"` // of the origins that have done so
	Grace    time.Duration `json:"grace"`
	// Heeding has the sorted IDs of hosts that count as having heeded every removal. It is for dry runs.
	Heeding []string `json:"heeding,omitempty"`
	// Reading has the digests that clients held at any origin, once it had applied those removals.
	Reading []piece.Name `json:"reading,omitempty"`
}

// Swept says what became of the trash.
type Swept struct {
	Freed  []string `json:"freed,omitempty"`
	Spares []Spare  `json:"spares,omitempty"`
	Held   []Held   `json:"held,omitempty"`
	Read   []string `json:"read,omitempty"` // as in Retired
}

// Held is an image that no host claims, and whose grace has yet to pass.
type Held struct {
	Image string        `json:"image"`
	For   time.Duration `json:"for_ns"` // of the farm's running time
}

func (s *State) sweep(sweep Sweep) (swept Swept, err error) {
	if s.History.Lost != nil {
		return swept, ErrHistoryLost
	}
	for _, member := range s.Members {
		if !member.Witness && !slices.Contains(sweep.Runs, member.Run) {
			return swept, ErrLate
		}
	}
	roots := s.roots(sweep.Reading, 0)
	var trash []string
	for _, key := range s.Trash {
		name := s.Names[key]
		claims := slices.DeleteFunc(spares(s.Hosts, name), func(c Spare) bool { return !c.InUse && listed(sweep.Heeding, c.ID) && !s.Hosts[c.ID].unsure() })
		swept.Spares = append(swept.Spares, claims...)
		if roots.reads(name) {
			name.Released, swept.Read = nil, append(swept.Read, key)
			s.setName(key, name)
		} else if len(claims) == 0 && name.Removal <= sweep.Removals {
			if name.Released == nil {
				name.Released = new(s.lastDoubt(name))
			}
			if left := s.graceLeft(name, sweep.Grace); left > 0 {
				swept.Held = append(swept.Held, Held{key, left})
			} else {
				name.Freed, name.Released, swept.Freed = true, nil, append(swept.Freed, key)
			}
			s.setName(key, name)
		}
		if !name.Freed {
			trash = append(trash, key)
		}
	}
	s.Trash = trash
	return swept, nil
}
