package job

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

const (
	lookEvery = nodeapi.FollowEvery
	// missedLooks in a row mean that the node has been away for over 2 s, which a quick restart is not.
	missedLooks = 3
	// firstReconnect is when QEMU tries again after a break. If it is refused then, its next try comes after 3 s.
	firstReconnect = time.Second
)

// troubleLog tells a job's user when the host lets the guest down, once for each kind of trouble.
type troubleLog struct {
	log   *slog.Logger
	vm    string
	told  []nodeapi.Trouble
	given nodeapi.Disk  // as the job got it
	disk  *nodeapi.Disk // as last seen
	used  bool          // it has been seen to be read or written, which a restart of the node may hide
	kept  bool          // the job has given it up

	nodeWent atomic.Bool // since the last call of noteBreak
	node     nodeapi.Client
	nodesRun time.Time // see runOf
	// unheard holds from the node's going until the guest is seen to be back.
	unheard bool
	guests  []clients.Client // before the node went

	restarted bool // so the node knows of only a part of the job
}

func newTroubleLog(log *slog.Logger, vm string) *troubleLog {
	return &troubleLog{log: log, vm: vm, told: []nodeapi.Trouble{}}
}

// LogTrouble warns of the trouble that a VM's disk has met, if there is such a disk.
func LogTrouble(log *slog.Logger, vm string, disk *nodeapi.Disk) { newTroubleLog(log, vm).see(disk) }

// tell leaves out what an earlier tenant of the disk met.
func (l *troubleLog) tell(all ...nodeapi.Trouble) {
	for _, t := range all {
		if !t.Earlier && !slices.ContainsFunc(l.told, func(old nodeapi.Trouble) bool { return old.Kind == t.Kind }) {
			l.told = append(l.told, t)
			l.log.Warn("the disk is in trouble", "vm", l.vm, "kind", t.Kind, "why", t.Message)
		}
	}
}

// see takes the node's latest word on the disk, if there is any.
func (l *troubleLog) see(disk *nodeapi.Disk) {
	if disk != nil {
		l.disk, l.used = disk, l.used || isUsedSince(l.given, disk)
		l.tell(disk.Trouble...)
	}
}

// follow takes the node's word on the VM, whose disk may have been kept, replaced or deleted.
func (l *troubleLog) follow(ctx context.Context, node nodeapi.Client, disk *nodeapi.Disk, id string) {
	switch {
	case disk != nil && disk.ID == id && disk.Kept:
		l.kept = true
		l.tell(disk.Trouble...)
	case l.kept:
	case disk != nil && (disk.ID == id || disk.ID == ""): // one whose record cannot be read has none
		l.see(disk)
	default: // it may have been kept since the last look, too
		ctx, cancel := context.WithTimeout(ctx, lookEvery)
		defer cancel()
		l.kept, _ = node.GivenUp(ctx, id) // without an answer, the disk counts as lost
		if !l.kept && ctx.Err() == nil {
			l.tell(nodeapi.Trouble{Kind: nodeapi.Lost, Message: "the job's disk has been deleted or replaced"})
		}
	}
}

// watch follows a job's disk until stop is called. Nothing else may use the log until then.
func (l *troubleLog) watch(node nodeapi.Client, id string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background()) // a job may go on after a signal
	l.node, l.nodesRun = node, runOf(node)
	var both sync.WaitGroup
	stalls := make(chan string, 1)
	both.Go(func() { watchRestarts(ctx, node, l.vm, &l.nodeWent, stalls) })
	both.Go(func() {
		for missed := 0; retry.Sleep(ctx, lookEvery); {
			l.listen(ctx, id, func(answered bool) {
				missed++
				if answered {
					missed = 0
				} else if missed == missedLooks {
					l.tell(nodeapi.Trouble{Kind: nodeapi.Stall, Message: "the node has not answered for over 2 s"})
				}
				l.tellStall(stalls)
			})
		}
	})
	return func() { cancel(); both.Wait(); l.noteBreak(); l.tellStall(stalls) }
}

// listen follows the disk for as long as one run of the node answers. It calls looked after each word from the node, and for each that fails to come.
func (l *troubleLog) listen(ctx context.Context, id string, looked func(answered bool)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	l.noteBreak()
	for news, reached := l.node.Follow(ctx, l.vm), false; ; {
		select {
		case disk, open := <-news:
			if !open && !reached && ctx.Err() == nil {
				looked(false)
			}
			if !open || l.noteBreak() { // the word may be from before the break
				return
			}
			reached = true
			l.follow(ctx, l.node, disk, id)
			l.noteReturn()
			looked(true)
		case <-time.After(lookEvery + lookEvery/4):
			looked(false)
		}
	}
}

