package overlay

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	firstPace    = 32 * time.Millisecond // the rest for a whole slack of writes, while all headroom is left: too short to notice
	shortestRest = time.Millisecond      // shorter ones are added up, since a sleep would overrun them
	longestRest  = 25 * time.Millisecond // for one write, so that a queue of 64 still drains within 2 s
)

// pacer slows a guest that outruns maintenance. Many short rests then take the place of one wait
// for the whole pass, whose length grows with the map.
type pacer struct {
	maintaining atomic.Bool

	mu   sync.Mutex // held while resting, so that a guest gains nothing by writing in parallel
	debt time.Duration
}

// rest delays a write that costs that share of the slack, the longer the more of the headroom is gone.
// The rate falls with the square of what is left, which therefore lasts for a pass of any length.
func (p *pacer) rest(share, headroom float64) {
	if headroom >= 1 || headroom <= 0 || !p.maintaining.Load() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.debt += time.Duration(min(float64(firstPace)*share/(headroom*headroom), float64(longestRest)))
	if p.debt >= shortestRest && p.maintaining.Load() {
		time.Sleep(p.debt)
	}
	p.debt %= shortestRest
}
