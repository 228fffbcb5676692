package member

import "slices"

// A log's base can take many seconds to send, and a waking member needs each entry that is added meanwhile, its own seat among them.
// So it is sent no base that it has.

// tail is the entries of a log that follow those which a caller had committed. The reply's head has the log's term and commit.
type tail struct {
	Entries []Entry `json:"entries"`
}

// enclose puts its log in a reply.
func (m *Member) enclose(request *Request, reply *Reply) {
	if theirs := request.From.Head; request.TakesTail && m.log.passes(theirs) {
		reply.Tail = &tail{m.log.after(theirs.Commit.Index)}
	} else {
		reply.Log = new(m.log)
	}
}

// enclosed takes the log out of a reply. It returns nil if there is none, or if its own no longer has what a tail follows.
func (m *Member) enclosed(request *Request, reply *Reply) *Log {
	log, rest, asked, theirs := reply.Log, reply.Tail, request.From.Head, reply.From.Head
	reply.Log, reply.Tail = nil, nil
	if rest == nil || !m.log.passes(asked) {
		return log
	}
	shared := m.log.Entries[:asked.Commit.Index-m.log.Base.Index]
	return &Log{Base: m.log.Base, Entries: slices.Concat(shared, rest.Entries), Term: theirs.Term, Commit: max(theirs.Commit.Index, asked.Commit.Index)}
}
