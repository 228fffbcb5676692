package catalog

import (
	"crypto/sha512"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/platform/statefile"
)

const (
	contactsFile = "contacts.json"
	// longestGap is how long a member may go unobserved, and still count as having served no host that this origin missed.
	longestGap = 5 * time.Second
	// unknownHosts starts the Addr of a row that stands for whichever hosts only a lost disk knew.
	unknownHosts = "any host known only to origin "
	// unread stands for the address of any origin in a damaged file, and starts the Run of a contact that is guessed instead.
	unread = "named in a damaged " + contactsFile
	// uncopied stands for the address of a farm's only origin.
	uncopied = "before its store was restored or copied"
)

// contact is what a member last showed of its disk.
type contact struct {
	Run   string `json:"run"`
	Names int    `json:"names"`
	// Start is the latest run that its disk has recorded. An earlier release records none, and a full disk may take none.
	Start string `json:"start,omitempty"`
	// watched ends an unbroken time, in this run, for which the member was in step or its port was closed.
	watched time.Time
	// clock is what the member's clock would show then. An earlier release does not say.
	clock time.Time
}

// IsUnknownHosts reports whether a row's Addr stands for hosts that no origin knows.
func IsUnknownHosts(addr string) bool { return strings.HasPrefix(addr, unknownHosts) }

func (c contact) watchedUntil(now time.Time) bool {
	return !c.watched.IsZero() && now.Sub(c.watched) <= longestGap
}

// confirmedBy drops the watch unless the member's present time, if known, agrees that it has only just ended.
// This one's clocks all stand still while it is a paused VM.
func (c contact) confirmedBy(outside time.Time) contact {
	if !c.clock.IsZero() && !outside.IsZero() && outside.Sub(c.clock).Abs() > longestGap {
		c.watched = time.Time{}
	}
	return c
}

