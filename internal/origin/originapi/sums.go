package originapi

import (
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/swarm/grid"
)

const (
	// Buckets is how many parts a roster is hashed into. A member that differs costs its whole bucket: ten members in a farm of 5,000.
	Buckets = 512
	sumSize = 4
)

// BucketOf returns the bucket of a member's address.
func BucketOf(addr string) int { return int(xxh3.HashString(addr) % Buckets) }

// RosterSums has a checksum for each bucket of a roster. A host sends them as it checks in, and is sent only the buckets that differ.
type RosterSums struct {
	Buckets []byte `json:"buckets"`
	Up      int    `json:"up"` // how many members are not down
}

// SumRoster returns a roster's checksums, which do not depend on its order.
func SumRoster(members []grid.Member) RosterSums {
	sums := RosterSums{Buckets: make([]byte, Buckets*sumSize)}
	for _, member := range members {
		sums.Add(member, 1)
	}
	return sums
}

// Add puts a member into the sums, or with a sign of -1 takes it out again.
func (s *RosterSums) Add(member grid.Member, sign int) {
	if !member.Down {
		s.Up += sign
	}
	encoded, _ := json.Marshal(member) // it has only strings and numbers
	sum := s.Buckets[BucketOf(member.Addr)*sumSize:][:sumSize]
	subtle.XORBytes(sum, sum, binary.BigEndian.AppendUint64(nil, xxh3.Hash(encoded)))
}

// Matching returns the buckets for which a host has the same checksum, other than the empty ones. It is nil if there are none.
func (s RosterSums) Matching(hosts RosterSums) (same BucketSet) {
	for bucket := 0; bucket < Buckets && len(hosts.Buckets) == len(s.Buckets); bucket++ {
		if sum := binary.BigEndian.Uint32(s.Buckets[bucket*sumSize:]); sum != 0 && sum == binary.BigEndian.Uint32(hosts.Buckets[bucket*sumSize:]) {
			if same == nil {
				same = make(BucketSet, Buckets/8)
			}
			same[bucket/8] |= 1 << (bucket % 8)
		}
	}
	return same
}

// BucketSet has a bit for each bucket.
type BucketSet []byte

// Has reports whether a bucket is in the set.
func (b BucketSet) Has(bucket int) bool { return bucket/8 < len(b) && b[bucket/8]&(1<<(bucket%8)) != 0 }

// Pick returns the members that are in the set's buckets.
func (b BucketSet) Pick(members []grid.Member) (picked []grid.Member) {
	for _, member := range members {
		if b.Has(BucketOf(member.Addr)) {
			picked = append(picked, member)
		}
	}
	return picked
}
