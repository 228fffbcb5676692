package node

import (
	"context"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// answer does what an operator has asked through an origin.
func (n *Node) answer(ctx context.Context, ask originapi.Ask) (reply originapi.Reply) {
	var err error
	switch {
	case ask.Drain != nil:
		reply.Drained, err = n.Drain(context.WithoutCancel(ctx), *ask.Drain) // a host that leaves ends the check-in itself
	case ask.Plan != nil:
		reply.Hot, err = n.countHot(ctx, *ask.Plan)
	}
	if err != nil {
		reply.Refusal = &catalog.Refusal{Text: err.Error(), Temporary: retry.Worthwhile(err)}
	}
	return reply
}

// hotList is a plan's hot set. A node keeps the last that it was asked about, since a scheduler asks again and again.
type hotList struct {
	plan   piece.Ref
	pieces []piece.Ref
}

// countHot says how much of a plan's hot set the host holds. It fetches the plan, but none of the pieces that it lists.
func (n *Node) countHot(ctx context.Context, plan piece.Ref) (_ *originapi.HotSet, err error) {
	list := n.askedHot.Load()
	if list == nil || list.plan != plan {
		list, err = fetchHotList(ctx, n.swarm, plan)
		if err != nil {
			return nil, err
		}
		n.askedHot.Store(list)
	}
	var hot originapi.HotSet
	for _, ref := range list.pieces {
		hot.Bytes += int64(ref.Size)
		if n.swarm.Has(ref.Name) {
			hot.HeldBytes += int64(ref.Size)
		}
	}
	hot.Fraction = float64(hot.HeldBytes) / float64(max(hot.Bytes, 1))
	return &hot, nil
}

func fetchHotList(ctx context.Context, source piece.Source, ref piece.Ref) (*hotList, error) {
	head, err := profile.FetchHead(ctx, source, ref)
	if err != nil {
		return nil, err
	}
	plan, err := head.FetchPlan(ctx, source)
	if err != nil {
		return nil, err
	}
	list := &hotList{plan: ref}
	for _, i := range plan.Hot {
		list.pieces = append(list.pieces, plan.Pieces[i].Ref)
	}
	return list, nil
}
