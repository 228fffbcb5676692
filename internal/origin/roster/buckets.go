package roster

import (
	"encoding/json"
	"slices"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
)

// buckets has the members in the form that a check-in needs, so that one costs no encoding of the members that have not changed.
type buckets struct {
	sums    originapi.RosterSums
	members [originapi.Buckets][]grid.Member
	// encoded has each bucket's members as JSON, each with a comma before it, or nil until it is needed. Listeners share these bytes.
	encoded [originapi.Buckets][]byte
}

func (b *buckets) put(member grid.Member) {
	b.remove(member.Addr)
	bucket := originapi.BucketOf(member.Addr)
	b.members[bucket] = append(b.members[bucket], member)
	b.sums.Add(member, 1)
}

func (b *buckets) remove(addr string) {
	bucket := originapi.BucketOf(addr)
	if i := slices.IndexFunc(b.members[bucket], func(m grid.Member) bool { return m.Addr == addr }); i >= 0 {
		b.sums.Add(b.members[bucket][i], -1)
		b.members[bucket] = slices.Delete(b.members[bucket], i, i+1)
	}
	b.encoded[bucket] = nil
}

// catchUp adds to an encoded update, which has no members, what a host with some checksums lacks. It returns the line in parts.
func (b *buckets) catchUp(has originapi.RosterSums, update []byte) [][]byte {
	kept, parts := b.sums.Matching(has), [][]byte{[]byte(`,"members":[`)}
	for bucket, members := range &b.members {
		if len(members) == 0 || kept.Has(bucket) {
			continue
		}
		if b.encoded[bucket] == nil {
			list, _ := json.Marshal(members) // they have only strings and numbers
			list[0] = ','
			b.encoded[bucket] = list[:len(list)-1]
		}
		parts = append(parts, b.encoded[bucket])
	}
	if len(parts) == 1 {
		parts = nil
	} else {
		parts[1] = parts[1][1:]
		parts = append(parts, []byte("]"))
	}
	if kept != nil {
		set, _ := json.Marshal(kept) // it is bytes
		parts = append(parts, []byte(`,"kept":`), set)
	}
	if parts == nil {
		return [][]byte{update}
	}
	parts[0][0] = '{'
	if update[1] != '}' {
		parts = append(parts, []byte(","))
	}
	return append(parts, update[1:])
}
