package originclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	// quorumGrace is how long a command that has enough origins waits for the rest.
	quorumGrace = time.Second
	// joinTimeout is how long an origin that has just started gets to enter the log.
	joinTimeout = 3 * time.Second
)

// A Quorum is the origins that answered a command.
type Quorum struct {
	*Client                               // has only those
	who     map[string]originapi.Identity // by address
	named   []string                      // every address that the operator gave
	least   int                           // how many the command needs; 0 = every origin
	refusal error                         // of an origin that runs and takes no part, such as one of another release
}

// Expect adds addresses that the operator has given for the farm's origins, and that this client does not call.
// A farm makes its first change only if they are all its members.
func (c *Client) Expect(origins []string) { c.expected = origins }

// convene finds the origins that answer, and fails if they are fewer than least. With 0 it needs all.
func (c *Client) convene(ctx context.Context, least int, purpose originapi.Purpose) (Quorum, error) {
	path := originapi.PathIdentify
	if least > 0 {
		path += "?" + originapi.Optional
	}
	who, err := sortOut(gather(ctx, c, path, purpose, cmp.Or(least, len(c.origins)), func(originapi.Identity) grace { return grace{Duration: quorumGrace} }))
	for _, origin := range c.origins {
		if shutOut := who[origin].ShutOut; len(shutOut) > 0 && len(c.ring.LearnQuietly(shutOut)) > 0 {
			return c.convene(ctx, least, purpose) // now without any origin that has such a key
		} else if who[origin].Witness {
			return Quorum{}, fmt.Errorf("%w: %s is a witness, which belongs only in --peers", originapi.ErrRefused, origin)
		}
	}
	if err != nil && (least == 0 || len(who) < least) {
		return Quorum{}, err
	}
	q := Quorum{c.only(who), who, slices.Concat(c.origins, c.expected), least, nil}
	if errors.Is(err, originapi.ErrRefused) {
		q.refusal = errors.New(err.Error())
	}
	q.optional = least > 0
	for _, origin := range c.origins {
		if q.Has(origin) {
			c.absent.Delete(origin)
		} else {
			c.absent.Store(origin, cmp.Or(err, context.DeadlineExceeded))
		}
	}
	if q.Copies() < least {
		return q, cmp.Or(err, fmt.Errorf("%d origins are needed, and the addresses lead to only %d", least, q.Copies()))
	}
	return q, q.checkUnbalanced(ctx)
}

// Apart returns a client with connections of its own, for requests that end with ctx. It needs no Close.
func (q Quorum) Apart(ctx context.Context) *Client {
	second := q.only(q.who)
	second.transport = q.transport.Clone()
	context.AfterFunc(ctx, second.transport.CloseIdleConnections)
	return second
}

// checkUnbalanced fails if a second connection to an address leads to another origin.
func (q Quorum) checkUnbalanced(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, quorumGrace)
	defer cancel()
	again, _ := askEach[originapi.Identity](ctx, q.Apart(ctx), originapi.PathIdentify, originapi.Purpose{}) // the command itself meets any failure
	for origin, who := range again {
		if who.Run != q.who[origin].Run {
			return retry.Later(fmt.Errorf("origin %s has just restarted, or its address leads to several origins: give each its own, with no load balancer", origin))
		}
	}
	return nil
}

// only returns a view of a client that has some of its origins. It needs no Close.
func (c *Client) only(origins map[string]originapi.Identity) *Client {
	some := slices.DeleteFunc(c.Origins(), func(origin string) bool { return origins[origin].Run == "" })
	return &Client{origins: some, ring: c.ring, transport: c.transport, optional: c.optional, life: c.life}
}

// Has reports whether an origin is among them.
func (q Quorum) Has(origin string) bool { return q.who[origin].Run != "" }

// Without returns the quorum of a command that treats some origins as silent.
func (q Quorum) Without(origins map[string]bool) Quorum {
	q.who = maps.Clone(q.who)
	maps.DeleteFunc(q.who, func(origin string, _ originapi.Identity) bool { return origins[origin] })
	q.Client = q.only(q.who)
	return q
}

// Copies counts an origin once, even if it was named by two addresses.
func (q Quorum) Copies() int {
	runs := map[string]bool{}
	for _, who := range q.who {
		runs[who.Run] = true
	}
	return len(runs)
}

