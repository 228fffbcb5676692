package member

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Request is a call from one member to another. With no notes it only asks for a Reply.
type Request struct {
	From     report `json:"from"`
	To       string `json:"to"`   // the address that was called
	Gate     gate   `json:"gate"` // the receiver's, as last heard
	Notes    []note `json:"notes,omitempty"`
	WantSeed bool   `json:"want_seed,omitempty"`
	WantLog  bool   `json:"want_log,omitempty"` // although its own looks better, since that is of another history
	// TakesTail says that it understands Reply.Tail, which 0.5.0 does not.
	TakesTail bool `json:"takes_tail,omitempty"`
}

// Reply answers a Request at once, from memory.
type Reply struct {
	From      report `json:"from"`
	Log       *Log   `json:"log,omitempty"`  // if the caller is waking, and this log is better than its own
	Tail      *tail  `json:"tail,omitempty"` // in place of Log, if the caller has the rest
	Seed      []byte `json:"seed,omitempty"`
	Resend    bool   `json:"resend,omitempty"`    // the notes were dropped, because the gate has changed
	Unseated  bool   `json:"unseated,omitempty"`  // the caller's ID has lost its seat
	Forgotten bool   `json:"forgotten,omitempty"` // the caller's run must stay out
	Rivalled  bool   `json:"rivalled,omitempty"`  // another run has the caller's address
}

// gate must be quoted by every note. It changes when another member begins to wake, and a dead process cannot learn the new one.
type gate struct {
	Session uint64 `json:"session"` // random, and new each time that the member begins to wake
	Count   uint64 `json:"count"`
}

// report is what a member says of itself in every request and reply.
type report struct {
	Run       string   `json:"run"`
	Format    int      `json:"format,omitempty"` // see Config
	Gate      gate     `json:"gate"`
	Addrs     []string `json:"addrs,omitempty"` // at which it has been reached
	ID        uint64   `json:"id,omitempty"`    // its seat, or 0 while it wakes
	Head      head     `json:"head"`
	Backup    Backup   `json:"backup,omitzero"`
	Emptied   bool     `json:"emptied,omitempty"` // see Log
	Saved     bool     `json:"saved,omitempty"`   // its whole log is on its disk
	Disk      string   `json:"disk,omitempty"`    // why it cannot save
	Failure   string   `json:"failure,omitempty"` // why it could not found a log
	Damaged   bool     `json:"damaged,omitempty"`
	WantsSeat bool     `json:"wants_seat,omitempty"`
	Missing   []string `json:"missing,omitempty"` // the peers that keep it from taking part in a founding
	claim
}

func (r *report) awake() bool { return r.ID != 0 }

// note is a message between two awake members of one era. It has one of its fields.
type note struct {
	Raft    *pb.Message `json:"raft,omitempty"`
	Probe   *probe      `json:"probe,omitempty"`   // asks the receiver to save
	Probed  *probe      `json:"probed,omitempty"`  // says how that went
	Propose *Entry      `json:"propose,omitempty"` // for the leader of the entry's term
}

type probe struct {
	Session uint64 `json:"session"`
	Number  uint64 `json:"number"`
	Failure string `json:"failure,omitempty"`
}

// head describes a log, well enough to choose between two.
type head struct {
	Era      Era    `json:"era"`
	Term     uint64 `json:"term"`
	Last     Point  `json:"last"`
	Commit   Point  `json:"commit"`
	Chain    uint32 `json:"chain"` // at Commit
	Commands uint64 `json:"commands"`
	Changes  uint64 `json:"changes"`
	Mark     string `json:"mark,omitempty"`
	Pardons  uint64 `json:"pardons,omitempty"`
	Lone     bool   `json:"lone,omitempty"`
	Blank    bool   `json:"blank,omitempty"`
}

func (h head) exists() bool { return h.Era.Log != "" }

// used reports whether a leader has written to the log since its founding.
func (h head) used() bool { return h.Last.Index > h.Era.Start }

// firm reports whether the log never gives way to another. A first founding by several members is not firm until it is used,
// since two may have been made at once.
func (h head) firm() bool { return h.exists() && !h.Blank && (h.Lone || h.Era.Epoch > 1 || h.used()) }

// foreign reports whether two logs are different farms', and must stay apart.
func (h head) foreign(other head) bool { return h.Era.Log != other.Era.Log && h.firm() && other.firm() }

// compare is positive if h is the better of two logs that are not foreign.
func (h head) compare(other head) int {
	prefer := func(a, b bool) int {
		if a == b {
			return 0
		} else if a {
			return 1
		}
		return -1
	}
	shared, used := prefer(!h.Lone, !other.Lone), prefer(h.used(), other.used())
	switch {
	case h.Era.Log != other.Era.Log:
		return cmp.Or(prefer(h.exists(), other.exists()), prefer(h.firm(), other.firm()), prefer(!h.Blank, !other.Blank),
			shared, used, cmp.Compare(h.Era.Log, other.Era.Log))
	case h.Pardons != other.Pardons && (h.Lone || h.Era != other.Era): // An accepted loss outranks every log from before it.
		return cmp.Compare(h.Pardons, other.Pardons)
	case h.Lone && other.Lone: // Copies of a lone log count their terms apart, so terms say nothing, and each start adds commands.
		return cmp.Or(cmp.Compare(h.Era.Epoch, other.Era.Epoch), cmp.Compare(h.Changes, other.Changes), cmp.Compare(h.Commands, other.Commands))
	case h.Era != other.Era:
		return cmp.Or(cmp.Compare(h.Era.Epoch, other.Era.Epoch), shared, used, cmp.Compare(h.Era.Draw, other.Era.Draw))
	}
	return cmp.Or(cmp.Compare(h.Last.Term, other.Last.Term), cmp.Compare(h.Last.Index, other.Last.Index))
}
