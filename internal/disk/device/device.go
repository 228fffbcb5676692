// Package device is a VM's disk as every front end sees it. It decides which requests are allowed, bounds their memory,
// counts the reads and admits the clients, so a front end is left with only its protocol.
package device

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Disk holds a device's bytes. Its methods are called concurrently, with non-empty ranges inside the disk,
// and never with memory that a client can reach.
type Disk interface {
	Size() int64
	// TryReadAt fills p only if that needs no network and no device wait.
	TryReadAt(p []byte, off int64) bool
	ReadAt(ctx context.Context, p []byte, off int64) error
	// WriteAt never waits for the network, and does not keep p.
	WriteAt(p []byte, off int64) error
	// Zero makes a range read as zeros. It serves Trim too.
	Zero(off, length int64) error
	// Flush makes every completed WriteAt and Zero durable.
	Flush() error
	// Extents yields consecutive runs covering [off, off+length), in order, until yield returns false.
	Extents(ctx context.Context, off, length int64, yield func(length int64, zero bool) bool) error
}

// Lender is a Disk whose bytes can go to the client straight from where they lie in memory.
type Lender interface {
	// Lend calls use with the range's bytes, if they are at hand. They may change once use returns, and use must not wait.
	// If they are lasting, though, their pages may be unmapped but are never changed, so the kernel may hold on to them.
	Lend(off, length int64, use func(parts [][]byte, lasting bool)) bool
}

// Pass is one connection's right to the disk.
type Pass interface {
	// ReadOnly has the disk offered as read-only.
	ReadOnly() bool
	// Claim is asked as each change to the disk is checked. An error refuses the change with EPERM.
	Claim() error
	// MayWrite is asked just before the change. An error is a failure of the host, as if the disk had failed.
	MayWrite() error
	// Follow is called after the handshake, with a test for whether the client has gone. That may be used until Leave.
	Follow(presence func() Presence)
	// Drop comes before Leave if the device has ended a served connection, whose client may still count on the disk.
	Drop()
	// Vanish comes before Leave if a served connection has ended without the client's goodbye.
	Vanish()
	// Leave is called once no request is in progress. served says whether the handshake was completed.
	Leave(served bool)
}

type freePass struct{}

func (freePass) ReadOnly() bool         { return false }
func (freePass) Claim() error           { return nil }
func (freePass) MayWrite() error        { return nil }
func (freePass) Follow(func() Presence) {}
func (freePass) Drop()                  {}
func (freePass) Vanish()                {}
func (freePass) Leave(bool)             {}

// Waits follows reads while they wait, so that one is known of which is never answered. It is called concurrently.
type Waits interface {
	// Begin returns the start for End.
	Begin() time.Time
	// End comes after OnRead if the read was answered, if only with an error. Otherwise its client has left, or the device has closed.
	End(start time.Time, answered bool)
}

type unwatched struct{}

func (unwatched) Begin() time.Time    { return time.Time{} }
func (unwatched) End(time.Time, bool) {}

// Config describes a device. Only Disk is needed.
type Config struct {
	Name     string
	Disk     Disk
	ReadOnly bool
	// Unwritten reports whether the disk is as it was made. If it is nil, no client is told so.
	Unwritten func() bool
	// OnRequest hears of each request, concurrently.
	OnRequest func()
	// OnRead hears of each read of the disk, concurrently, unless its client left meanwhile.
	OnRead func(bytes int, took time.Duration, err error)
	// Waits hears of each read that the disk does not have at hand.
	Waits Waits
	// OnDrop hears of each client that is dropped or turned away for a cause, concurrently. served says whether it had done its handshake.
	OnDrop func(cause error, served bool)
	// OnRefusal hears of each change that its Pass refuses, concurrently, before the client does.
	OnRefusal func(cause error)
	// OnTurn hears how long a change has taken that waited behind others, concurrently.
	OnTurn func(took time.Duration)
	// Admit says what a client may do, before its handshake. An error turns it away, and net.ErrClosed does so quietly.
	Admit func(ctx context.Context, peer net.Conn) (Pass, error)
	// Budget is shared with the host's other devices. If nil, this one has a small one of its own.
	Budget *Budget
	Log    *slog.Logger
}

// Device is one disk, on any number of sockets.
type Device struct {
	config   Config
	created  time.Time
	clients  atomic.Int32 // on all its sockets
	writers  writers
	warnings rate.Sometimes
}

// New returns a device that nobody serves yet.
func New(c Config) *Device {
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	c.Budget = cmp.Or(c.Budget, NewBudget(2*MaxPayload))
	if c.Admit == nil {
		c.Admit = func(context.Context, net.Conn) (Pass, error) { return freePass{}, nil }
	}
	if c.OnRequest == nil {
		c.OnRequest = func() {}
	}
	if c.OnRead == nil {
		c.OnRead = func(int, time.Duration, error) {}
	}
	if c.Waits == nil {
		c.Waits = unwatched{}
	}
	if c.OnDrop == nil {
		c.OnDrop = func(error, bool) {}
	}
	if c.OnRefusal == nil {
		c.OnRefusal = func(error) {}
	}
	if c.OnTurn == nil {
		c.OnTurn = func(time.Duration) {}
	}
	return &Device{config: c, created: time.Now(),
		writers: writers{all: map[*Session]*writer{}}, warnings: rate.Sometimes{First: 10, Interval: time.Second}}
}

// Name is what clients may call the disk.
func (d *Device) Name() string { return d.config.Name }

// Size is the disk's length in bytes.
func (d *Device) Size() int64 { return d.config.Disk.Size() }

// Unwritten reports whether the disk is known to be as it was made.
func (d *Device) Unwritten() bool { return d.config.Unwritten != nil && d.config.Unwritten() }

// Clients is the number of open connections.
func (d *Device) Clients() int { return int(d.clients.Load()) }

// warn logs at a bounded rate, since a guest can make requests fail as fast as it likes.
func (d *Device) warn(message string, args ...any) {
	d.warnings.Do(func() { d.config.Log.Warn(message, append(args, "export", d.config.Name)...) })
}

// now reads only the monotonic clock, which halves the cost of time.Now.
func (d *Device) now() time.Duration { return time.Since(d.created) }