// noteReply follows an exchange whose facts have been taken in.
func (r *Replica) noteReply(addr string, reply Exchange) {
	r.mu.Lock()
	last := r.contacts[addr]
	r.mu.Unlock()
	switch watched := last.confirmedBy(reply.Clock).watchedUntil(r.Now()); {
	case last.Run == reply.Run || last.Run == "":
	case reply.Run == r.Run, !last.keptDisk(reply) && !watched: // in the first case, this store has taken that member's place
		r.allowForLoss(addr)
	case !last.keptDisk(reply) || !watched: // a snapshot that has every name looks like a restart
		r.widenHorizons()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if reply.Run == r.Run {
		r.dropContact(addr)
		return
	}
	r.setContact(addr, contact{Run: reply.Run, Names: reply.Count, Start: latest(reply.Starts), watched: r.Now(), clock: reply.Clock})
}

// judgedRuns lists this run and those that noteReply has seen last. It has allowed for any loss before them.
func (r *Replica) judgedRuns() []string {
	r.mu.RLock()
	defer r.mu.RUnlock()
	runs := []string{r.Run}
	for _, addr := range sortedKeys(r.contacts) {
		runs = append(runs, r.contacts[addr].Run)
	}
	return runs
}

// dropContact is called with mu held for writing.
func (r *Replica) dropContact(addr string) {
	_, had := r.contacts[addr]
	r.contactsUnsaved = r.contactsUnsaved || had
	delete(r.contacts, addr)
}

// setContact is called with mu held for writing.
func (r *Replica) setContact(addr string, c contact) {
	last := r.contacts[addr]
	last.watched, last.clock = c.watched, c.clock
	r.contacts[addr], r.contactsUnsaved = c, r.contactsUnsaved || last != c
}

// readContacts runs before the replica is shared. A member that has left Peers without being forgotten counts as lost.
// With no member left, nobody else would notice that this store is a backup.
func (r *Replica) readContacts() {
	started, copied := r.readStarts()
	saved, err := statefile.Read[map[string]contact](r.FS, filepath.Join(r.Dir, contactsFile), fileVersion)
	maps.Copy(r.contacts, saved)
	r.contactsUnsaved = err != nil
	alone := true
	for _, addr := range sortedKeys(r.contacts) {
		forgotten := r.members.rows[addr].forgotten()
		if len(r.Peers) == 0 || slices.Contains(r.Peers, addr) {
			alone = alone && forgotten
			continue
		}
		if !forgotten {
			r.allowForLoss(addr)
		}
		r.dropContact(addr)
	}
	if alone && copied {
		r.allowForLoss(uncopied)
	} else if alone {
		r.widenHorizons()
	}
	if err != nil && (started || !errors.Is(err, fs.ErrNotExist)) { // the first start writes the file
		guess := contact{Run: unread + r.Run, Names: r.opened}
		r.setContact(unread, guess) // one may have left Peers since
		r.allowForLoss(unread)
		r.dropContact(unread)
		for _, addr := range r.Peers { // each may have had every name
			r.setContact(addr, guess)
		}
	}
}

// noteClosed follows a refused connection: nothing serves hosts at that address. The caller holds mu for writing.
func (r *Replica) noteClosed(addr string) {
	if last, now := r.contacts[addr], r.Now(); last.watchedUntil(now) {
		if !last.clock.IsZero() {
			last.clock = last.clock.Add(now.Sub(last.watched))
		}
		last.watched = now
		r.contacts[addr] = last
	}
}

// allowForLoss makes gc spare what the lost disk of a member may have promised. That member could have run unobserved,
// and served hosts of which no trace is left. A row stands for them, until the operator forgets it.
func (r *Replica) allowForLoss(addr string) {
	r.widenHorizons()
	r.mu.RLock()
	last, newest := r.contacts[addr], r.newest()
	r.mu.RUnlock()
	if strings.HasPrefix(last.Run, unread) { // the damage has its row already
		addr = unread
	}
	// Origins that notice the same loss make one row. The hash is not idOf's, so no secret speaks for it.
	sum := sha512.Sum512(fmt.Append(nil, addr, " ", last.Run))
	id := idFrom(sum[:])
	row := r.Host(id)
	if row.Forgotten || row.Version == 0 { // the member may have run again since the operator's word
		row.Version++
	}
	r.apply(Facts{Hosts: map[string]Host{id: {Statement: Statement{Version: row.Version, Addr: unknownHosts + addr}, Horizon: newest}}})
	r.Log.Warn("a lost origin may have known hosts that no other does, so gc spares every image so far: "+
		"once every host with a VM has been up, run `swarmboot forget` on this ID", "origin", addr, "id", id)
}

// allowForForgotten precedes the commit of another origin's facts. The one that forgot a member may have lacked images
// that this one has, and that the member has given to hosts.
func (r *Replica) allowForForgotten(f Facts) {
	r.mu.RLock()
	news := r.members.news(f.Members)
	r.mu.RUnlock()
	if slices.ContainsFunc(slices.Collect(maps.Values(news)), Member.forgotten) {
		r.apply(Facts{Hosts: f.Hosts})
		r.widenHorizons()
		_ = r.Shelf.WithRoom(r.SaveHosts) // if the disk takes no write, the commit says so
	}
}

// SaveContacts is SaveHosts, and then writes what the members have shown, and this run. In that order, a crash makes a loss be noticed again.
func (r *Replica) SaveContacts() error {
	r.savingContacts.Lock()
	defer r.savingContacts.Unlock()
	r.mu.Lock()
	contacts, unsaved := maps.Clone(r.contacts), r.contactsUnsaved
	r.contactsUnsaved = false
	r.mu.Unlock()
	err := r.SaveHosts()
	if err == nil && unsaved {
		err = r.write(contactsFile, contacts)
	}
	if err == nil {
		_ = r.saveStarts() // the next call tries again, and meanwhile the names alone show a loss
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.contactsUnsaved = r.contactsUnsaved || unsaved && err != nil
	return err
}
