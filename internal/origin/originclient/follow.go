package originclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/grid"
)

const (
	reportPeriod = time.Second      // while the report changes
	repeatPeriod = 30 * time.Second // while it does not
	savePeriod   = 2 * time.Second  // of the host's identity, for changes that nobody waits for
)

// checkInBackoff paces a host that cannot check in. A farm of up to 10,000 hosts then tries each origin at most some 13,000 times a second.
func checkInBackoff(hosts int) retry.Backoff {
	first := min(max(20*time.Millisecond, time.Duration(hosts)*100*time.Microsecond), time.Second)
	return retry.Backoff{Pause: first, Max: time.Second, Growth: 1.25}
}

// Follower is a host's side of Follow. Any of its functions may be nil.
type Follower struct {
	Self grid.Member
	// Known is the roster from before a restart. It stands until an origin knows better.
	Known []grid.Member
	// Report is called about once a second for each origin, perhaps concurrently.
	Report func() originapi.Report
	// Heard may be nil.
	Heard HeardTimes
	// OnRoster receives each new roster, sorted by address, with Self always up. It may keep the slice.
	OnRoster func([]grid.Member)
	// OnImages receives the newest images, oldest first, when an origin first speaks and whenever they change.
	OnImages func([]store.Record)
	// OnOrder receives each WarmOrder, perhaps more than once and concurrently.
	OnOrder func(originapi.WarmOrder)
	// OnPreview likewise receives each Preview.
	OnPreview func(originapi.Preview)
	// OnRevocation is called, perhaps concurrently, when the client's ring has learned of a revoked key.
	OnRevocation func()
	Identifies   bool // as in Hello
	// OnStorm hears when a storm begins and ends.
	OnStorm func(on bool)
	// OnPlacing likewise hears of Update.Placing.
	OnPlacing func(on bool)
	// OnAsk answers an origin, perhaps concurrently. ctx ends with the check-in.
	OnAsk   func(ctx context.Context, ask originapi.Ask) originapi.Reply
	Log     *slog.Logger
	StandIn StandIn // nil on a real host
}

// A StandIn keeps the roster in a host's place, so that one process can measure an origin with thousands of hosts.
type StandIn interface {
	Sums() originapi.RosterSums
	// Skim takes the members out of a check-in's updates.
	Skim(updates io.Reader) io.Reader
}

// Follow checks in with every origin, and keeps trying those that are down, until ctx ends.
// The origins then mark the host Down. OnRoster and OnImages are called one at a time.
func (c *Client) Follow(ctx context.Context, f Follower) {
	f.Log = cmp.Or(f.Log, slog.Default())
	host := &following{Follower: f, client: c, merged: newMerger(f)}
	host.unheard.Store(int32(len(c.origins)))
	var all sync.WaitGroup
	for _, origin := range c.origins {
		all.Go(func() { host.follow(ctx, origin) })
	}
	host.keepSaved(ctx)
	all.Wait()
}

// following is one call of Follow.
type following struct {
	Follower
	client *Client
	merged *merger
	// unheard counts the origins that have yet to welcome this run.
	unheard atomic.Int32
}

// keepSaved saves the host's identity as it changes, and once more after ctx has ended.
func (f *following) keepSaved(ctx context.Context) {
	tick := time.NewTicker(savePeriod)
	defer tick.Stop()
	for failing, ended, changed := false, false, f.client.host.Changed(); !ended; {
		select {
		case <-tick.C:
		case <-changed:
		case <-ctx.Done():
		}
		ended, changed = ctx.Err() != nil, f.client.host.Changed()
		err := f.client.host.Save()
		if err != nil && !failing {
			f.Log.Warn("gc spares this host's images until it can save its identity", "err", err)
		}
		failing = err != nil
	}
}

