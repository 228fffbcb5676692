package profile

import (
	"encoding/base64"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
)

const (
	// A live profile outlasts a storm, whose boots are in a plan by the time that it starts afresh.
	liveTime = 2 * time.Minute
	// These bound an origin's memory to about 100 MB. A usual boot takes 0.5 MB.
	maxLiveImages, maxCounted = 16, 2 * MaxBootPieces
	// Only maxScouts guests of an image are counted at a time, so a larger farm costs no more. One that is silent for scoutTime is replaced.
	maxScouts, scoutTime = 64, 5 * time.Second
	// A piece is listed once leastQuorum guests have read it, and one more for every guestsPerVote: the more guests there are,
	// the more of their private reads meet by chance.
	leastQuorum, guestsPerVote = 2, 20
	// A listed piece is hot once over one in hotShare guests have read it. A plan asks for half, but these boots are not over.
	hotShare = 4
)

// Offsets are those of a Boot, with its compact form in JSON.
type Offsets []int64

// MarshalText writes the binary form in base64.
func (o Offsets) MarshalText() ([]byte, error) {
	data, err := Boot{o}.MarshalBinary()
	return base64.StdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText reads what MarshalText wrote.
func (o *Offsets) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	var boot Boot
	err = boot.UnmarshalBinary(data)
	*o = boot.Offsets
	return err
}

// Cursor is a point in a live profile, whose two lists only grow. Another Epoch means other lists.
type Cursor struct {
	Epoch  uint64 `json:"epoch"`
	Listed uint32 `json:"listed"`
	Hot    uint32 `json:"hot"`
}

// Report is what a host's guests have lately read outside their plan.
type Report struct {
	Digest piece.Name         `json:"digest"`
	Known  Cursor             `json:"known"` // how much of the live profile the host has
	Reads  map[uint64]Offsets `json:"reads"` // first reads in order, by a random number for each guest
}

// News is the part of a live profile that a host lacks. With a new Epoch, it is the whole.
type News struct {
	Epoch  uint64  `json:"epoch"`
	Listed Offsets `json:"listed,omitempty"` // pieces that several guests have read
	// Back says for each of Listed how many places earlier the piece is that it follows, or 0 if it starts a run.
	Back []uint32 `json:"back,omitempty"`
	Hot  Offsets  `json:"hot,omitempty"` // pieces that so many have read that every host should fetch them
}

// Live compiles the reads of guests that are still booting, so that those who come to a piece later can prefetch it.
// It keeps nothing on disk. The zero value is ready, and is safe for concurrent use. See journal/live-profiles.md.
type Live struct {
	mu     sync.Mutex
	images map[piece.Name]*liveProfile
}

type liveProfile struct {
	epoch  uint64
	born   time.Time
	pieces map[int64]livePiece // by offset
	scouts map[uint64]*scout
	guests int // that have ever been scouts

	listed, hot Offsets
	back        []uint32
	followed    []bool // by place in listed
}

type livePiece struct {
	readers     uint16
	listed, hot bool
	place       uint32
}

// scout is a guest whose reads are counted.
type scout struct {
	heard time.Time
	last  int64 // the offset of its latest read, or -1
	tail  int   // the place of the last piece that it read while that ended a run, or -1
}

// Exchange counts a host's report, and returns what the host has yet to hear.
func (l *Live) Exchange(report Report) News {
	now := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.profileOf(report.Digest, now)
	for guest, offsets := range report.Reads {
		if s := p.scout(guest, now); s != nil {
			for _, offset := range offsets {
				p.count(s, offset)
			}
		}
	}
	var listed, hot int
	if report.Known.Epoch == p.epoch {
		listed, hot = min(int(report.Known.Listed), len(p.listed)), min(int(report.Known.Hot), len(p.hot))
	}
	return News{Epoch: p.epoch, Listed: p.listed[listed:], Back: p.back[listed:], Hot: p.hot[hot:]}
}

// profileOf makes room for a new image by dropping the one with the fewest guests.
func (l *Live) profileOf(digest piece.Name, now time.Time) *liveProfile {
	maps.DeleteFunc(l.images, func(_ piece.Name, p *liveProfile) bool { return now.Sub(p.born) > liveTime })
	if p := l.images[digest]; p != nil {
		return p
	}
	if l.images == nil {
		l.images = map[piece.Name]*liveProfile{}
	}
	if len(l.images) == maxLiveImages {
		delete(l.images, slices.MinFunc(slices.Collect(maps.Keys(l.images)), func(a, b piece.Name) int { return l.images[a].guests - l.images[b].guests }))
	}
	l.images[digest] = &liveProfile{epoch: rand.Uint64(), born: now, pieces: map[int64]livePiece{}, scouts: map[uint64]*scout{}}
	return l.images[digest]
}

// scout returns nil for a guest that is not counted.
func (p *liveProfile) scout(guest uint64, now time.Time) *scout {
	if p.scouts[guest] == nil {
		maps.DeleteFunc(p.scouts, func(_ uint64, s *scout) bool { return now.Sub(s.heard) > scoutTime })
		if len(p.scouts) == maxScouts {
			return nil
		}
		p.scouts[guest] = &scout{last: -1, tail: -1}
		p.guests++
	}
	p.scouts[guest].heard = now
	return p.scouts[guest]
}

// quorum is how many readers tell a shared piece from a private one.
func (p *liveProfile) quorum() int { return leastQuorum + p.guests/guestsPerVote }

func (p *liveProfile) count(s *scout, offset int64) {
	counted, known := p.pieces[offset]
	if !known && len(p.pieces) == maxCounted {
		return
	}
	counted.readers++
	if !counted.listed && int(counted.readers) >= p.quorum() && len(p.listed) < MaxBootPieces {
		counted.listed, counted.place = true, uint32(len(p.listed))
		p.follow(s, p.pieces[s.last]) // another guest may have had that piece listed since
		p.list(offset, s.tail)
	}
	p.follow(s, counted)
	if counted.listed && !counted.hot && int(counted.readers)*hotShare > p.guests {
		counted.hot, p.hot = true, append(p.hot, offset)
	}
	p.pieces[offset], s.last = counted, offset
}

// follow lets a scout extend the run that ends with a piece that it has read.
func (p *liveProfile) follow(s *scout, read livePiece) {
	if read.listed && !p.followed[read.place] {
		s.tail = int(read.place)
	}
}

// list adds a piece to the run that ends at tail. If other guests have taken that run elsewhere, the piece starts a new one.
func (p *liveProfile) list(offset int64, tail int) {
	back := 0
	if tail >= 0 && !p.followed[tail] {
		back, p.followed[tail] = len(p.listed)-tail, true
	}
	p.listed, p.back, p.followed = append(p.listed, offset), append(p.back, uint32(back)), append(p.followed, false)
}
