package originclient

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/gate"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

const (
	// revokeTimeout is how long Revoke waits for members and hosts to confirm.
	revokeTimeout = 5 * time.Second
	revokePause   = 25 * time.Millisecond
	// learnTimeout bounds what LearnRevocations adds to a command that no origin answers.
	learnTimeout = 3 * time.Second
	// durableCopies outlast the loss of any one member's disk.
	durableCopies = 2
)

// exchangeRevocations offers a member some revocations, and reports whether the client's ring has learned any in return.
func (c *Client) exchangeRevocations(ctx context.Context, member string, offered []keys.Revocation) (learned bool, err error) {
	theirs, err := call[[]keys.Revocation](ctx, c, member, originapi.PathRevocations, originapi.RevocationOffer{Sum: c.ring.RevocationSum(), Revocations: offered})
	return c.ring.Learn(theirs), err
}

// PullRevocations learns those of the client's only member, and reports whether any was new.
func (c *Client) PullRevocations(ctx context.Context) (learned bool, err error) {
	return c.exchangeRevocations(ctx, c.origins[0], nil)
}

// LearnRevocations is for a command, which keeps none, before it takes an origin's word. A revoked origin may be the first
// to answer, so it waits for the others too.
func (c *Client) LearnRevocations(ctx context.Context) {
	gate.Learn(ctx, c.origins...)
	ctx, cancel := context.WithTimeout(ctx, learnTimeout)
	defer cancel()
	lists, _ := askAny[[]keys.Revocation](ctx, c, originapi.PathRevocations, originapi.RevocationOffer{Sum: c.ring.RevocationSum()}, grace{quorumGrace, true}) // the command itself meets any failure
	for _, list := range lists {
		c.ring.LearnQuietly(list)
	}
}

// checkKeys precedes a lookup. A host that one origin has shut out must not take another's silence for an outage, and start a
// guest whose pieces it cannot get.
func (c *Client) checkKeys(ctx context.Context) error {
	if c.host == nil {
		c.LearnRevocations(ctx)
		return nil
	}
	for _, why := range c.absent.Range {
		if err, _ := why.(error); errors.Is(err, keys.ErrOwnKeyEnded) {
			return err
		}
	}
	return nil
}

// revocationSums are a host's and an origin's.
type revocationSums struct{ host, origin string }

// matchRevocations exchanges revocations with an origin that has announced another sum than the host's. In the middle of a rotation
// they may differ for good, so the pair that was last tried is not tried again.
func (f *following) matchRevocations(ctx context.Context, origin, announced string, tried *revocationSums) error {
	ring := f.client.ring
	sums := revocationSums{ring.RevocationSum(), announced}
	if sums.host == sums.origin || sums == *tried {
		return nil
	}
	*tried = sums
	return f.shareRevocations(ctx, origin, ring.Revocations())
}

// awaitNewTrust returns when ctx ends, or when the host's key trusts other farms. The host then checks in anew, since it has
// passed over those farms' revocations.
func (f *following) awaitNewTrust(ctx context.Context, before keys.Trust) {
	for same := true; same; {
		same = retry.Sleep(ctx, reportPeriod) && f.client.ring.Trust() == before
	}
}

func (f *following) shareRevocations(ctx context.Context, origin string, offered []keys.Revocation) error {
	ctx, cancel := briefly(ctx, origin)
	defer cancel()
	learned, err := f.client.exchangeRevocations(ctx, origin, offered)
	if learned && f.OnRevocation != nil {
		f.OnRevocation()
	}
	return err
}

// Revoked is how far a revocation has spread.
type Revoked struct {
	Label   string   `json:"label"`
	Members []string `json:"members"`  // the origins and witnesses that refuse the key, and have saved that
	Hosts   int      `json:"hosts"`    // that have confirmed it
	ShutOut []string `json:"shut_out"` // the hosts and members that were using the key
	// Unconfirmed has the other members, and the farm's other hosts.
	Unconfirmed []string `json:"unconfirmed"`
}