func (f *following) follow(ctx context.Context, origin string) {
	backoff, complaint, told := checkInBackoff(0), "", new(heardReports)
	if f.Heard != nil {
		told.heard, told.onHeard = f.Heard.HeardBy(origin), func(before time.Time) { f.Heard.NoteHeard(origin, before) }
	}
	heard := sync.OnceFunc(func() {
		left := f.unheard.Add(-1)
		if left == 0 {
			f.client.host.Accepted()
		}
	})
	returning := false
	for {
		if f.Heard != nil {
			told.detached = f.Heard.HeardBy(origin)
		}
		err := f.checkIn(ctx, origin, returning, told, func() {
			heard()
			returning = true
			if complaint != "" {
				f.Log.Info("checked in", "origin", origin)
			}
			complaint = ""
			f.client.absent.Delete(origin)
		})
		if ctx.Err() != nil {
			return
		}
		f.merged.lose(origin)
		f.client.absent.Store(origin, err)
		if complaint == "" { // this is the first failure in a row
			_, sums := f.roster()
			backoff = checkInBackoff(sums.Up)
		}
		if kind := failureKind(err); kind != complaint {
			complaint = kind
			f.Log.Warn("cannot check in; trying again", "err", err)
		}
		if pause := backoff.Next(); !retry.Sleep(ctx, pause/2+rand.N(pause/2)) {
			return
		}
	}
}

func (f *following) roster() ([]grid.Member, originapi.RosterSums) {
	if f.StandIn != nil {
		return nil, f.StandIn.Sums()
	}
	return f.merged.summed()
}

func (f *following) hello(origin string, returning bool, sums originapi.RosterSums) originapi.Hello {
	caller := f.client.host.Statement()
	hello := originapi.Hello{Self: f.Self, Run: caller.Run, Caller: caller, Origins: f.client.origins, Roster: sums, Identifies: f.Identifies}
	if f.Report != nil {
		report := f.Report()
		hello.Self.Drain, hello.Self.Mbit, hello.Self.Stock = report.Drain, report.Mbit, report.Stock
	}
	listed, _ := f.client.drains.Load(origin)
	listedDrain, _ := listed.(grid.Drain)
	hello.Returning = returning && listedDrain == hello.Self.Drain
	for _, known := range f.client.host.Attachable() {
		hello.Knows = append(hello.Knows, known.Name)
	}
	return hello
}

// checkIn runs one check-in until it breaks.
func (f *following) checkIn(ctx context.Context, origin string, returning bool, told *heardReports, welcomed func()) error {
	host := f.client.host
	if err := host.ReadyToSpeak(); err != nil {
		return err
	}
	trust := f.client.ring.Trust()
	roster, sums := f.roster()
	hello := f.hello(origin, returning, sums)
	if hello.Caller.Left {
		_ = f.shareRevocations(ctx, origin, nil) // It still answers peers. The next try repeats this.
		return catalog.ErrLeft
	}
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outgoing, pulses := io.Pipe()
	context.AfterFunc(ctx, func() { outgoing.Close() })
	sender.Go(func() { _ = json.NewEncoder(pulses).Encode(hello) }) // the request reports any failure
	body, err := f.client.post(ctx, origin, originapi.PathCheckIn, outgoing)
	if errors.Is(err, originapi.ErrCloned) {
		host.Renew(hello.Caller.ID)
	}
	if err != nil {
		return err
	}
	defer body.Close()
	messages := originapi.ReadMessages(body, originapi.MaxReply)
	if f.StandIn != nil {
		messages = originapi.ReadMessages(f.StandIn.Skim(body), originapi.MaxReply)
	}
	var welcome originapi.Welcome
	if err := messages.Next(&welcome); err != nil {
		return f.client.unreachable(origin, err)
	}
	f.heed(welcome)
	welcomed()
	replies := make(chan *originapi.Reply)
	sender.Go(func() {
		defer pulses.Close()
		f.sendPulses(ctx, json.NewEncoder(pulses), hello.Caller.ID, told, f.client.reportDue(origin), replies)
	})
	sender.Go(func() { f.awaitNewTrust(ctx, trust); cancel() })
	var tried revocationSums
	var bulletin catalog.Bulletin
	for {
		var update originapi.Update
		if err := messages.Next(&update); err != nil {
			return f.client.unreachable(origin, err)
		}
		if update.Ask != nil {
			sender.Go(func() { f.answer(ctx, *update.Ask, replies) })
			continue
		}
		if update.Kept != nil {
			update.Members = append(update.Members, update.Kept.Pick(roster)...)
		}
		if err := f.matchRevocations(ctx, origin, update.Revoked, &tried); err != nil {
			return err
		}
		if err := host.Keep(update.Receipt); err != nil {
			return err
		}
		if update.Trash != nil {
			host.Heed(origin, *update.Trash)
		}
		if len(update.Images)+len(update.Unlisted)+len(update.Tags) > 0 || update.Receipt.Farm != "" {
			bulletin = bulletin.With(catalog.Bulletin{Receipt: update.Receipt, Images: update.Images, Tags: update.Tags}, update.Unlisted)
			host.Hear(hello.Caller.ID, bulletin)
		}
		for _, member := range update.Members {
			if member.Addr == f.Self.Addr {
				f.client.drains.Store(origin, member.Drain)
			}
		}
		f.merged.apply(origin, update)
		for _, preview := range update.Previews {
			if f.OnPreview != nil {
				f.OnPreview(preview)
			}
		}
		for _, order := range update.Orders {
			if f.OnOrder != nil {
				f.OnOrder(order)
			}
		}
	}
}

