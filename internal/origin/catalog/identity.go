package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/base32"
	"regexp"
)

// IsID reports whether a text has the form of a host's ID. Those of earlier releases are the shorter ones, and have no secret.
var IsID = regexp.MustCompile(`^[A-Z2-7]{16}([A-Z2-7]{8})?$`).MatchString

const sealedLength = 24

// idOf is the ID that a secret proves. Every host has the same key, so that proves none.
func idOf(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return idFrom(sum[:])
}

func idFrom(hash []byte) string { return base32.StdEncoding.EncodeToString(hash)[:sealedLength] }

// sealed reports whether an ID needs a secret. Its form says so, and thus even an origin that has never heard of the host knows.
func sealed(id string) bool { return len(id) == sealedLength && IsID(id) }

// Caller is a host as it speaks to an origin.
type Caller struct {
	ID     string `json:"id"`
	Secret string `json:"secret,omitempty"` // no origin keeps it, or passes it on
	Statement
}

func (c Caller) proven() bool { return !sealed(c.ID) || idOf(c.Secret) == c.ID }

// Former is the unsealed ID that a host had before its upgrade, and where the folder stood when it gave that up.
type Former struct {
	ID      string `json:"id"`
	Version uint64 `json:"version"`
	Trail   Trail  `json:"trail"`
}

// An Heir is an upgraded host that Admit has accepted.
type Heir struct {
	ID     string
	Former Former
}

// Inherit passes the horizons of some former IDs to their heirs, and forgets those IDs. Any origin may have a higher horizon,
// or the word of a copy, so it does nothing unless all answer. Until then gc spares for both IDs.
func (r *Replica) Inherit(ctx context.Context, heirs ...Heir) {
	if len(r.bequests(heirs)) == 0 {
		return
	}
	if m, err := r.meet(ctx, Quorum{Min: 1}, false); err == nil && len(m.silent) == 0 {
		r.apply(Facts{Hosts: r.bequests(heirs)})
	}
}

// bequests returns the rows that Inherit has yet to change.
func (r *Replica) bequests(heirs []Heir) map[string]Host {
	r.mu.RLock()
	defer r.mu.RUnlock()
	rows := map[string]Host{}
	for _, heir := range heirs {
		if sealed(heir.Former.ID) || !sealed(heir.ID) {
			continue
		}
		old, now := r.hosts.rows[heir.Former.ID], r.hosts.rows[heir.ID]
		if old.covers(0) && now.covers(0) && old.admits(Statement{Version: heir.Former.Version, Trail: heir.Former.Trail}) {
			now.Horizon = max(now.Horizon, old.Horizon)
			rows[heir.ID], rows[heir.Former.ID] = now, old.forget()
		}
	}
	return rows
}
