package device

import (
	"context"
	"syscall"

	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// MaxPayload is the most bytes that Do takes for one read or write. NBD's clients assume this much.
const MaxPayload = 32 << 20

// Op is a kind of request.
type Op uint8

// The kinds of request.
const (
	Read Op = iota + 1
	Write
	Flush
	Trim
	Zero
	Extents
)

var ops = [...]struct {
	name     string
	modifies bool
	pastEnd  syscall.Errno
}{
	Read:    {"read", false, syscall.EINVAL},
	Write:   {"write", true, syscall.ENOSPC},
	Flush:   {"flush", false, 0},
	Trim:    {"trim", true, syscall.EINVAL},
	Zero:    {"write zeroes", true, syscall.ENOSPC},
	Extents: {"block status", false, syscall.EINVAL},
}

// Request is what a client asks of the disk. A Flush has no range.
type Request struct {
	Op             Op
	FUA            bool // the change must be durable before the reply
	Staged         bool // the write is a QueuedWrite, whose batch is acknowledged later
	Offset, Length uint64
}

// Session is one connection's use of a device. It is safe for concurrent use.
type Session struct {
	*Device
	allowance
	size    uint64
	pass    Pass
	writes  writeQueue
	serving context.Context // ends when the server closes
	ctx     context.Context
	cancel  context.CancelFunc
}

func (d *Device) newSession(serving context.Context) *Session {
	s := &Session{Device: d, allowance: newAllowance(), size: uint64(d.Size()), serving: serving}
	s.ctx, s.cancel = context.WithCancel(serving)
	return s
}

// Context ends when nobody is left to take a reply. A request that fails after that must get none:
// the error would reach the guest, whereas a client that reconnects has the request done again.
func (s *Session) Context() context.Context { return s.ctx }

// End ends the Context, and so frees the reads that wait.
func (s *Session) End() { s.cancel() }

// AwaitDescriptors runs a step, and repeats it for as long as it lacks file descriptors and the session lasts.
// A guest can wait, whereas one failed request makes its file system read-only.
func (s *Session) AwaitDescriptors(step func() error) error {
	for {
		err := step()
		if !vfs.OutOfDescriptors(err) {
			return err
		}
		s.warn("a client waits for a free file descriptor", "err", err)
		if !retry.Sleep(s.ctx, acceptPause) {
			return err
		}
	}
}

// ReadOnly reports whether this client must be offered a read-only disk.
func (s *Session) ReadOnly() bool { return s.config.ReadOnly || s.pass.ReadOnly() }

// CountRequest is called once for each request, of whatever kind, as it enters.
func (s *Session) CountRequest() { s.config.OnRequest() }

// Check returns why r must be refused, or 0. The session's other methods take only requests that have passed.
// It may block if r changes the disk.
func (s *Session) Check(r Request) (code syscall.Errno, why string) {
	op := &ops[r.Op]
	switch {
	case r.Op == Flush:
		return 0, ""
	case op.modifies && s.config.ReadOnly:
		return syscall.EPERM, "the disk is read-only"
	case r.Length == 0:
		if r.Op == Zero { // This is how a file's server of 0.6.0 becomes the writer without changing the disk.
			_ = s.pass.Claim() // a refusal counts only at its next write
		}
		return syscall.EINVAL, "the range is empty"
	case r.Offset > s.size || r.Length > s.size-r.Offset:
		return op.pastEnd, "the range goes past the end of the disk"
	case op.modifies:
		if err := s.pass.Claim(); err != nil {
			s.warn("refused a write", "err", err)
			s.config.OnRefusal(err)
			return syscall.EPERM, err.Error()
		}
	}
	return 0, ""
}

// TryRead fills p if the disk has the bytes at hand.
func (s *Session) TryRead(p []byte, off uint64) bool {
	began := s.now()
	if !s.config.Disk.TryReadAt(p, int64(off)) {
		return false
	}
	s.config.OnRead(len(p), s.now()-began, nil)
	return true
}

// Do does any request but Extents, and may block. payload is a Read's or a Write's.
func (s *Session) Do(r Request, payload []byte) error {
	if r.Op == Read {
		return s.noteFailure(r, s.read(payload, int64(r.Offset)))
	}
	return s.noteFailure(r, s.AwaitDescriptors(func() error { return s.modify(r, payload) }))
}

// Runs does an Extents request as Disk.Extents does, and may block.
func (s *Session) Runs(r Request, yield func(length int64, zero bool) bool) error {
	return s.noteFailure(r, s.config.Disk.Extents(s.ctx, int64(r.Offset), int64(r.Length), yield))
}

func (s *Session) read(p []byte, off int64) error {
	began, start := s.now(), s.config.Waits.Begin()
	err := s.AwaitDescriptors(func() error { return s.config.Disk.ReadAt(s.ctx, p, off) })
	answered := err == nil || s.ctx.Err() == nil
	if answered {
		s.config.OnRead(len(p), s.now()-began, err)
	}
	s.config.Waits.End(start, answered)
	return err
}

func (s *Session) modify(r Request, payload []byte) (err error) {
	if ops[r.Op].modifies {
		if err := s.awaitDeparted(); err != nil {
			return err
		}
		if err := s.pass.MayWrite(); err != nil {
			return err
		}
	}
	disk := s.config.Disk
	switch r.Op {
	case Write:
		if batcher, batches := disk.(Batcher); batches && r.Staged {
			return batcher.StageAt(payload, int64(r.Offset))
		}
		err = disk.WriteAt(payload, int64(r.Offset))
	case Trim, Zero:
		err = disk.Zero(int64(r.Offset), int64(r.Length))
	}
	if err == nil && (r.Op == Flush || r.FUA) {
		err = disk.Flush()
	}
	return err
}

// noteFailure logs err, and returns it.
func (s *Session) noteFailure(r Request, err error) error {
	if err != nil && s.ctx.Err() == nil {
		s.warn("a request failed", "command", ops[r.Op].name, "offset", r.Offset, "length", r.Length, "err", err)
	}
	return err
}
