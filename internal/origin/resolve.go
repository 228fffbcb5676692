package origin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/fleet"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

const (
	// electionTimeout outlasts an election.
	electionTimeout = 2500 * time.Millisecond
	// briefTimeout is the wait for the log where an election would not help, or the caller can do without.
	briefTimeout = 300 * time.Millisecond
	// passTimeout is the wait for another member's answer.
	passTimeout = 150 * time.Millisecond
	// rootTimeout is the wait for the store's device. An origin whose device hangs must still answer, since hosts may have the image.
	rootTimeout = 100 * time.Millisecond
)

func (o *Origin) resolve(r *http.Request, q originapi.Query) (answer originapi.Answer, err error) {
	if err := store.CheckName(q.Name); err != nil {
		return answer, serve.Refused("%w", err)
	}
	question := originapi.Confirmation{Name: q.Name}
	if q.By != nil && serve.CallerOf(r.Context()).Role == keys.Node {
		if err := fleet.CheckCaller(*q.By); err != nil {
			return answer, err
		}
		// The host is noted first, so a sweep that this lookup has missed does not miss the host.
		if err := o.fleet.CheckFarm(*q.By); err != nil {
			return answer, retry.Later(err) // its check-in may move it
		} else if err := o.fleet.Arrive(*q.By); err != nil {
			return answer, retry.Later(err) // its check-in renews the ID
		}
		defer func() { o.catalog.Leave(q.By.ID, answer.Record.Seq) }()
		question.Receipt = q.By.Receipt
	}
	answer, err = o.lookUpWord(r.Context(), question, q.StaleOK)
	if errors.Is(err, store.ErrNotFound) && o.catalog.Farm() != "" && len(o.farm.Status().Seats) > 1 {
		err = fmt.Errorf("image %s: %w", q.Name, originapi.ErrNowhere)
	}
	if err != nil {
		return answer, err
	} else if !o.offers(answer.Record) {
		return answer, retry.Later(fmt.Errorf("it has yet to get image %s from another origin, or from a repeat of its publish", answer.Record.Name))
	}
	if q.IndexVersion >= index.Version {
		answer.HasParts = o.roots.mayHaveParts(r.Context(), o.store, answer.Record, time.After(rootTimeout))
	} else if o.roots.mayHaveParts(r.Context(), o.store, answer.Record, nil) { // that program would attach it, and then fail every read
		return answer, serve.Refused("image %s has parts, which need Swarmboot 0.7.0 or later: upgrade this host or command", answer.Record.Name)
	}
	answer.AlwaysAlone, answer.Run = o.farm.AlwaysAlone(), o.farm.run
	answer.Plan, err = o.library.Plan(r.Context(), answer.Record)
	if err != nil && r.Context().Err() == nil { // a plan only saves time
		o.tasks.Sometimes(func() { o.log.Warn("no fresh prefetch plan", "image", q.Name, "err", err) })
	}
	return answer, nil
}

// offers reports whether the store has an image whole. A tag can move in the entry that binds its image, before the record is written.
func (o *Origin) offers(record store.Record) bool {
	return o.uploads.Readied(record.Digest) || o.catalog.HoldsDigest(record.Name, record.Digest)
}

// lookUpWord answers from the confirmed catalogue, or else by another member's. Failing both, and only with staleOK, it gives a name
// unconfirmed. It never gives a tag unconfirmed, and never says so that an image does not exist.
func (o *Origin) lookUpWord(ctx context.Context, q originapi.Confirmation, staleOK bool) (originapi.Answer, error) {
	record, err := o.catalog.LookUp(q.Name)
	switch {
	case errors.Is(err, store.ErrRemoved):
		if o.speaksFor(q.Receipt) {
			return originapi.Answer{}, err
		}
	case errors.Is(err, store.ErrNotFound):
		if proposal, unlogged := o.shelf.Notice(ctx, q.Name); unlogged && staleOK {
			return originapi.Answer{Record: proposal, Unconfirmed: true}, nil
		} else if unlogged {
			return originapi.Answer{}, retry.Later(fmt.Errorf("it cannot confirm %s, which is in its store, until its log has taken that name", q.Name))
		}
	case record.Name != q.Name:
		o.prepareLoneAnswer(ctx, q.Name)
	}
	timeout := briefTimeout
	if (!staleOK || record.Name != q.Name) && o.votes() {
		timeout = electionTimeout
	}
	record, doubt := o.lookUpConfirmed(ctx, q, timeout)
	if !retry.Worthwhile(doubt) {
		return originapi.Answer{Record: record}, doubt
	}
	if errors.Is(doubt, raftlog.ErrNoMajority) {
		if answer, err := o.passOn(ctx, q); !retry.Worthwhile(err) {
			return answer, err
		}
	}
	// A store that has yet to join the host's farm only proposes names, which the other members may have given to other bytes.
	onlyProposals := !o.farm.Status().HasLog && len(o.otherMembers()) > 0 && o.catalog.IsNewTo(q.Receipt.Farm)
	if record, err := o.lastKnown(q.Name); !onlyProposals && (err == nil && staleOK || errors.Is(err, store.ErrRemoved) && o.speaksFor(q.Receipt)) {
		return originapi.Answer{Record: record, Unconfirmed: true}, err
	}
	return originapi.Answer{}, retry.Later(fmt.Errorf("it cannot confirm what %s means%s: %w", q.Name, o.describePendingMove(q.Name), doubt))
}