// A Meeting is the farm as a majority has just confirmed it, and the origin that said so first.
type Meeting struct {
	catalog.Summary
	Origin string
}

// meet fails unless the farm can make a change now, and the command's origins are its own.
func (q Quorum) meet(ctx context.Context, occasion originapi.Occasion) (Meeting, error) {
	for began := time.Now(); ; {
		summaries, err := askAny[catalog.Summary](ctx, q.Client, originapi.PathMeet, occasion, grace{})
		if err != nil {
			return Meeting{}, errors.Join(q.refusal, err)
		}
		first := slices.Min(slices.Collect(maps.Keys(summaries)))
		m := Meeting{summaries[first], first}
		err = cmp.Or(q.checkReleases(m), q.checkMembers(ctx, m))
		if !errors.Is(err, errStranger) || time.Since(began) > joinTimeout || !retry.Sleep(ctx, 50*time.Millisecond) {
			return m, err
		}
		now, _ := askEach[originapi.Identity](ctx, q.Client, originapi.PathIdentify, originapi.Purpose{}) // one that fails stays as it was
		for origin, who := range now {
			if who.Run == q.who[origin].Run {
				q.who[origin] = who
			}
		}
	}
}

// checkReleases fails if an origin is older than 0.6.0. Its farm's log then has no format, and it does not count the farm's origins.
func (q Quorum) checkReleases(m Meeting) error {
	for _, origin := range q.origins {
		if who := q.who[origin]; m.Format == 0 && who.Origins == 0 && !who.Waking {
			return fmt.Errorf("%s: %w, older than 0.6.0, and would ignore part of this command: upgrade it", origin, originapi.ErrOtherRelease)
		}
	}
	return nil
}

// leadsToMember reports whether an address is a member's, perhaps spelled in another way.
func (q Quorum) leadsToMember(ctx context.Context, m Meeting, addr string) bool {
	if _, listed := m.Members[addr]; listed {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, quorumGrace)
	defer cancel()
	who, err := call[originapi.Identity](ctx, q.Client, addr, originapi.PathIdentify, originapi.Purpose{})
	return err == nil && m.Members[who.Self].Run == who.Run
}

func otherFarm(origin, than string) error {
	return fmt.Errorf("origin %s is %w than %s, as when its store is from before a rebuild: start the wrong one on an empty folder", origin, catalog.ErrOtherFarm, than)
}

var errStranger = errors.New("is no member of the farm")

// checkMembers fails if a command has reached an origin that is no member, or needs every origin and has missed one.
func (q Quorum) checkMembers(ctx context.Context, m Meeting) error {
	stranger := func(addr string) error {
		return retry.Later(fmt.Errorf("%s %w of origin %s, or has yet to join it: give every origin and witness the whole list in --peers", addr, errStranger, m.Origin))
	}
	reached := map[string]bool{}
	for _, origin := range q.origins {
		who := q.who[origin]
		member, listed := m.Members[who.Self]
		if who.Farm.Excludes(m.Farm) {
			return otherFarm(origin, m.Origin)
		} else if _, rejoining := m.Members[origin]; rejoining && who.Waking && q.least > 0 {
			continue // the others are a majority, and it can only follow them
		} else if (len(m.Members) > 1 || who.Run != q.who[m.Origin].Run) && (!listed || who.Self == "" && member.Run != who.Run || member.Witness) {
			return stranger(origin)
		}
		reached[who.Self] = true
	}
	for _, addr := range q.named { // an origin on an empty disk must not begin a farm beside the one that the operator means
		if m.Farm == "" && !q.Has(addr) && !q.leadsToMember(ctx, m, addr) {
			return fmt.Errorf("this change would begin a new farm, and %w", stranger(addr))
		}
	}
	for _, addr := range slices.Sorted(maps.Keys(m.Members)) {
		if q.least == 0 && len(m.Members) > 1 && !m.Members[addr].Witness && !reached[addr] {
			return retry.Later(fmt.Errorf("the command needs every origin, and does not name %s: add it or, if it is gone for good, run `swarmboot forget %[1]s`", addr))
		}
	}
	return nil
}
