package catalog

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
)

// Statement is a host's account of its images. Only the host makes one.
type Statement struct {
	Version uint64 `json:"version"`
	Run     string `json:"run,omitempty"` // new for each process
	Addr    string `json:"addr"`
	Farm    FarmID `json:"farm,omitempty"`
	// Uses is sorted, and has what its disks stand on, or are about to. A zero digest is a disk whose record cannot be read.
	Uses []piece.Name `json:"uses,omitempty"`
	// Heeded has, for each origin, the last name of its Trash, once the host has saved that whole list and so attaches none of it again.
	Heeded  []string `json:"heeded,omitempty"`
	Drained bool     `json:"drained,omitempty"` // so that an origin which has never met the host does not miss it
	Trail   Trail    `json:"trail,omitempty"`
	// Left is the host's last word: it has saved that it will never take an image under this ID again.
	Left bool `json:"left,omitempty"`
	// Ephemeral, unless 0, is the operator's word that the host's disks are gone once it has been silent for this long.
	Ephemeral time.Duration `json:"ephemeral,omitempty"`
}

// unsure reports whether the host has a disk that may stand on anything.
func (s Statement) unsure() bool { return len(s.Uses) > 0 && s.Uses[0] == piece.Name{} }

// Host is a data folder that has called an origin.
type Host struct {
	Statement
	// A host that is Present can attach any image. One that has left can have attached those whose Seq is at most its Horizon.
	Present bool   `json:"present,omitempty"`
	Horizon uint64 `json:"horizon,omitempty"`
	// LastHeard is the farm's Clock at the last news of the host, or when it ceased to be Present.
	LastHeard time.Duration `json:"last_heard,omitempty"`
	// Removals is the highest Removal of any name that it has heeded.
	Removals uint64 `json:"removals,omitempty"`
	// Forked means that two copies of a folder have spoken under this ID. Neither may again, so it releases nothing.
	Forked bool `json:"forked,omitempty"`
}

// admits reports whether a statement is from the folder that this ID stands for, and not from a copy.
func (h Host) admits(s Statement) bool { return !h.Forked && s.continues(h.Statement) }

// mayUse reports whether the host could have attached an image, and has yet to say that it has done with it.
func (h Host) mayUse(name Name) bool {
	heeded := !name.live() && h.Removals >= name.Removal && !h.Forked && !h.unsure()
	return (h.Present || h.Horizon >= name.Record.Seq) && !heeded && !h.HasLeft()
}

// News is what an origin has heard of some hosts, by ID.
type News map[string]Heard

// Heard is what an origin knows of a host that the log may not.
type Heard struct {
	Statement Statement `json:"statement"`
	Present   bool      `json:"present,omitempty"`
	Horizon   uint64    `json:"horizon,omitempty"`
	Formers   []Former  `json:"formers,omitempty"`
	// Recalled marks what the origin heard in an earlier run, or under another log. The host may have attached any image so far.
	Recalled bool `json:"recalled,omitempty"`
}

func (s *State) hear(news News) {
	claimed := map[piece.Name]bool{}
	for _, id := range sortedKeys(news) {
		heard := news[id]
		if s.staysForgotten(id, heard) {
			continue
		}
		row, known := s.Hosts[id]
		if known && heard.Statement.Run != row.Run {
			s.noteRestart()
		}
		row = s.merge(row, heard)
		for _, former := range heard.Formers {
			if old, known := s.Hosts[former.ID]; known && former.continues(old) {
				row.Horizon = max(row.Horizon, old.Horizon)
				delete(s.Hosts, former.ID)
				s.noteRestart()
			}
		}
		s.Hosts[id] = row
		for _, digest := range heard.Statement.Uses {
			claimed[digest] = true
		}
	}
	for _, key := range s.Trash {
		if name := s.Names[key]; claimed[name.Record.Digest] {
			name.Released = nil
			s.setName(key, name)
		}
	}
}

// merge returns a host's row after some news. Origins hear statements in different orders, and the highest version stands.
func (s *State) merge(row Host, heard Heard) Host {
	newer, older := heard.Statement, row.Statement
	if older.Version > newer.Version {
		newer, older = older, newer
	}
	hasSpoken := heard.Present || !heard.Recalled && heard.Statement.Version > row.Version // it has seen this log, and said what it uses
	if hasSpoken && row.Horizon == anyImage {
		row.Horizon = s.Seq
	}
	if row.Present && !heard.Present { // another origin may have relied on that until now
		row.Horizon = s.Seq
	} else if heard.Recalled && s.upgraded() && heard.Statement.Version >= row.Version {
		row.Horizon = max(row.Horizon, s.Seq)
	}
	row.Statement, row.Present, row.Horizon = newer, heard.Present, max(row.Horizon, heard.Horizon)
	row.LastHeard, row.Forked = s.Clock, row.Forked || !newer.continues(older)
	if row.Forked {
		row.Uses = SortedDigests(newer.Uses, older.Uses)
	}
	if newer.Farm.Shares(s.Farm) { // a name that it has heeded in another farm may be live in this one
		for _, name := range newer.Heeded {
			row.Removals = max(row.Removals, s.Names[name].Removal)
		}
	}
	return row
}

// forgetHosts stops gc from sparing images for some hosts, until they speak again.
func (s *State) forgetHosts(versions map[string]uint64) error {
	for _, id := range sortedKeys(versions) {
		if host := s.Hosts[id]; host.Version > versions[id] {
			return retry.Later(fmt.Errorf("%s has been heard of since the command began", host.Addr))
		}
	}
	for id := range versions {
		delete(s.Hosts, id)
	}
	if s.upgraded() {
		s.noteForgotten(versions)
	}
	return nil
}

// Spare is a host's claim on an image's data.
type Spare struct {
	Image string `json:"image"`
	Host  string `json:"host"` // its address
	ID    string `json:"id"`
	InUse bool   `json:"in_use"` // otherwise it has not said that nothing stands on the image
	Up    bool   `json:"up"`     // for the command to fill in
}

// claim reports whether an image's data must stay for the host, and whether that is because a disk stands on it.
func (h Host) claim(name Name) (claims, inUse bool) {
	// An image whose digest is lost may be any that the host uses. gc keeps those by their digests.
	inUse = name.Record.Digest != piece.Name{} && slices.Contains(h.Uses, name.Record.Digest)
	return inUse || h.mayUse(name), inUse
}

// spares lists the hosts for which an image's data must stay, by ID.
func spares(hosts map[string]Host, name Name) (spares []Spare) {
	for id, host := range hosts {
		if claims, inUse := host.claim(name); claims {
			spares = append(spares, Spare{Image: name.Record.Name, Host: host.Addr, ID: id, InUse: inUse})
		}
	}
	slices.SortFunc(spares, func(a, b Spare) int { return strings.Compare(a.ID, b.ID) })
	return spares
}

func isClaimed(hosts iter.Seq2[string, Host], name Name) bool {
	for _, host := range hosts {
		if claims, _ := host.claim(name); claims {
			return true
		}
	}
	return false
}

// users returns, for each digest in use, its hosts' addresses, sorted.
func users(hosts iter.Seq2[string, Host]) map[piece.Name][]string {
	users := map[piece.Name][]string{}
	for _, host := range hosts {
		for _, digest := range host.Uses {
			users[digest] = append(users[digest], host.Addr)
		}
	}
	delete(users, piece.Name{})
	for _, addrs := range users {
		slices.Sort(addrs)
	}
	return users
}
