package store

import "sync"

// A recall has the entries that were last found in the runs' files. A release is mostly the pieces of the last, and a publish looks each up
// several times, so it spares nearly every read. It takes no memory until it has an entry. It is safe for concurrent use.
type recall struct {
	shards [1024]recallShard
}

type recallShard struct {
	mu      sync.Mutex
	buckets []recallBucket
}

// A recallBucket has the most recently used entry first.
type recallBucket [8]entry

// recallBuckets in each shard make 64 MiB, which hold an image of 100 GB.
const recallBuckets = 256

func (r *recall) shard(k *key) *recallShard { return &r.shards[k.place(len(r.shards))] }

// bucket needs mu.
func (s *recallShard) bucket(k *key) *recallBucket { return &s.buckets[int(k[8])%recallBuckets] }

func (r *recall) get(k key) (_ entry, found bool) {
	s := r.shard(&k)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.buckets == nil {
		return entry{}, false
	}
	b := s.bucket(&k)
	for i := range b {
		if e := b[i]; e.key == k && e.pack != 0 {
			copy(b[1:], b[:i])
			b[0] = e
			return e, true
		}
	}
	return entry{}, false
}

func (r *recall) put(e entry) {
	s := r.shard(&e.key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.buckets == nil {
		s.buckets = make([]recallBucket, recallBuckets)
	}
	b := s.bucket(&e.key)
	copy(b[1:], b[:])
	b[0] = e
}

func (r *recall) clear() {
	for i := range r.shards {
		s := &r.shards[i]
		s.mu.Lock()
		s.buckets = nil
		s.mu.Unlock()
	}
}
