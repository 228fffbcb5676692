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
)

// contact is what a member last showed of its disk.
type contact struct {
	Run   string `json:"run"`
	Names int    `json:"names"` // a disk never drops one, so a later run that starts with fewer has an empty or old disk
	// Suspect is a run that started with fewer names, and has called from no known address. It may be the member's, on another disk.
	Suspect string `json:"suspect,omitempty"`
	// watched ends an unbroken time, in this run, for which the member was in step or its port was closed.
	watched time.Time
}

// IsUnknownHosts reports whether a row's Addr stands for hosts that no origin knows.
func IsUnknownHosts(addr string) bool { return strings.HasPrefix(addr, unknownHosts) }

func (c contact) watchedUntil(now time.Time) bool {
	return !c.watched.IsZero() && now.Sub(c.watched) <= longestGap
}

// noteReply follows an exchange whose facts have been taken in.
func (r *Replica) noteReply(addr string, reply Exchange) {
	r.mu.Lock()
	for other, c := range r.contacts {
		if c.Suspect == reply.Run {
			c.Suspect = ""
			r.setContact(other, c)
		}
	}
	last := r.contacts[addr]
	if reply.Run == r.Run {
		r.dropContact(addr)
	}
	r.mu.Unlock()
	switch {
	case reply.Run == r.Run:
		return
	case last.Run == reply.Run || last.Run == "":
	case reply.Opened < last.Names:
		r.allowForLoss(addr)
	case last.Suspect != "": // see judgeSuspects
		r.widenHorizons()
		return
	case !last.watchedUntil(r.Now()): // a backup that has every name looks like a restart
		r.widenHorizons()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.setContact(addr, contact{Run: reply.Run, Names: reply.Count, watched: r.Now()})
}

// judgeSuspects waits until every member has answered. A suspect that none was, while its member has changed runs, was that member's.
// Only a command needs the verdict, and until then a suspect can clear itself by calling again.
func (r *Replica) judgeSuspects() {
	r.mu.RLock()
	lost := map[string]contact{}
	for addr, c := range r.contacts {
		if run := r.peers[addr].run; c.Suspect != "" && run != "" && run != c.Run && len(r.unmet()) == 0 {
			lost[addr] = contact{Run: run, Names: c.Names}
		}
	}
	r.mu.RUnlock()
	for _, addr := range sortedKeys(lost) {
		r.allowForLoss(addr)
		r.mu.Lock()
		r.setContact(addr, lost[addr])
		r.mu.Unlock()
	}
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
	last.watched = c.watched
	r.contacts[addr], r.contactsUnsaved = c, r.contactsUnsaved || last != c
}

// noteCaller precedes a reply. A run that has caught up from it may restart before it is ever called, and would then hide its loss.
func (r *Replica) noteCaller(request Exchange) {
	r.mu.Lock()
	known, news := request.From == "" || request.From == r.Run, false
	for _, c := range r.contacts {
		known = known || c.Run == request.From
	}
	for addr, c := range r.contacts {
		if run := r.peers[addr].run; c.Suspect == request.From && run != "" && run != c.Run { // it runs beside the member's new run
			c.Suspect = ""
			r.setContact(addr, c)
		} else if !known && c.Suspect == "" && request.Opened < c.Names && (run == "" || run == c.Run) {
			c.Suspect, news = request.From, true
			r.setContact(addr, c)
		}
	}
	r.mu.Unlock()
	if news {
		_ = r.SaveContacts() // the origin tries again
	}
}

// readContacts runs before the replica is shared. A member that has left Peers without being forgotten counts as lost.
// With no member left, nobody would notice that this disk is a backup.
func (r *Replica) readContacts() {
	saved, err := statefile.Read[map[string]contact](r.FS, filepath.Join(r.Dir, contactsFile), fileVersion)
	maps.Copy(r.contacts, saved)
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
	if alone {
		r.widenHorizons()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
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
		last.watched = now
		r.contacts[addr] = last
	}
}

// allowForLoss makes gc spare what the lost disk of a member may have promised. If that member could have run unobserved,
// it may have served hosts of which no trace is left. A row then stands for them, until the operator forgets it.
func (r *Replica) allowForLoss(addr string) {
	r.widenHorizons()
	r.mu.RLock()
	last, member, newest := r.contacts[addr], r.members.rows[addr], r.newest()
	r.mu.RUnlock()
	if last.watchedUntil(r.Now()) || member.forgotten() {
		return
	}
	if strings.HasPrefix(last.Run, unread) { // the damage has its row already
		addr, member = unread, 0
	}
	// Origins that notice the same loss make one row. The hash is not idOf's, so no secret speaks for it.
	sum := sha512.Sum512(fmt.Append(nil, addr, " ", last.Run, " ", member))
	id := idFrom(sum[:])
	r.apply(Facts{Hosts: map[string]Host{id: {Statement: Statement{Version: 1, Addr: unknownHosts + addr}, Horizon: newest}}})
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

// SaveContacts is SaveHosts, and then writes what the members have shown. In that order, a crash makes a loss be noticed again.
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
	r.mu.Lock()
	defer r.mu.Unlock()
	r.contactsUnsaved = r.contactsUnsaved || unsaved && err != nil
	return err
}
