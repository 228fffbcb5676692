package origin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/origin/offline"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
)

// This file spreads revocations. They are not in the log, so that they need no majority and no rollback loses them. A member takes them
// from any caller, asks the other members for theirs, and announces their sum to its hosts, which call if their own differs.

const (
	keysFile    = offline.KeysFile
	keysVersion = offline.KeysVersion
	// rereadPeriod is how soon a keysFile that is damaged or deleted under the member is written again.
	rereadPeriod = 3 * time.Second
	// pullPeriod is the pause between asking the other members. `revoke` tells all that it can reach by itself.
	pullPeriod  = time.Second
	pullTimeout = 3 * time.Second
	// keptLabels bounds the record on a farm that issues a key for each job.
	keptLabels = 4096
)

// keyRecord is the content of keysFile. Its slices are replaced, and never changed in place.
type keyRecord struct {
	Revocations []keys.Revocation `json:"revocations"`
	Seen        []string          `json:"seen"`                  // the labels that have called, by their first call
	MemberKeys  []string          `json:"member_keys,omitempty"` // likewise, the names of the keys that have called in the origin role
}

// keyBook is what a member remembers of keys, beside the revocations in its ring.
type keyBook struct {
	due        dueCallers
	changed    chan struct{} // holds a token while a save is due
	pulled     sync.Map      // the addresses of the members that have given their revocations in this run
	announcing sync.Mutex    // held from reading the ring's sum until the roster has it
	isBackup   bool          // the store has offline.BackupFile, which goes with the first save

	mu      sync.Mutex
	seen    []string
	members []string
	saved   []keys.Revocation
	failure error // of the last save
}

func (b *keyBook) saveSoon() {
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// see notes a caller's key, so that `revoke` can tell a mistyped label, and the key of a member that is away.
func (b *keyBook) see(caller keys.Holder) {
	if keys.IsLabel(caller.Label) {
		b.note(&b.seen, caller.Label)
	}
	if caller.Role == keys.Origin && keys.CheckName(caller.String()) == nil {
		b.note(&b.members, caller.String())
	}
}

func (b *keyBook) note(names *[]string, name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !slices.Contains(*names, name) {
		*names = slices.Concat((*names)[max(0, len(*names)-keptLabels+1):], []string{name})
		b.saveSoon()
	}
}

func (b *keyBook) problem() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.failure
}

// openKeyBook must come before the first connection. What a damaged file has lost comes back from the other members and the hosts.
func (o *Origin) openKeyBook() error {
	record, err := statefile.ReadOrSetAside[keyRecord](o.disk, filepath.Join(o.dir, keysFile), keysVersion, o.log)
	o.keyBook = &keyBook{changed: make(chan struct{}, 1), seen: record.Seen, members: record.MemberKeys, saved: record.Revocations}
	o.peers.ring.Recall(record.Revocations)
	if err != nil {
		return err
	}
	backup, err := statefile.ReadOrSetAside[offline.BackupRecord](o.disk, filepath.Join(o.dir, offline.BackupFile), offline.BackupVersion, o.log)
	if !backup.Taken.IsZero() {
		o.log.Warn("this store is a backup, so a key that was revoked since works again once the loss is accepted, unless another member or a host knows better: "+
			"check `swarmboot revoke --list`, and revoke again any that it lacks", "taken", backup.Taken)
		o.peers.ring.Recall(backup.Revocations)
		o.keyBook.isBackup = true
		o.keyBook.saveSoon()
	}
	return err
}

// keepKeyBook saves the book as it changes. No request waits for that, so a member with a hung disk still shuts a key out.
func (o *Origin) keepKeyBook() {
	for {
		select {
		case <-o.keyBook.changed:
		case <-time.After(rereadPeriod):
			if o.keysFileIsSound() {
				continue
			}
		case <-o.ctx.Done():
			return
		}
		if o.saveKeyBook() != nil && retry.Sleep(o.ctx, time.Second) {
			o.keyBook.saveSoon()
		}
	}
}

func (o *Origin) keysFileIsSound() bool {
	record, err := statefile.Read[keyRecord](o.disk, filepath.Join(o.dir, keysFile), keysVersion)
	return (err == nil || errors.Is(err, fs.ErrNotExist)) && len(record.Revocations) == len(o.peers.ring.Revocations())
}

