package originapi

import (
	"slices"

	"swarmboot/internal/platform/keys"
)

// The paths by which revocations spread. Witnesses serve them too.
const (
	PathRevocations = "/revocations" // RevocationOffer -> every keys.Revocation that the member has, or none if the sums then agree
	PathKeyUse      = "/keyuse"      // a key's name -> KeyUse
)

// RevocationOffer is one side of an exchange, after which both sides have the union.
type RevocationOffer struct {
	Sum         string            `json:"sum,omitempty"` // the caller's keys.Ring.RevocationSum
	Revocations []keys.Revocation `json:"revocations,omitempty"`
}

// KeyUse is what one member knows about the keys of one name.
type KeyUse struct {
	Self        string            `json:"self,omitempty"` // its address among the members
	Members     []string          `json:"members"`        // the others
	Key         string            `json:"key"`            // the name of its own
	Farms       []string          `json:"farms"`          // that it trusts
	Seen        []string          `json:"seen"`           // the labels that have called it
	MemberKeys  []string          `json:"member_keys"`    // the names of the keys that have called it in the origin role
	Revocations []keys.Revocation `json:"revocations"`    // those that are on its disk
	Hosts       int               `json:"hosts"`          // that are checked in
	Users       []string          `json:"users"`          // those of them that have such a key
	Unaware     []string          `json:"unaware"`        // those of the rest that have yet to confirm its revocations
	// Missing hosts are down, and are not known to have them. One that is only cut off from the origins still serves peers.
	Missing []string `json:"missing"`
	// Aware hosts have confirmed them, which counts even if another member misses those hosts.
	Aware []string `json:"aware,omitempty"`
	// Waking means that it has yet to catch up, so its disk may be an old one.
	Waking bool `json:"waking,omitempty"`
}

// Saved reports whether the member has a revocation on its disk.
func (u KeyUse) Saved(v keys.Revocation) bool {
	return slices.ContainsFunc(u.Revocations, func(other keys.Revocation) bool { return slices.Equal(other.Signature, v.Signature) })
}

// RevokedNames lists the keys that the member has revocations of.
func (u KeyUse) RevokedNames() (names []string) {
	for _, v := range u.Revocations {
		if slices.Contains(u.Farms, v.FarmID()) {
			names = append(names, v.Name)
		}
	}
	return names
}