// Revoke gives a revocation to every member that answers, and waits for them and their hosts. It needs no majority, and takes effect
// wherever it arrives, but succeeds only once it is durable. Without force, it refuses what is probably a mistake.
func (c *Client) Revoke(ctx context.Context, name string, force bool) (Revoked, error) {
	v, err := c.ring.Revoke(name)
	if err != nil {
		return Revoked{}, err
	}
	members, before, err := c.surveyKeys(ctx, v.Name)
	if err != nil {
		return Revoked{}, err
	} else if err := before.permit(v, members.origins, force); err != nil {
		return Revoked{}, fmt.Errorf("%w: %w", originapi.ErrRefused, err)
	}
	after, err := AtOnce(members.origins, func(member string) (originapi.KeyUse, error) { return c.deliver(ctx, member, v) })
	if len(after) == 0 {
		return Revoked{}, retry.Later(fmt.Errorf("%w, and the same command settles it: %s", originapi.ErrUnknown, err.Error()))
	}
	done := Revoked{Label: v.Name, Members: slices.Sorted(maps.Keys(after))}
	done.ShutOut = append(before.union(func(u originapi.KeyUse) []string { return u.Users }), before.membersUsing(v.Name)...)
	done.Unconfirmed = keySurvey(after).union(func(u originapi.KeyUse) []string { return slices.Concat(u.Unaware, u.Missing) })
	aware := keySurvey(after).union(func(u originapi.KeyUse) []string { return u.Aware })
	done.Unconfirmed = slices.DeleteFunc(done.Unconfirmed, func(host string) bool { return slices.Contains(aware, host) })
	for _, member := range members.origins {
		use, confirmed := after[member]
		done.Hosts = max(done.Hosts, use.Hosts-len(use.Users)-len(use.Unaware))
		if !confirmed {
			done.Unconfirmed = append(done.Unconfirmed, member)
		}
	}
	return done, errors.Join(keySurvey(after).checkDurable(done), keySurvey(after).checkEveryFarm(v))
}

// checkDurable fails unless the members of a survey, which have saved a revocation, are two or the only one.
// A member that the revocation shuts out does not count, since it may be about to go.
func (s keySurvey) checkDurable(done Revoked) error {
	var shutOut []string
	for _, addr := range s.membersUsing(done.Label) {
		shutOut = append(shutOut, s[addr].Self) // one may have several addresses
	}
	isShutOut := func(member string) bool { return slices.Contains(shutOut, member) }
	savers := slices.DeleteFunc(s.union(func(u originapi.KeyUse) []string { return []string{u.Self} }), isShutOut)
	members := slices.DeleteFunc(s.union(func(u originapi.KeyUse) []string { return append([]string{u.Self}, u.Members...) }), isShutOut)
	if len(savers) >= min(durableCopies, len(members)) {
		return nil
	}
	return retry.Later(fmt.Errorf("%s is now refused by %s and the hosts there, but two members with other keys must save that, or it could be lost with one disk: "+
		"repeat this when another is up (not confirmed: %s)", done.Label, strings.Join(done.Members, ", "), strings.Join(done.Unconfirmed, ", ")))
}

// checkEveryFarm fails if a member trusts a farm that has not revoked the name, as during a rotation. A farm's key revokes only what it has issued.
func (s keySurvey) checkEveryFarm(v keys.Revocation) error {
	farms := s.union(func(u originapi.KeyUse) []string {
		return slices.DeleteFunc(slices.Clone(u.Farms), func(farm string) bool {
			return slices.ContainsFunc(u.Revocations, func(other keys.Revocation) bool { return other.Name == v.Name && other.FarmID() == farm })
		})
	})
	if len(farms) == 0 {
		return nil
	}
	return retry.Later(fmt.Errorf("%s is revoked for farm %s, but a key with that label still works if farm %s issued it: repeat this with that farm's key, "+
		"made to trust this one by `swarmboot keygen --from THAT --trust THIS --out FILE`, or finish the rotation", v.Name, v.FarmID(), strings.Join(farms, " or ")))
}

// deliver fails unless a member saves a revocation in time. It returns early once the member's hosts have all confirmed.
func (c *Client) deliver(ctx context.Context, member string, v keys.Revocation) (last originapi.KeyUse, _ error) {
	ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
	defer cancel()
	for {
		_, offerErr := call[[]keys.Revocation](ctx, c, member, originapi.PathRevocations, originapi.RevocationOffer{Revocations: []keys.Revocation{v}})
		use, err := call[originapi.KeyUse](ctx, c, member, originapi.PathKeyUse, v.Name)
		if err == nil {
			last = use
		}
		if (!last.Saved(v) || len(last.Unaware) > 0) && retry.Sleep(ctx, revokePause) {
			continue
		} else if !last.Saved(v) {
			return last, errors.Join(fmt.Errorf("%s has not saved the revocation", member), offerErr)
		}
		return last, nil
	}
}

// RevokedNames lists the names that any member refuses. If the list may be incomplete, it comes with an error.
func (c *Client) RevokedNames(ctx context.Context) ([]string, error) {
	_, survey, err := c.surveyKeys(ctx, "")
	if err != nil {
		return nil, err
	}
	return survey.union(originapi.KeyUse.RevokedNames), survey.checkComplete()
}