// look asks the node once.
func (l *troubleLog) look(ctx context.Context, node nodeapi.Client, id string) {
	l.noteBreak()
	ctx, cancel := context.WithTimeout(ctx, lookEvery)
	defer cancel()
	if disk, err := node.Disk(ctx, l.vm); err == nil {
		l.follow(ctx, node, disk, id)
		l.noteReturn()
	}
}

// sumUpStall gives the whole length of a wait that was told while it still went on. It is for the end of the job.
func (l *troubleLog) sumUpStall() {
	isStall := func(t nodeapi.Trouble) bool { return t.Kind == nodeapi.Stall && !t.Earlier }
	if l.disk == nil || l.restarted {
		return
	}
	told, last := slices.IndexFunc(l.told, isStall), slices.IndexFunc(l.disk.Trouble, isStall)
	if told >= 0 && last >= 0 && l.told[told] != l.disk.Trouble[last] {
		l.told[told] = l.disk.Trouble[last]
		l.log.Warn("the job's worst stall", "vm", l.vm, "why", l.told[told].Message)
	}
}

// runOf tells one run of the node from the next by when its control socket was made, and so shows a restart that no dial has met.
// It is the zero time while there is no socket.
func runOf(node nodeapi.Client) time.Time {
	info, err := os.Stat(nodeapi.Socket(node.Data))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// socketIsNew reports whether the control socket has been replaced since the last call.
func (l *troubleLog) socketIsNew() bool {
	was, now := l.nodesRun, runOf(l.node)
	if now.IsZero() || l.node.Data == "" { // a dial fails too, or the watch has not begun
		return false
	}
	l.nodesRun = now
	return !now.Equal(was)
}

// noteBreak reports whether the node has gone since the last call.
func (l *troubleLog) noteBreak() bool {
	if went, renewed := l.nodeWent.Swap(false), l.socketIsNew(); !went && !renewed || l.unheard {
		return went || renewed
	}
	l.unheard, l.guests, l.restarted = true, nil, true
	if l.disk != nil {
		l.guests = l.disk.Processes
	}
	return true
}

// noteReturn looks for a client from before the break, or for any if none was known.
func (l *troubleLog) noteReturn() {
	isBack := func(c clients.Client) bool {
		return !cutOff(c) && l.disk.IsAwaitedBy(process.Of(c.PID).Arguments(), originapi.SlowRead) &&
			(len(l.guests) == 0 || slices.ContainsFunc(l.guests, func(was clients.Client) bool { return was.PID == c.PID }))
	}
	if l.disk != nil && slices.ContainsFunc(l.disk.Processes, isBack) {
		l.unheard = false
	}
}

// jobFailed blames the node, if that went and no guest is known to have waited for it: any other client fails at once.
func (l *troubleLog) jobFailed(nodeIsAway bool) {
	l.noteBreak()
	if nodeIsAway || l.unheard {
		l.tell(nodeapi.Trouble{Kind: nodeapi.Stall, Message: "the node went down, and the job failed with no sign that its guest had waited for it"})
	}
}

func (l *troubleLog) tellStall(stalls <-chan string) {
	select {
	case message := <-stalls:
		l.tell(nodeapi.Trouble{Kind: nodeapi.Stall, Message: message})
	default:
	}
}

// watchRestarts describes the first restart of the node that keeps a guest from its disk for over 2 s.
func watchRestarts(ctx context.Context, node nodeapi.Client, vm string, went *atomic.Bool, stalls chan<- string) {
	for ctx.Err() == nil {
		away := time.Since(awaitRestart(ctx, node, went))
		if away <= firstReconnect || !retry.Sleep(ctx, originapi.SlowRead-away) {
			continue
		}
		disk, _ := node.Disk(ctx, vm) // a failure counts among the missed looks
		if disk != nil && disk.Clients > 0 && (away > originapi.SlowRead || slices.ContainsFunc(disk.Processes, cutOff)) {
			stalls <- "the node restarted, and the guest was without its disk for over 2 s"
			return
		}
	}
}

func cutOff(c clients.Client) bool { return c.Connections == 0 }

// awaitRestart returns once the node has gone and come back, and says when it went. An idle connection shows that at once.
func awaitRestart(ctx context.Context, node nodeapi.Client, went *atomic.Bool) (broke time.Time) {
	for ctx.Err() == nil {
		conn, err := node.Dial(ctx)
		switch {
		case err != nil:
			if broke.IsZero() && ctx.Err() == nil {
				went.Store(true)
			}
			broke = cmp.Or(broke, time.Now())
		case !broke.IsZero():
			conn.Close()
			return broke
		default:
			stop := context.AfterFunc(ctx, func() { conn.Close() })
			_, _ = io.Copy(io.Discard, conn) // a node that runs on also hangs up in time
			stop()
			conn.Close()
		}
		retry.Sleep(ctx, nodeapi.RedialEvery)
	}
	return broke
}
