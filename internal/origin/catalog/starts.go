package catalog

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"swarmboot/internal/platform/statefile"
)

const (
	startsFile = "starts.json"
	// keptStarts is how often an origin can restart unobserved, and still show that it has kept its disk.
	keptStarts = 32
)

// Start is a run of an origin, with the number of names that it found on its disk.
type Start struct {
	Run   string `json:"run"`
	Names int    `json:"names"`
}

// history is the starts on one disk, oldest first. It ends when its file is copied, since the copy may be a backup.
type history struct {
	Place  string  `json:"place"` // of the file itself
	Starts []Start `json:"starts"`
	Heard  uint64  `json:"heard,omitempty"` // see heard; the store's list of hosts never has less
}

// heard rises with each new host, and with each statement.
func heard(hosts map[string]Host) (sum uint64) {
	for _, host := range hosts {
		sum += 1 + host.Version
	}
	return sum
}

func (r *Replica) placeOf(path string) string {
	if r.Place == nil {
		return ""
	}
	return r.Place(r.Dir) + " " + r.Place(path)
}

// readStarts runs before the replica is shared. It reports whether the store has a history, and whether that may be a copy.
func (r *Replica) readStarts() (found, copied bool) {
	path := filepath.Join(r.Dir, startsFile)
	saved, err := statefile.Read[history](r.FS, path, fileVersion)
	found = !errors.Is(err, fs.ErrNotExist)
	older := heard(r.saved.rows) < saved.Heard && r.checkIntact(hostsFile) == nil // damage stops gc by itself
	copied = found && (err != nil || older || saved.Place != r.placeOf(path))
	if !copied {
		r.starts = saved.Starts
	}
	return found, copied
}

// saveStarts adds this run to the history. It writes the file anew when a host comes or goes, so that restoring a backup
// from before that host has to replace it. The caller holds savingContacts, and has saved the hosts and the contacts.
func (r *Replica) saveStarts() error {
	r.mu.RLock()
	starts, rows := r.starts, r.saved.rows
	r.mu.RUnlock()
	hosts := slices.DeleteFunc(sortedKeys(rows), func(id string) bool { return rows[id].Forgotten })
	if indexOf(starts, r.Run) < 0 {
		starts = append(slices.Clone(starts[max(0, len(starts)+1-keptStarts):]), Start{r.Run, r.opened})
	} else if slices.Equal(hosts, r.hostsAtSave) {
		return nil
	}
	path := filepath.Join(r.Dir, startsFile)
	partial := path + ".partial" // the write fills and renames this very file
	_ = r.FS.Remove(partial)     // one that `cp -al` caught is another store's file
	file, err := r.FS.OpenFile(partial, os.O_WRONLY|os.O_CREATE, r.fileMode())
	if err != nil {
		return err
	}
	file.Close() // nothing is written
	if err := statefile.Write(r.FS, path, fileVersion, history{r.placeOf(partial), starts, heard(rows)}); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.starts, r.hostsAtSave = starts, hosts
	return nil
}

func indexOf(starts []Start, run string) int {
	return slices.IndexFunc(starts, func(s Start) bool { return s.Run == run })
}

// keptDisk reports whether a member's new run shows that every run since the last contact has had that one's disk.
// A disk never drops a name or a start.
func (c contact) keptDisk(reply Exchange) bool {
	at := indexOf(reply.Starts, c.Start)
	if at < 0 && c.Start != "" {
		return false
	}
	return reply.Opened >= c.Names && !slices.ContainsFunc(reply.Starts[at+1:], func(s Start) bool { return s.Run != c.Run && s.Names < c.Names })
}

func latest(starts []Start) string {
	if len(starts) == 0 {
		return ""
	}
	return starts[len(starts)-1].Run
}
