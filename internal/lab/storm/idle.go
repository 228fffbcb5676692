package storm

import (
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/retry"
)

// settling outlasts the links that nodes made while their rosters were partial.
const settling = 35 * time.Second

// Idle is the mean cost of a node that has no VM, and of an origin of such nodes.
type Idle struct {
	Node   Cost `json:"node"`
	Origin Cost `json:"origin"`
}

// Cost is the mean over some daemons.
type Cost struct {
	Cores       float64 `json:"cores"`
	Sent        float64 `json:"sent_bytes_per_s"` // with headers; 0 on loopback
	RSS         float64 `json:"rss"`
	Descriptors float64 `json:"descriptors"`
}

func (i Idle) String() string { return fmt.Sprintf("a node %v; an origin %v", i.Node, i.Origin) }

func (c Cost) String() string {
	return fmt.Sprintf("%.2f%% of a core, %.0f B/s sent, %.0f MB, %.0f descriptors", 100*c.Cores, c.Sent, c.RSS/1e6, c.Descriptors)
}

func (s *storm) idle(ctx context.Context) (*Idle, error) {
	s.Say("idling for %v, after %v to settle", s.Idle, settling)
	retry.Sleep(ctx, settling)
	var idle Idle
	other := make(chan error)
	go func() { other <- idle.Origin.measure(ctx, s.rig.Origins, s.Idle) }()
	return &idle, errors.Join(idle.Node.measure(ctx, s.rig.Hosts, s.Idle), <-other)
}

func (c *Cost) measure(ctx context.Context, machines rig.Group, period time.Duration) error {
	end := time.Now().Add(period)
	before, err := meanUse(machines)
	retry.SleepUntil(ctx, end)
	after, laterErr := meanUse(machines)
	*c = Cost{(after.Cores - before.Cores) / period.Seconds(), (after.Sent - before.Sent) / period.Seconds(), after.RSS, after.Descriptors}
	return errors.Join(err, laterErr)
}

// meanUse gives Cores and Sent as totals so far. It reads /proc alone, and so wakes no daemon.
func meanUse(machines rig.Group) (mean Cost, err error) {
	share := 1 / float64(len(machines))
	for _, m := range machines {
		usage, err := m.Usage()
		if err != nil {
			return mean, fmt.Errorf("%s: %w", m.Name, err)
		}
		mean.Cores += share * usage.CPU
		mean.RSS += share * float64(usage.RSS)
		mean.Descriptors += share * float64(usage.Descriptors)
		sent, err := m.Sent()
		if err != nil {
			return mean, fmt.Errorf("%s: %w", m.Name, err)
		}
		mean.Sent += share * float64(sent)
	}
	return mean, nil
}