// checkComplete fails if a silent member may have the last copy of a confirmed revocation.
func (s keySurvey) checkComplete() error {
	silent, waking := s.union(func(u originapi.KeyUse) []string { return u.Members }), 0
	for addr, use := range s {
		silent = slices.DeleteFunc(silent, func(member string) bool { return member == addr || member == use.Self })
		if use.Waking {
			waking++
		}
	}
	if len(silent) == 0 || len(silent)+waking < durableCopies {
		return nil
	}
	return retry.Later(fmt.Errorf("the list may be incomplete, with no answer from %s", strings.Join(silent, ", ")))
}

// keySurvey has the members' answers, by address.
type keySurvey map[string]originapi.KeyUse

// surveyKeys asks the origins, and then the other members that those name. It also returns a client for all of these.
func (c *Client) surveyKeys(ctx context.Context, name string) (members *Client, survey keySurvey, err error) {
	survey, err = askAny[originapi.KeyUse](ctx, c, originapi.PathKeyUse, name, grace{Duration: quorumGrace})
	if err != nil {
		return nil, nil, err
	}
	asked := append(survey.union(func(u originapi.KeyUse) []string { return []string{u.Self} }), c.origins...)
	others := slices.DeleteFunc(survey.union(func(u originapi.KeyUse) []string { return u.Members }), func(addr string) bool { return slices.Contains(asked, addr) })
	members = &Client{origins: others, ring: c.ring, transport: c.transport, life: c.life}
	brief, cancel := context.WithTimeout(ctx, quorumGrace)
	defer cancel()
	more, _ := each[originapi.KeyUse](brief, members, originapi.PathKeyUse, name) // Revoke tries the silent ones again, and reports them
	maps.Copy(survey, more)
	for _, use := range survey {
		// A member that uses the key in question must still be told, and be named as shut out.
		earlier := slices.DeleteFunc(slices.Clone(use.Revocations), func(v keys.Revocation) bool { return v.Name == name })
		if len(c.ring.LearnQuietly(earlier)) > 0 {
			return c.surveyKeys(ctx, name) // now without any member that has such a key
		}
	}
	members.origins = slices.Concat(c.origins, others)
	return members, survey, nil
}

// union is sorted, and never nil.
func (s keySurvey) union(part func(originapi.KeyUse) []string) (all []string) {
	for _, use := range s {
		all = append(all, part(use)...)
	}
	return sortedSet(all)
}

func (s keySurvey) membersUsing(name string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(addr string) bool { return s[addr].Key != name })
}

// permit refuses a revocation that would stop the farm, or that would leave a leaked key at work because its label was mistyped.
func (s keySurvey) permit(v keys.Revocation, asked []string, force bool) error {
	hosts := 0
	for _, use := range s {
		if use.Saved(v) {
			return nil
		}
		hosts = max(hosts, use.Hosts)
	}
	members, users, seen := s.membersUsing(v.Name), s.union(func(u originapi.KeyUse) []string { return u.Users }), s.union(func(u originapi.KeyUse) []string { return u.Seen })
	silent := slices.DeleteFunc(slices.Clone(asked), func(addr string) bool { _, answered := s[addr]; return answered })
	const cure = "give them a key with another label first, or add --force to shut them out until then"
	switch {
	case len(s.union(originapi.KeyUse.RevokedNames)) >= keys.MaxRevocations:
		return fmt.Errorf("a farm's key can revoke %d labels, so move the farm to a new key", keys.MaxRevocations)
	case force:
		return nil
	case len(members) > 0:
		return fmt.Errorf("origins or witnesses use the key %s (%s): %s", v.Name, strings.Join(members, ", "), cure)
	case len(silent) > 0 && slices.Contains(s.union(func(u originapi.KeyUse) []string { return u.MemberKeys }), v.Name):
		return fmt.Errorf("origins or witnesses that do not answer may use the key %s (%s): %s", v.Name, strings.Join(silent, ", "), cure)
	case len(users) > 1 && len(users) > hosts/2:
		return fmt.Errorf("%d of %d hosts use the key %s: %s", len(users), max(hosts, len(users)), v.Name, cure)
	case keys.IsLabel(v.Name) && !slices.Contains(seen, v.Name) && len(users) == 0:
		return fmt.Errorf("no key labelled %s has called the farm, so check the spelling, and add --force if it is right; these have: %.1000s",
			v.Name, fmt.Sprint(seen))
	}
	return nil
}
