package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/node/address"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/further"
	"swarmboot/internal/swarm/grid"
)

const (
	// How long a choice waits for names: as a rule, and at a restart, for which guests may be waiting.
	lookupTime  = 15 * time.Second
	restartTime = 250 * time.Millisecond
	// The machine's addresses are cheap to list. Routes and names change seldom, and every host would ask the name servers.
	addressPoll = time.Second
	routePoll   = time.Minute
	// familyTime is how long after the start the host's last address may yet come, if the machine has only the other family's.
	familyTime = 10 * time.Second
)

// locator works out the host's entry in the roster from the settings and the network. One goroutine uses it at a time.
type locator struct {
	config    *Config
	started   time.Time
	listening netip.AddrPort
	last      *records.Hint[string] // the address that last led to an origin
	seen      []address.Own         // at the last look
	looked    time.Time
	settled   bool // the last look found all that it needed
}

// location is a host's entry in the roster, and what its identity makes of that.
type location struct {
	self  grid.Member
	where identity.Location
}

func (n *Node) newLocator(listening *net.TCPAddr) *locator {
	at := netip.AddrPortFrom(listening.AddrPort().Addr().Unmap(), uint16(listening.Port))
	return &locator{config: &n.config, started: n.started, listening: at, last: records.OpenHint[string](vfs.OS, n.path("address.json"), n.log)}
}

// chooses reports whether the node picks its own address. The operator gives it otherwise.
func (l *locator) chooses() bool {
	return l.config.Advertise == "" && l.listening.Addr().IsUnspecified()
}

// first is locate for a node that is starting. That must succeed even while the origins' names do not resolve.
func (l *locator) first(ctx context.Context) (location, error) {
	if !l.chooses() {
		return l.locate(ctx, restartTime)
	}
	own, _ := address.List() // locate reports any failure
	last, _ := netip.ParseAddr(l.last.Get())
	return l.locate(ctx, startTime(own, last))
}

// startTime is how long a start waits for the origins' names. That is long only if the node has nothing else to choose by.
func startTime(own []address.Own, last netip.Addr) time.Duration {
	own = slices.DeleteFunc(slices.Clone(own), func(o address.Own) bool { return !o.Addr().IsGlobalUnicast() })
	if _, stays := (address.Survey{Own: own}).Find(last); stays || len(own) < 2 {
		return restartTime
	}
	return lookupTime
}

func (l *locator) locate(ctx context.Context, timeout time.Duration) (location, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	l.looked = time.Now()
	if l.chooses() {
		return l.choose(ctx)
	}
	addr, err := completeAddress(cmp.Or(l.config.Advertise, l.listening.String()), strconv.Itoa(int(l.listening.Port())))
	if err != nil {
		return location{}, err
	}
	self := grid.Member{Addr: addr, Site: l.config.Site, Rack: l.config.Rack}
	l.settled = true
	if self.Rack == "" {
		self.Rack = l.rackOf(ctx, addr)
	}
	return location{self, identity.Location{Addr: addr}}, nil
}

// rackOf returns the subnet of an address that the operator gave, or else the listener's.
func (l *locator) rackOf(ctx context.Context, addr string) string {
	ips := address.Resolve(ctx, addr)
	l.seen, _ = address.List() // without them there is no guess
	l.settled = len(ips) > 0
	s := address.Survey{Own: l.seen}
	if _, err := netip.ParseAddrPort(addr); err != nil && slices.ContainsFunc(ips, netip.Addr.IsLoopback) && l.listening.Addr().IsUnspecified() {
		// Debian gives a machine's own name a loopback address, which is not what peers find.
		s, _ = address.Look(ctx, l.config.Origins)
		return s.Choose(netip.Addr{}).Subnet()
	}
	slices.SortFunc(ips, netip.Addr.Compare) // a name server may give them in any order
	own, _ := s.Find(append(ips, l.listening.Addr())...)
	return own.Subnet()
}

func (l *locator) choose(ctx context.Context) (location, error) {
	s, err := address.Look(ctx, l.config.Origins)
	if err != nil {
		return location{}, err
	}
	last, _ := netip.ParseAddr(l.last.Get())
	choice := s.Choose(last)
	awaitsLast := last.IsValid() && !s.HasFamilyOf(last) && time.Since(l.started) < familyTime
	l.seen, l.settled = s.Own, len(s.Routes) > 0 && !awaitsLast
	ip := cmp.Or(choice.Addr(), last)
	if !ip.IsValid() {
		return location{}, errors.New("this machine has no address that other hosts could dial: give --listen IP:PORT or --advertise")
	} else if l.settled && choice.Routed && ip != last {
		l.last.Update(func(string) string { return ip.String() })
		l.last.Flush()
	}
	self := grid.Member{Addr: netip.AddrPortFrom(ip, l.listening.Port()).String(), Also: further.Join(choice.Also), Site: l.config.Site,
		Rack: cmp.Or(l.config.Rack, choice.Subnet())}
	return location{self, identity.Location{Addr: self.Addr, Unsure: !l.settled, Has: func(addr string) bool {
		was, err := netip.ParseAddrPort(addr)
		return err == nil && was.Port() == l.listening.Port() && s.Has(was.Addr())
	}}}, nil
}

// due reports whether the network may have changed since the last look.
func (l *locator) due() bool {
	own, err := address.List()
	return !l.settled || time.Since(l.looked) > routePoll || err == nil && !slices.Equal(own, l.seen)
}

// awaitMove returns the host's next location, or false once the node is stopping.
// While the network is down the host stays where it is, so a short outage moves no share.
func (n *Node) awaitMove(from location) (location, bool) {
	l := n.locator
	if !l.chooses() && (n.config.Rack != "" || n.config.Advertise == "") {
		return from, false
	}
	for retry.Sleep(n.ctx, addressPoll) {
		if !l.due() {
			continue
		}
		to, err := l.locate(n.ctx, lookupTime)
		if err == nil && l.settled && n.ctx.Err() == nil && (to.self != from.self || from.where.Unsure && n.resolver.identity.Adrift()) {
			return to, true
		}
	}
	return from, false
}

// move puts the host in a new location. It must not be checked in meanwhile.
func (n *Node) move(to location) {
	from := n.self.Swap(&to.self)
	n.log.Info("the network has changed", "addr", to.self.Addr, "also", to.self.Also, "rack", to.self.Rack, "was", from.Addr)
	n.resolver.identity.Move(to.where, n.machine())
	n.swarm.SetSelf(to.self.Addr)
	n.setRoster(slices.DeleteFunc(slices.Clone(n.roster.Get()), func(m grid.Member) bool { return m.Addr == from.Addr }))
}

// CheckAdvertise reports whether other hosts could dial a Config.Advertise.
func CheckAdvertise(address string) error {
	_, err := completeAddress(address, "1")
	return err
}

func completeAddress(address, defaultPort string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		host, port = strings.Trim(address, "[]"), defaultPort
	}
	if originapi.CheckAddress(net.JoinHostPort(host, port)) != nil || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("other hosts cannot dial %.80q: --advertise takes HOST or HOST:PORT", address)
	}
	return net.JoinHostPort(host, port), nil
}
