package cli

import (
	"context"
	"slices"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

const (
	lookEvery = time.Second
	// missedLooks in a row mean that the node has been away for over 2 s, which a quick restart is not.
	missedLooks = 3
)

// troubleLog tells a job's user when the host lets the guest down, once for each kind of trouble.
type troubleLog struct {
	e    *env
	vm   string
	told []nodeapi.Trouble
	disk *nodeapi.Disk // as last seen
}

func newTroubleLog(e *env, vm string) *troubleLog {
	return &troubleLog{e: e, vm: vm, told: []nodeapi.Trouble{}}
}

func (l *troubleLog) tell(t nodeapi.Trouble) {
	if !slices.ContainsFunc(l.told, func(old nodeapi.Trouble) bool { return old.Kind == t.Kind }) {
		l.told = append(l.told, t)
		l.e.log.Warn("the disk is in trouble", "vm", l.vm, "kind", t.Kind, "why", t.Message)
	}
}

// see takes the node's latest word on the disk, if there is any.
func (l *troubleLog) see(disk *nodeapi.Disk) {
	if disk != nil {
		l.disk = disk
		for _, t := range disk.Trouble {
			l.tell(t)
		}
	}
}

// watch follows a job's disk until stop is called. Nothing else may use the log until then.
func (l *troubleLog) watch(node nodeapi.Client, id string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background()) // a job may go on after a signal
	done := make(chan struct{})
	go func() {
		defer close(done)
		for missed, next := 0, time.Now().Add(lookEvery); retry.Sleep(ctx, time.Until(next)); {
			next = time.Now().Add(lookEvery)
			look, end := context.WithDeadline(ctx, next)
			disk, err := node.Disk(look, l.vm)
			end()
			if err == nil {
				missed = 0
			} else if ctx.Err() == nil {
				missed++
			}
			if missed == missedLooks {
				l.tell(nodeapi.Trouble{Kind: nodeapi.Stall, Message: "the node has not answered for over 2 s"})
			}
			if disk != nil && disk.ID == id && !disk.Kept {
				l.see(disk)
			}
		}
	}()
	return func() { cancel(); <-done }
}
