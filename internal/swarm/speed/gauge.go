// Package speed finds out how fast a host can send, which decides its share of its row's work.
//
// A trial sends filler to a few hosts of the row at once, for a moment. It can only understate the link's speed: the
// receivers may be slow, or other traffic may be in the way. So the estimate is the best of the last few trials, and a trial in which
// processors were the limit counts only if it was fast even so. Trials run only just after the row has grown, as when the host
// joins it, and just after a storm, so a quiet farm stays quiet.
// The estimate is told to the farm only when it has changed much, since that may move shares.
//
// journal/measured-speed.md has the designs that lost.
package speed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

const (
	// receivers is how many hosts a trial sends to, so that one or two slow ones do not spoil it.
	receivers = 3
	// remembered is how many rounds, each of two trials, the estimate is the best of.
	remembered = 3
	// The pause after a round doubles from the first to the last while the estimate is in doubt, and is the last otherwise.
	firstPause, lastPause = 200 * time.Millisecond, 10 * time.Minute
)

// Config connects a Gauge to its host.
type Config struct {
	Known int // the estimate from before a restart, or 0
	View  func() grid.View
	// Trial returns the speed in megabits a second at which the host sent to the given others, or 0 if it cannot tell.
	Trial func(ctx context.Context, addrs []string) int
	// Busy reports whether guests may need the network.
	Busy     func() bool
	OnChange func(mbit int)
}

// Gauge keeps a host's estimate.
type Gauge struct {
	config    Config
	mbit      atomic.Int64
	occasions occasions
	recent    []int // the results of the latest rounds
}

// New returns a gauge that does nothing until Run.
func New(config Config) *Gauge {
	g := &Gauge{config: config, occasions: occasions{changed: make(chan struct{}, 1)}}
	if config.Known > 0 {
		g.mbit.Store(int64(config.Known))
		g.recent = []int{config.Known}
	}
	return g
}

// Mbit returns the estimate, or 0 if there is none.
func (g *Gauge) Mbit() int { return int(g.mbit.Load()) }

// Notice must follow each change of the roster, and of what Config.Busy reports.
func (g *Gauge) Notice() { g.occasions.notice(len(g.config.View().Row()), g.config.Busy()) }

// Run measures until ctx ends.
func (g *Gauge) Run(ctx context.Context) {
	g.Notice()
	var dueAt time.Time
	for round, pause := 0, firstPause; ; {
		wanted := func() bool { // in a row of under three hosts, speeds change no share
			return len(chooseReceivers(g.config.View(), 0)) >= 2 && (g.inDoubt() || time.Now().After(dueAt))
		}
		if !g.occasions.await(ctx, wanted) {
			return
		}
		// A host that joins in a storm must not keep a wrong share throughout it.
		if !g.config.Busy() || round < remembered && g.inDoubt() {
			g.note(max(g.trial(ctx, 2*round), g.trial(ctx, 2*round+1)))
			dueAt = time.Now().Add(lastPause/2 + rand.N(lastPause))
		}
		// Hosts that started together must not all make their later trials together.
		retry.Sleep(ctx, pause/2+rand.N(pause))
		round, pause = round+1, min(2*pause, lastPause)
		if !g.inDoubt() {
			pause = firstPause
		}
	}
}

// inDoubt reports that there is no estimate, that it costs the host some of its share, or that the latest round speaks against it.
func (g *Gauge) inDoubt() bool {
	return g.Mbit() == 0 || g.config.View().Lags(g.Mbit()) || differ(g.Mbit(), g.recent[len(g.recent)-1])
}

func (g *Gauge) trial(ctx context.Context, number int) int {
	return g.config.Trial(ctx, chooseReceivers(g.config.View(), number))
}

// chooseReceivers takes the live hosts that follow this one in its row, those that keep its pace first.
// So when all make a trial at once, each receives from as many as it sends to. Each trial starts further on.
func chooseReceivers(view grid.View, trial int) []string {
	row := view.Row()
	var fast, slow []string
	for i := range len(row) - 1 {
		switch m := row[(view.Position()+1+(trial*receivers+i)%(len(row)-1))%len(row)]; {
		case m.Down:
		case view.Lags(m.Mbit):
			slow = append(slow, m.Addr)
		default:
			fast = append(fast, m.Addr)
		}
	}
	all := slices.Concat(fast, slow)
	return all[:min(receivers, len(all))]
}

func (g *Gauge) note(mbit int) {
	if mbit == 0 {
		return
	}
	g.recent = append(g.recent[max(0, len(g.recent)+1-remembered):], mbit)
	if best := slices.Max(g.recent); differ(best, g.Mbit()) {
		g.mbit.Store(int64(best))
		g.config.OnChange(best)
	}
}

// differ reports that one speed is over a quarter more than the other.
func differ(a, b int) bool { return 4*max(a, b) > 5*min(a, b) }
