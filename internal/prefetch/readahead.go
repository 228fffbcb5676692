package prefetch

import (
	"swarmboot/internal/index"
	"swarmboot/internal/profile"
)

var (
	streamCount = int(profile.Knob("STREAMS", 64))
	aheadFirst  = int64(profile.Knob("FIRST", 256)) << 10
	aheadFree   = int64(profile.Knob("FREE", 256)) << 10
	aheadGain   = profile.Knob("GAIN", 4)
	aheadMax    = int64(profile.Knob("MAX", 2048)) << 10
	aheadSlack  = int64(profile.Knob("SLACK", 128)) << 10
	aheadBack   = profile.Knob("BEHIND", 0.5)
	lostAbove   = profile.Knob("LOST", 0.4)
	lostPace    = profile.Knob("PACE", 32)
	aheadNear   = int64(profile.Knob("NEAR", 0)) << 10
	aheadRare   = profile.Knob("AHEADRARE", 0)
)

// extent is a range of the image.
type extent struct{ start, end int64 }

// stream is a place in the image where a guest keeps reading.
type stream struct {
	extent       // read or prefetched
	hits   int64 // plain bytes read there, the first piece aside
}

// readAhead finds streams in one guest's first reads.
type readAhead struct {
	streams []stream // latest first
	offPlan float64  // the share of recent first reads that the plan lacked
}

// next returns what to prefetch after and before e.
func (r *readAhead) next(e index.Entry) (after, before extent) {
	read := extent{e.Offset, e.Offset + int64(e.Length)}
	s, at := stream{extent: read}, len(r.streams)
	for i, old := range r.streams {
		if read.start <= old.end+aheadSlack && read.end > old.start-aheadSlack {
			s, at = stream{old.extent, old.hits + int64(e.Length)}, i
			break
		}
	}
	if at == len(r.streams) && at < streamCount {
		r.streams = append(r.streams, s)
	}
	copy(r.streams[1:], r.streams[:min(at, len(r.streams)-1)])
	window := min(int64(2*float64(max(0, s.hits-aheadFree))), aheadMax)
	if r.offPlan > lostAbove {
		window = min(aheadFirst+int64(aheadGain*float64(s.hits)), aheadMax)
	}
	if s.end = max(s.end, read.end); s.end < read.end+window*3/4 {
		after = extent{s.end, read.end + window}
		s.end = after.end
	}
	back := int64(float64(window) * aheadBack)
	if s.start = min(s.start, read.start); s.start > max(0, read.start-back*3/4) {
		before = extent{max(0, read.start-back), s.start}
		s.start = before.start
	}
	r.streams[0] = s
	return after, before
}