// speaksFor reports whether its catalogue is of the history that a caller is in. Until it has woken, its store may be from before
// a rebuild or a restore, and a name that was removed there may be live.
func (o *Origin) speaksFor(caller catalog.Receipt) bool {
	own := o.catalog.Receipt()
	return o.farm.Status().Awake || caller.Farm != "" && !caller.Farm.Excludes(own.Farm) && caller.Pardons <= own.Pardons
}

// lastKnown looks up a name with no other member's help. A member applies a committed entry before its own disk says so, and a power
// cut can come between. The store's record then vouches for the binding, since only an applied entry gives a record its rank.
// A tombstone that the catalogue lacks may be of a later removal or of another history, so its name is neither given nor denied.
func (o *Origin) lastKnown(name string) (store.Record, error) {
	held, inStore := o.store.Image(name)
	if _, err := o.catalog.LookUpToBind(name); errors.Is(err, store.ErrNotFound) && inStore == nil && !held.Unranked && !held.Unfinished {
		return held.Bare(), nil
	}
	record, err := o.catalog.Image(name)
	if err == nil && errors.Is(inStore, store.ErrRemoved) {
		return store.Record{}, errNobodyConfirms
	}
	return record, err
}

// votes reports whether waiting for an election can help this member.
func (o *Origin) votes() bool {
	status := o.farm.Status()
	return status.Awake && slices.Contains(status.Seats, raftlog.Seat{Addr: status.Self, Voter: true})
}

// lookUpConfirmed gives what a word meant at some moment of the call. Its doubts are worth retrying, and its verdicts are not.
func (o *Origin) lookUpConfirmed(ctx context.Context, q originapi.Confirmation, timeout time.Duration) (store.Record, error) {
	o.show(q.Receipt)
	shown := o.farm.shown.Load()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := o.farm.Read(ctx, o.catalog.Touching(q.Name)); err != nil {
		return store.Record{}, retry.Later(err)
	} else if err := o.checkHistory(shown); err != nil {
		return store.Record{}, err
	}
	return o.catalog.LookUp(q.Name)
}

// describePendingMove names both images of a tag whose move was cut off.
func (o *Origin) describePendingMove(tag string) string {
	for _, entry := range slices.Backward(o.farm.Pending()) {
		if catalog.IDOf(entry) == "" {
			continue
		} else if image, moves := catalog.Decode(entry).Moves(tag); moves {
			was, _ := o.catalog.LookUp(tag)
			return fmt.Sprintf(", since its move from %q to %q was cut off", was.Name, image)
		}
	}
	return ""
}

// confirmForPeer answers a lookup that another origin has passed on. A member with no log gives its store's word, unconfirmed.
func (o *Origin) confirmForPeer(r *http.Request, q originapi.Confirmation) (answer originapi.Answer, err error) {
	if !o.farm.Status().HasLog {
		answer.Unconfirmed = true
		if !o.witness {
			answer.Record, err = o.catalog.LookUp(q.Name)
		}
		return answer, retry.Later(err)
	}
	own, theirs := o.catalog.Farm(), o.catalog.ReceiptOf(q.Mark).Farm
	if own.Excludes(theirs) || own.Excludes(q.Receipt.Farm) || own == "" && theirs != "" {
		return answer, retry.Later(fmt.Errorf("it is %w", catalog.ErrOtherFarm))
	}
	o.showMark(q.Mark)
	answer.Record, err = o.lookUpConfirmed(r.Context(), q, passTimeout/2)
	return answer, err
}

var errNobodyConfirms = retry.Later(errors.New("no other member can confirm it"))

// passOn asks the other members. The first that can confirm the lookup answers it.
func (o *Origin) passOn(ctx context.Context, q originapi.Confirmation) (originapi.Answer, error) {
	type reply struct {
		originapi.Answer
		err error
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	timeout := electionTimeout // With no log it could give only a proposal, whose name may mean other bytes in the farm.
	if o.farm.Status().HasLog {
		q.Mark = o.catalog.Mark()
	}
	if _, err := o.catalog.Image(q.Name); err != nil || o.catalog.Farm() != "" {
		timeout = passTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	members := o.otherMembers()
	replies := make(chan reply, len(members))
	for _, addr := range members {
		asking.Go(func() {
			answer, err := o.peers.control(addr).Confirm(ctx, q)
			replies <- reply{answer, err}
		})
	}
	for range members {
		reply := <-replies
		if reply.err == nil && !reply.Unconfirmed || errors.Is(reply.err, store.ErrRemoved) {
			return reply.Answer, reply.err
		}
	}
	return originapi.Answer{}, errNobodyConfirms
}

// lookUp answers a publish, which has just met the farm.
func (o *Origin) lookUp(r *http.Request, word string) (store.Record, error) {
	o.shelf.Notice(r.Context(), word)
	if _, err := o.lookUpConfirmed(r.Context(), originapi.Confirmation{Name: word}, majorityTimeout); retry.Worthwhile(err) {
		return store.Record{}, err
	}
	return o.catalog.LookUpToBind(word)
}
