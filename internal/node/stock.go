package node

import (
	"os"
	"sync"
	"time"

	"swarmboot/internal/swarm/grid"
)

const (
	// quietFill is how long a host that has taken pieces outside a storm still counts as empty.
	// Such pieces are mostly a new release's, whose storm is about to begin.
	quietFill = 30 * time.Second
	// fillingTime outlasts the moments in which the hosts of a new farm stop counting as empty, one after another.
	fillingTime = 5 * time.Second
)

// stock follows a host that started with no cache through the states of grid.Stock. Each step may move shares, so none is taken in a storm.
type stock struct {
	mu      sync.Mutex
	state   grid.Stock
	since   time.Time // when it last had no piece, or changed its state
	wasBusy bool      // while it had pieces
}

func newStock(cacheDir string) *stock {
	if files, _ := os.ReadDir(cacheDir); len(files) > 0 { // a folder that cannot be read is as good as empty
		return &stock{}
	}
	return &stock{state: grid.Empty, since: time.Now()}
}

// observe returns the state. It is called about once a second.
func (s *stock) observe(hasPieces, busy bool) grid.Stock {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !hasPieces:
		s.since = time.Now()
	case busy:
		s.wasBusy = true
	case s.state == grid.Empty && (s.wasBusy || time.Since(s.since) >= quietFill):
		s.state, s.since = grid.Filling, time.Now()
	case s.state == grid.Filling && time.Since(s.since) >= fillingTime:
		s.state = grid.Stocked
	}
	return s.state
}
