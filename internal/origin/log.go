package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

const (
	// majorityTimeout outlasts an election, and is how soon a command hears that there is no majority.
	majorityTimeout = 4 * time.Second
	// proposeTimeout outlasts the unseating of a member whose disk has hung, and ends before the command's own wait.
	proposeTimeout = 8 * time.Second
	// reportPause gathers hosts' statements into one entry.
	reportPause = 250 * time.Millisecond
	// tickPeriod bounds the running time that the trash's clock loses if every member stops.
	tickPeriod = time.Hour
	// freeingTime is how long after the start of rm or gc the log may spend the whole reserve.
	freeingTime = time.Minute
)

// membership is an origin's part in the log.
type membership struct {
	*raftlog.Log
	run        string
	folder     catalog.FarmID // the farm that the store was in when it was opened, if it says
	olderPeers []string       // the origins that its catalogue from before the log names

	reporting    *semaphore.Weighted             // held from reading the catalogue's News until they are logged
	shown        atomic.Pointer[catalog.Receipt] // a host's or its own, of a change that this member lacked
	lostLog      atomic.Pointer[lostLog]
	alone        loneAnswers
	freeingUntil atomic.Pointer[time.Time]
}

// join opens the catalogue and the log. Until there is a log, the catalogue is what the store alone would found.
func (o *Origin) join(config Config) error {
	seed, err := catalog.ReadSeed(o.disk, config.Store, o.store)
	if err != nil {
		return err
	} else if o.witness && len(seed.Records) > 0 {
		return fmt.Errorf("%s holds images, and a witness has none: give it a folder of its own", config.Store)
	}
	seed.Witness = o.witness
	catalog.NoteWitness(o.disk, config.Store, o.witness)
	encoded := seed.Encode()
	alone, err := catalog.Found(nil, map[string][]byte{"": encoded})
	if err != nil {
		return err
	}
	if err := o.catalog.Restore(alone); err != nil {
		return err
	}
	o.catalog.Shelve(seed.Records)
	o.farm.folder, o.farm.olderPeers, o.farm.reporting = seed.Farm, seed.Peers(), semaphore.NewWeighted(1)
	o.peers.listed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(config.Peers, seed.Peers()))))
	opened := make(chan struct{}) // until then the lost removals are not known
	defer close(opened)
	save := func(write func() error) error {
		<-opened
		if err := o.shelf.MarkLostTombstones(); err != nil {
			return err
		}
		return o.withRoom(write)
	}
	o.farm.Log, err = raftlog.Open(raftlog.Config{
		Peers: o.peers.listed, FS: sharedFiles{o.disk}, Dir: config.Store, Socket: raftlog.SocketOf(o.addr), WithRoom: save, Log: o.log,
		Machine: o.catalog, Freeze: o.catalog.Freeze, Format: catalog.Format, NewMachine: func() raftlog.Machine { return catalog.New(time.Now) },
		Shown: o.showMark, SetAside: o.reviewLostLog, Redial: o.peers.redial,
		Seed: func() []byte {
			o.catalog.Audit(o.auditEntry) // an earlier run has logged the entries that were on the disk
			return encoded
		},
		Found: catalog.Found, Outvoted: catalog.Outvoted, Inherit: catalog.Inherit, Call: o.callMember,
	})
	if err != nil {
		return err
	}
	status := o.farm.Status()
	o.farm.run = status.Run
	o.shelf.RecallLostRemovals(seed.Removed, status.StartedBlank && catalog.Marked(o.disk, config.Store))
	return nil
}

// wants reports whether a catalogue lacks a receipt's change, and not that of the receipt which is kept already.
func (f *membership) wants(c *catalog.Catalog, receipt catalog.Receipt) bool {
	shown := f.shown.Load()
	return (shown == nil || !c.Lacks(*shown) || receipt.Pardons > shown.Pardons) && c.Lacks(receipt)
}

// sharedFiles makes files that a group which may publish into the store can read.
type sharedFiles struct{ vfs.FS }

func (s sharedFiles) OpenFile(path string, flag int, mode fs.FileMode) (vfs.File, error) {
	if flag&os.O_CREATE != 0 {
		_ = s.Remove(path) // a partial file that `cp -al` caught is another store's too
		mode = 0o640
		if folder, err := s.Stat(filepath.Dir(path)); err == nil && folder.Mode()&0o007 == 0 { // it keeps others out, and its group may not be this process's
			mode = 0o644
		}
	}
	return s.FS.OpenFile(path, flag, mode)
}

func (o *Origin) withRoom(write func() error) error {
	if until := o.farm.freeingUntil.Load(); until != nil && time.Now().Before(*until) {
		return o.store.WithRoom(write)
	}
	return o.store.WithSpareRoom(write)
}

func (o *Origin) serveRaft(w http.ResponseWriter, r *http.Request) error {
	var message []byte
	err := serve.Read(w, r, func(body io.Reader) (err error) {
		message, err = io.ReadAll(body)
		return err
	})
	if err == nil {
		message, err = o.farm.Serve(r.Context(), message)
	}
	if err == nil {
		_, _ = w.Write(message) // fails only if the caller has gone
	}
	return err
}

// estranged fails if the store is of another farm than the log that this member has joined. Nothing in it may then count.
func (o *Origin) estranged() error {
	if farm := o.catalog.Farm(); o.farm.folder.Excludes(farm) {
		return fmt.Errorf("its store is %w (%q) than the other members (%q), as when it is from before a rebuild: start it on an empty folder",
			catalog.ErrOtherFarm, o.farm.folder, farm)
	}
	return nil
}