func (o *Origin) saveKeyBook() error {
	b := o.keyBook
	record := keyRecord{Revocations: o.peers.ring.Revocations()}
	b.mu.Lock()
	record.Seen, record.MemberKeys = b.seen, b.members
	b.mu.Unlock()
	err := o.withRoom(func() error {
		return statefile.Write(sharedFiles{o.disk}, filepath.Join(o.dir, keysFile), keysVersion, record)
	})
	if err == nil && b.isBackup {
		b.isBackup = o.disk.Remove(filepath.Join(o.dir, offline.BackupFile)) != nil
	}
	// The log comes second, since a copy that is made between the two saves must not have the new log and the old keys.
	if err == nil && len(record.Revocations) != len(b.saved) { // only this goroutine changes b.saved
		err = o.farm.Renew(o.ctx)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err == nil {
		b.saved, b.failure = record.Revocations, nil
	} else if len(record.Revocations) > len(b.saved) {
		b.failure = fmt.Errorf("it cannot save the revoked keys: %w", err)
	}
	return err
}

// revokedMemberKeys leaves out only the labels that are known from other roles, since a member on a new disk has seen no key.
func (o *Origin) revokedMemberKeys() []keys.Revocation {
	o.keyBook.mu.Lock()
	seen, members := o.keyBook.seen, o.keyBook.members
	o.keyBook.mu.Unlock()
	return slices.DeleteFunc(o.peers.ring.Revocations(), func(v keys.Revocation) bool {
		return slices.Contains(seen, v.Name) && !slices.Contains(members, v.Name)
	})
}

func (o *Origin) announceRevocations() {
	o.keyBook.announcing.Lock()
	defer o.keyBook.announcing.Unlock()
	o.roster.SetRevoked(o.peers.ring.RevocationSum())
}

// spreadRevocations follows each time that the ring learns one.
func (o *Origin) spreadRevocations() {
	o.announceRevocations()
	o.keyBook.saveSoon()
}

func (o *Origin) exchangeRevocations(r *http.Request, offer originapi.RevocationOffer) ([]keys.Revocation, error) {
	ring := o.peers.ring
	for _, v := range ring.LearnQuietly(offer.Revocations) {
		serve.Audit(r.Context(), o.log, "a key is revoked", "label", v.Name, "farm", v.FarmID())
		o.spreadRevocations()
	}
	if offer.Sum == ring.RevocationSum() {
		return nil, nil
	}
	return ring.Revocations(), nil
}

func (o *Origin) pullRevocations(ctx context.Context, member string, over *originclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, pullTimeout)
	defer cancel()
	learned, err := over.PullRevocations(ctx)
	if learned {
		o.spreadRevocations()
	}
	if err == nil {
		o.keyBook.pulled.Store(member, nil)
	}
	return err
}

func (o *Origin) pullAllRevocations() error {
	o.announceRevocations() // a new key file may have changed which of them count
	_, _ = originclient.AtOnce(o.otherMembers(), func(member string) (any, error) {
		return nil, o.pullRevocations(o.ctx, member, o.peers.control(member))
	})
	return nil // the origin's health tells of a member that does not answer
}

// callMember takes a member's revocations before its log. So a member that starts on a backup refuses those keys
// before it can confirm a lookup or make a change.
func (o *Origin) callMember(ctx context.Context, member string, message []byte) ([]byte, error) {
	if _, pulled := o.keyBook.pulled.Load(member); !pulled {
		// A second connection would make the log queue twice behind the hosts that return after a restart.
		if err := o.pullRevocations(ctx, member, o.peers.forLog(member)); err != nil {
			return nil, err
		}
	}
	return o.peers.forLog(member).Raft(ctx, message)
}

func (o *Origin) describeKeyUse(r *http.Request, name string) (originapi.KeyUse, error) {
	o.awaitHosts(r.Context()) // or a key that every host uses would look unused after a restart
	ring := o.peers.ring
	status := o.farm.Status()
	use := originapi.KeyUse{Self: status.Self, Waking: !status.Awake, Members: o.otherMembers(), Key: ring.Standing().Name, Farms: ring.Info().Trusts}
	o.keyBook.mu.Lock()
	use.Seen, use.MemberKeys, use.Revocations = o.keyBook.seen, o.keyBook.members, o.keyBook.saved
	o.keyBook.mu.Unlock()
	sum := ring.RevocationSum() // read last, so that it covers all that is saved
	unlisted := o.expectedHosts()
	for _, host := range o.roster.Hosts() {
		if unlisted[host.Addr] == 1 { // of several hosts with one address, the roster has only one
			delete(unlisted, host.Addr)
		}
		if !host.Down {
			use.Hosts++
		}
		switch uses := host.Report.KeyStanding.Name == name; {
		case uses && !host.Down:
			use.Users = append(use.Users, host.Addr)
		case uses || unlisted[host.Addr] > 1 && host.Report.Revoked == sum:
		case host.Report.Revoked == sum:
			use.Aware = append(use.Aware, host.Addr)
		case host.Down:
			use.Missing = append(use.Missing, host.Addr)
		default:
			use.Unaware = append(use.Unaware, host.Addr)
		}
	}
	use.Missing = slices.AppendSeq(use.Missing, maps.Keys(unlisted))
	return use, nil
}

// expectedHosts counts, by address, the hosts that should call this member. The roster has only those that lately did.
func (o *Origin) expectedHosts() map[string]int {
	addrs := map[string]int{}
	for _, host := range o.catalog.Hosts() {
		if !o.witness && !host.HasLeft() && originapi.CheckAddress(host.Addr) == nil {
			addrs[host.Addr]++
		}
	}
	return addrs
}
