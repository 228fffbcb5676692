package simulate

import (
	"slices"

	"swarmboot/internal/lab/sim"
	"swarmboot/internal/lab/synth"
)

// A release rewrites files, which are runs of about this many pieces.
const piecesAFile = 16

// past is what a warm farm had of one piece before the storm.
type past struct {
	old     bool // the farm had it, and so each rack's delegate holds it
	planned bool // every host that boots the image holds it too
	image   uint8
}

// pastOf describes an image's pieces and pages, by number. Only the first image has had a new release, whose pages are all new.
func pastOf(g *guide, image int) []past {
	pieces := make([]past, g.pieces())
	for _, ref := range slices.Concat(g.opening.Plan, g.opening.Idle) {
		pieces[sim.NumberOf(ref.Name)-g.first].planned = true
	}
	for i := range pieces {
		changed := synth.ChangedShare
		if pieces[i].planned {
			changed = synth.HotChanged
		}
		rewritten := i >= len(g.entries) || float64(synth.Mix(uint64(i/piecesAFile))%1000) < 1000*changed
		pieces[i].old, pieces[i].image = image > 0 || !rewritten, uint8(image)
	}
	return pieces
}

// warm gives every host but the empty ones what it would hold from earlier storms.
func (s *storm) warm(farm *sim.Farm) {
	var pieces []past
	for image, g := range s.guides {
		pieces = append(pieces, pastOf(g, image)...)
	}
	for host, m := range s.shape.Hosts {
		if m.Empty {
			continue
		}
		booted, inShare := s.workload.ImagesOn(host), farm.Share(host)
		farm.Preload(host, func(number int, key uint64) bool {
			p := pieces[number]
			return p.old && (p.planned && slices.Contains(booted, int(p.image)) || inShare(key))
		})
	}
	farm.AnnounceEmpty()
}