// confirm returns once a majority has shown that the catalogue is up to date.
func (o *Origin) confirm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, majorityTimeout)
	defer cancel()
	return o.explain(o.farm.Read(ctx, nil))
}

// propose returns a command's outcome once the log has it. It fails with originapi.ErrUnknown if the log may yet get it.
func (o *Origin) propose(ctx context.Context, command catalog.Command) (outcome catalog.Outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	if err := o.admitAfterRestore(ctx, command); err != nil {
		return outcome, err
	}
	command.Tick = o.catalog.Tick()
	result, err := o.farm.Propose(ctx, command.Encode())
	if err == nil {
		err = json.Unmarshal(result, &outcome)
	}
	if outcome.Begun != "" || len(outcome.Retired.Removed) > 0 && o.isAlone() { // The mark and the tombstones are what is left if every log is lost.
		_ = o.shelf.Bury() // the timer logs any failure
	}
	return outcome, o.explain(err)
}

// explain gives the log's errors their meaning for a command, and names the cure for a pair.
func (o *Origin) explain(err error) error {
	switch {
	case err == nil:
		return nil
	case !errors.Is(err, raftlog.ErrNoMajority):
		return retry.Later(fmt.Errorf("%w: %s", originapi.ErrUnknown, err.Error()))
	case len(o.catalog.Summary().Members) == 2:
		err = fmt.Errorf("%w. Two members make changes only together: to go on while one is away, add a third with `swarmboot witness`", err)
	}
	return retry.Later(err)
}

// keepReporting proposes what this member has to say, as soon as it can.
func (o *Origin) keepReporting() {
	for pause := time.Duration(0); retry.Sleep(o.ctx, pause); {
		pause = min(2*pause+time.Millisecond, reportPause)
		if o.farm.Status().Awake {
			_ = o.report(o.ctx) // the origin's health tells why the log takes no entry
		}
	}
}

// report returns once the log has this member's present run, any receipt that it lacks, and all that hosts have said here.
func (o *Origin) report(ctx context.Context) error {
	if err := o.farm.reporting.Acquire(ctx, 1); err != nil {
		return retry.Later(fmt.Errorf("the log has yet to take this origin's news: %w", cmp.Or(o.farm.Status().Problem, err)))
	}
	defer o.farm.reporting.Release(1)
	var commands []catalog.Command
	status, members := o.farm.Status(), o.catalog.Summary().Members
	if status.AllCurrent && o.catalog.Format() < catalog.Format {
		commands = append(commands, catalog.Command{Upgrade: catalog.Format})
	}
	if members[status.Self].Run != o.farm.run {
		member := catalog.Member{Run: o.farm.run, Witness: o.witness}
		commands = append(commands, catalog.Command{Wake: &catalog.Waking{Addr: status.Self, Member: member, Beside: status.Answering}})
	}
	for addr, member := range members { // an origin that is left alone has no address, and its earlier run must not count as another member
		isOther := slices.Contains(slices.Concat(status.Away, status.Forgotten), addr) && !slices.Contains(status.Addrs, addr)
		if status.Awake && status.Self == "" && addr != "" && member.Run != o.farm.run && !isOther {
			commands = append(commands, catalog.Command{ForgetMember: addr})
		}
	}
	if o.isReliedOn() {
		commands = append(commands, catalog.Command{Begin: true})
		defer o.fleet.ShowReceipts()
	}
	if shown := o.farm.shown.Load(); shown != nil && o.catalog.Lacks(*shown) && o.confirm(ctx) == nil {
		if o.catalog.LacksUnawares(*shown) {
			o.log.Error("a host or this member has the receipt of a change that the log lacks", "err", catalog.ErrHistoryLost)
			commands = append(commands, catalog.Command{Lose: shown})
		}
	}
	news := o.catalog.News()
	if news != nil || o.catalog.Tick().Elapsed > tickPeriod && len(o.catalog.Trash()) > 0 {
		commands = append(commands, catalog.Command{Hear: news})
	}
	for _, command := range commands {
		if _, err := o.propose(ctx, command); err != nil {
			return retry.Later(errors.New(err.Error())) // no operator's change is in doubt
		}
	}
	o.catalog.Logged(news)
	return nil
}

// receipt is what hosts keep of the farm. A member that has yet to wake has nothing to tell them.
func (o *Origin) receipt() catalog.Receipt {
	receipt := o.catalog.Receipt()
	if receipt.Farm == "" || !o.farm.Status().Awake {
		return catalog.Receipt{}
	}
	receipt.Signature = o.peers.ring.Sign(keys.Origin, receipt.Claim())
	return receipt
}

// show takes a host's receipt, and keeps it if it is true and the catalogue lacks its change.
func (o *Origin) show(receipt catalog.Receipt) {
	if o.farm.wants(o.catalog, receipt) && o.peers.ring.Signed(keys.Origin, receipt.Claim(), receipt.Signature) {
		o.farm.shown.Store(&receipt)
	}
}

// checkHistory fails if the log has lost a change, or may have. shown must be from before the catalogue was last confirmed.
// A pair confirms a lookup without its other member, so the change may also be among the entries that are pending here.
func (o *Origin) checkHistory(shown *catalog.Receipt) error {
	isShown := func(entry []byte) bool { return shown.ID != "" && shown.Of(catalog.IDOf(entry)) }
	if shown != nil && o.catalog.Lacks(*shown) && !slices.ContainsFunc(o.farm.Pending(), isShown) && o.catalog.Lacks(*shown) {
		return catalog.ErrHistoryLost
	}
	return cmp.Or(o.checkRestored(), o.catalog.CheckHistory())
}
