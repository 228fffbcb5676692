package prefetch

import (
	"time"

	"swarmboot/internal/image/index"
)

// Sizes are in plain bytes.
const (
	maxStreams  = 64        // bounds the search that each unplanned piece makes
	streamSlack = 128 << 10 // a read this close to a stream belongs to it: about two pieces
	maxWindow   = 1 << 20   // wider ones fetched more in vain, and were slower: see journal/resident-pieces.md
	nearWindow  = 512 << 10 // the part of a window that is urgent; making all of it urgent was slower
	// A quarter of a window is never read. So only as much is decoded as the stream has read, up to likelyWindow.
	likelyWindow = 128 << 10

	// A guest is lost while the plan lacks over lostShare of about its last lostMemory pieces. Remembering 128 changed nothing.
	lostShare  = 0.4
	lostMemory = 32
	// lostWindow is what follows even the first read of a stream, if the guest is lost. Half as much was no faster.
	lostWindow = 256 << 10
	// Files that are read together lie together. So where a plan explains the usual reads, a stream that begins further
	// than district from every other is a stray even if the guest is lost. journal/steering.md has the trials.
	district = 32 << 20
	// strayAllowance is how much more a stream must read before anything follows, if the guest is not lost.
	// Its reads are then probably private, and all waste crosses the origins' link.
	strayAllowance = 256 << 10
	// A guest that leaves a run of the live profile is not lost before its detourPieces-th piece elsewhere, for the same reason.
	detourPieces = 4
)

// extent is a range of the image. It is empty unless start < end.
type extent struct{ start, end int64 }

// stream is a place in the image where a guest keeps reading.
type stream struct {
	extent       // read or prefetched
	urgent int64 // where the last near extent ended
	likely int64 // where the last likely extent ended
	hits   int64 // bytes read there, the first piece aside
	scan   scan
	remote bool // it began outside every other stream's district
}

// readAhead finds streams among the reads of one guest that the plan lacks.
type readAhead struct {
	streams []stream // latest first
	offPlan float64  // the share of recent pieces that the plan lacked
	detour  int      // how many more pieces count as strays from a run of the live profile
	guided  bool     // the plan has known some piece
}

func (r *readAhead) note(planned bool) {
	r.offPlan -= r.offPlan / lostMemory
	if planned {
		r.guided = true
	} else {
		r.offPlan += 1.0 / lostMemory
	}
}

// next returns what to prefetch after e, the part of it that is worth decoding, and where a scan will soon need the index.
// Each end moves only in steps of a quarter of its reach or of maxWindow, which makes batches.
func (r *readAhead) next(e index.Entry, now time.Time, host scanLimits) (near, far, likely, indexed extent) {
	s := r.streamOf(e)
	window := min(2*max(0, s.hits-strayAllowance), maxWindow)
	r.detour = max(0, r.detour-1)
	if r.detour == 0 && r.offPlan > lostShare && (!s.remote || !r.guided) {
		window = min(lostWindow+s.hits, maxWindow)
	}
	window = max(window, s.scanWindow(e, now, host))
	near = advance(&s.urgent, e.End(), min(window, nearWindow))
	likely = advance(&s.likely, e.End(), min(window, s.hits, likelyWindow))
	s.end = max(s.end, s.urgent)
	if s.end < e.End()+window-min(window/4, maxWindow) {
		far = extent{s.end, e.End() + window}
		s.end = far.end
		if window > maxWindow {
			indexed = extent{far.end, far.end + 2*window}
		}
	}
	s.start = min(s.start, e.Offset)
	return near, far, likely, indexed
}

// advance moves a mark to reach bytes past a read's end, and returns what it passed. A mark that the guest has left starts again.
func advance(mark *int64, end, reach int64) (passed extent) {
	if *mark < end || *mark > end+nearWindow {
		*mark = end
	}
	if *mark < end+reach*3/4 {
		passed = extent{*mark, end + reach}
		*mark = passed.end
	}
	return passed
}

// streamOf moves e's stream to the front. A new one pushes out the oldest.
func (r *readAhead) streamOf(e index.Entry) *stream {
	s, at := stream{extent: extent{e.Offset, e.End()}, remote: true}, len(r.streams)
	for i, old := range r.streams {
		if e.Offset <= old.end+streamSlack && e.End() > old.start-streamSlack {
			s, at = old, i
			s.hits += int64(e.Length)
			break
		}
		if e.Offset <= old.end+district && e.End() > old.start-district {
			s.remote = false
		}
	}
	if at == len(r.streams) && at < maxStreams {
		r.streams = append(r.streams, s)
	}
	copy(r.streams[1:], r.streams[:at])
	r.streams[0] = s
	return &r.streams[0]
}
