package origin

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/farm"
	"swarmboot/internal/keys"
	"swarmboot/internal/piece"
)

// learn takes in what any request says about the farm.
func (o *Origin) learn(r *http.Request, role keys.Role) {
	others := strings.SplitN(r.Header.Get(farm.HeaderOrigins), ",", farm.MaxOrigins)
	others = slices.DeleteFunc(others, func(addr string) bool { return addr == "" })
	if role == keys.Publisher && r.URL.Path != farm.PathForget {
		o.peers.Add(others)
	} else {
		o.peers.Hint(others)
	}
	count, _ := strconv.ParseInt(r.Header.Get(farm.HeaderTombstones), 10, 64) // none is zero
	o.mu.Lock()
	defer o.mu.Unlock()
	o.witnessed = max(o.witnessed, count)
}

func (o *Origin) giveNotes(r *http.Request, from farm.Introduction) (farm.Notes, error) {
	if host, port, err := net.SplitHostPort(from.Addr); err == nil && keys.PeerRole(*r.TLS) == keys.Origin {
		if net.ParseIP(host).IsUnspecified() {
			host, _, _ = net.SplitHostPort(r.RemoteAddr)
		}
		o.peers.Meet(net.JoinHostPort(host, port))
	}
	return o.notes()
}

// notes reads the fields in the order that farm.Notes promises.
func (o *Origin) notes() (notes farm.Notes, err error) {
	notes = farm.Notes{ID: o.id, Awaited: o.peers.Awaited(), Claims: o.claims.all(), Profiles: map[piece.Name]uint64{}}
	if notes.Images, err = o.store.Images(); err != nil {
		return notes, err
	}
	if notes.Removed, err = o.store.Removed(); err != nil {
		return notes, err
	}
	notes.Remembered = o.memories.All()
	notes.Holds = o.holds.All()
	if err := cmp.Or(o.holds.CheckComplete(), o.memories.CheckComplete(), o.peers.CheckComplete()); err != nil {
		notes.Damage = fmt.Sprintf("on origin %s, %v", o.addr, err)
	}
	for _, image := range notes.Images {
		if boots, _ := o.library.List(image.Digest); len(boots) > 0 { // unreadable ones cannot be copied anyway
			notes.Profiles[image.Digest] = cmp.Or(xxh3.Hash(fmt.Append(nil, boots)), 1)
		}
	}
	return notes, nil
}

// absorb takes in the part of a peer's notes that is small and urgent, and leaves the rest to the copier.
func (o *Origin) absorb(theirs farm.Notes, first bool) error {
	// A host that is up says for itself what it holds. For the rest, this disk may be new or old.
	if first {
		if err := errors.Join(o.holds.Adopt(o.ofAbsent(theirs.Holds)), o.memories.Adopt(o.ofAbsent(theirs.Remembered))); err != nil {
			return err
		}
	}
	return o.remove(theirs.Removed, false)
}

func (o *Origin) ofAbsent(all farm.Holds) farm.Holds {
	absent := farm.Holds{}
	for digest, hosts := range all {
		absent[digest] = slices.DeleteFunc(slices.Clone(hosts), o.roster.Up)
	}
	return absent
}