func (f *following) answer(ctx context.Context, ask originapi.Ask, replies chan<- *originapi.Reply) {
	var reply originapi.Reply
	if f.OnAsk != nil {
		reply = f.OnAsk(ctx, ask)
	}
	reply.Number = ask.Number
	select {
	case replies <- &reply:
	case <-ctx.Done():
	}
}

func (f *following) heed(welcome originapi.Welcome) {
	f.client.host.Welcome(welcome.Receipt)
	f.client.host.Pass(welcome.Version)
	f.client.host.Refuse(welcome.Removed)
	if welcome.Clash {
		f.Log.Error("another host has this one's address, so peers cannot reach both: give each its own with --advertise", "addr", f.Self.Addr)
	}
	if welcome.Origins > len(f.client.origins) {
		f.Log.Error("the swarm may be split: --origins must name every origin by an address of its own, with no load balancer",
			"named", len(f.client.origins), "origins", welcome.Origins)
	}
}

// sendPulses sends a statement as soon as it changes, and a report once a period or when it is due.
// It ends if the host takes a new ID, or once it has said that it has left.
func (f *following) sendPulses(ctx context.Context, to *json.Encoder, id string, told *heardReports, reportDue <-chan struct{}, replies <-chan *originapi.Reply) {
	tick := time.NewTicker(reportPeriod)
	defer tick.Stop()
	told.checkedIn()
	var said uint64
	var reply *originapi.Reply
	var reported originapi.Report
	var sent time.Time
	for due := true; ; {
		changed, now := f.client.host.Changed(), f.client.host.Statement()
		pulse := originapi.Pulse{Reply: reply}
		reply = nil
		if now.Version != said {
			said, pulse.Statement = now.Version, &now.Statement
		}
		if due && f.Report != nil {
			report := told.unheard(f.Report())
			if change := report.FreeBytes - reported.FreeBytes; max(change, -change) < reported.FreeBytes/100 {
				reported.FreeBytes = report.FreeBytes // a disk's free space always drifts, and that alone is not worth a report
			}
			if !reflect.DeepEqual(report, reported) || time.Since(sent) > repeatPeriod {
				reported, sent, pulse.Report = report, time.Now(), &report
				report.Dated = sent // which is no change
			}
		}
		if now.ID != id || pulse != (originapi.Pulse{}) && to.Encode(pulse) != nil || now.Left {
			return
		}
		if pulse.Report != nil {
			told.sent = pulse.Report.Totals()
		}
		select {
		case <-tick.C:
			due = true
			told.tick()
		case <-reportDue:
			due = true
		case <-changed:
			due = false
		case reply = <-replies:
			due = false
		case <-ctx.Done():
			return
		}
	}
}

// ReportNow has Follow send the host's report without waiting for its period, because someone is waiting for what it says.
func (c *Client) ReportNow() {
	for _, origin := range c.origins {
		select {
		case c.reportDue(origin) <- struct{}{}:
		default:
		}
	}
}

func (c *Client) reportDue(origin string) chan struct{} {
	due, _ := c.reports.LoadOrStore(origin, make(chan struct{}, 1))
	return due.(chan struct{})
}
