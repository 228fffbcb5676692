package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/retry"
)

// who first has the log take the news of the hosts that it finds down, which would otherwise bring them back once they are forgotten.
func (o *Origin) who(r *http.Request, who originapi.Who) (hosts []originapi.KnownHost, _ error) {
	if who.SilentFor > 0 {
		o.awaitHosts(r.Context())
	}
	clock := o.catalog.Clock()
	live, _ := o.catalog.Live()
	spared, _ := o.catalog.Spared()
	records := slices.Concat(live, spared)
	for id, host := range o.catalog.Hosts() {
		named := who.Name != "" && (id == who.Name || host.Addr == who.Name)
		if !named && (who.SilentFor <= 0 || host.HasLeft() || host.Silence(clock) < who.SilentFor) {
			continue
		}
		known := originapi.KnownHost{ID: id, Addr: host.Addr, Version: host.Version, Up: o.fleet.IsUp(id)}
		for _, digest := range host.Uses {
			name := digest.String()[:catalog.ShortDigest]
			if i := slices.IndexFunc(records, func(r store.Record) bool { return r.Digest == digest }); i >= 0 {
				name = records[i].Name
			}
			known.Images = append(known.Images, name)
		}
		hosts = append(hosts, known)
	}
	if len(hosts) > 0 {
		ctx, cancel := context.WithTimeout(r.Context(), majorityTimeout)
		defer cancel()
		_ = o.report(ctx) // the other origins may be a majority without this one
	}
	return hosts, nil
}

func (o *Origin) forget(r *http.Request, gone originapi.Forgetting) (was originapi.Forgotten, err error) {
	was.Origin = o.awaitsMember(gone.Addr)
	if !was.Origin {
		was.Host = o.fleet.Unlist(gone.Addr)
		return was, nil
	} else if !gone.Checked {
		return was, errOldCommand
	}
	err = o.forgetMember(r.Context(), gone)
	was.HistoryLost = o.catalog.CheckHistory() != nil
	return was, err
}

// replace is asked of the new member itself.
func (o *Origin) replace(r *http.Request, _ struct{}) (none struct{}, _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), proposeTimeout)
	defer cancel()
	if err := o.farm.Replace(ctx); err != nil {
		return none, retry.Later(err)
	}
	serve.Audit(r.Context(), o.log, "this member has taken over its vote")
	return none, nil
}

func (o *Origin) isMember(addr string) bool {
	_, listed := o.catalog.Summary().Members[addr]
	return addr != "" && (listed || slices.ContainsFunc(o.farm.Status().Seats, func(seat raftlog.Seat) bool { return seat.Addr == addr }))
}

func (o *Origin) awaitsMember(addr string) bool {
	status := o.farm.Status()
	return o.isMember(addr) || slices.Contains(status.Awaited, addr) || slices.Contains(status.Away, addr)
}

// checkOff fails if this origin can reach the member at an address.
func (o *Origin) checkOff(ctx context.Context, addr string) error {
	switch who, err := o.peers.control(addr).Identify(ctx); {
	case err == nil && o.isMember(addr) && who.Self != addr && (who.Run == o.farm.run || o.isMember(who.Self)):
		return nil // its name now leads to another member
	case err == nil:
		return fmt.Errorf("%s is running; stop it first", addr)
	case ctx.Err() != nil:
		return ctx.Err()
	case !errors.Is(err, originclient.ErrSilent):
		return fmt.Errorf("%s may be running; stop it first: %w", addr, err)
	}
	return nil
}

// mayForget is asked of every origin before any acts, since each sees only its own part of the network.
func (o *Origin) mayForget(r *http.Request, gone originapi.Forgetting) (none struct{}, _ error) {
	if !o.awaitsMember(gone.Addr) {
		return none, nil
	}
	addrs, self := []string{gone.Addr}, o.farm.Status().Self
	if gone.Force { // It would go on without every member that it cannot reach.
		addrs = append(addrs, slices.DeleteFunc(gone.Running, func(addr string) bool { return addr == self || !o.awaitsMember(addr) })...)
	}
	_, err := originclient.AtOnce(addrs, func(addr string) (struct{}, error) {
		if addr == gone.Addr {
			return none, o.checkOff(r.Context(), addr)
		} else if _, err := o.peers.control(addr).Identify(r.Context()); err != nil {
			return none, fmt.Errorf("it cannot reach %s, which is running, so --force would split the farm: mend the network, or stop one of the two", addr)
		}
		return none, nil
	})
	return none, err
}

func (o *Origin) forgetMember(ctx context.Context, gone originapi.Forgetting) error {
	timeout := majorityTimeout
	if gone.Force {
		timeout += proposeTimeout
	}
	// Before the log, either origin could make a change alone, and no host has a receipt that would show its loss. So a founding
	// without one of them begins with lost history.
	if gone.Force && !o.farm.Status().HasLog && slices.Contains(o.farm.olderPeers, gone.Addr) {
		unknown := &catalog.Receipt{Farm: o.catalog.Farm(), Pardons: 1}
		o.farm.shown.Store(unknown)
		defer func() {
			if !o.farm.Status().HasLog {
				o.farm.shown.CompareAndSwap(unknown, nil)
			}
		}()
	}
	unseating, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := o.farm.Forget(unseating, gone.Addr, gone.Force); errors.Is(err, raftlog.ErrNoMajority) && !gone.Force {
		return retry.Later(fmt.Errorf("%w. If the members that do not answer are off, and stay off until this is done, add --force. "+
			"That gives up any change which only they have", err))
	} else if errors.Is(err, raftlog.ErrNoMajority) || errors.Is(err, raftlog.ErrUnknown) {
		return o.explain(err)
	} else if err != nil {
		return err
	}
	_, err := o.propose(ctx, catalog.Command{ForgetMember: gone.Addr, By: serve.AuthorOf(ctx)})
	return err
}
