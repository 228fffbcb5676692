package shares

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/disk/sharefs"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/tasks"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/systemd"
)

const (
	watchEvery = 200 * time.Millisecond
	// maxShares bounds the memory and the descriptors that callers can have the node spend.
	maxShares = 1024
)

// VM is what a share needs of one of its users, as that is now.
type VM struct {
	Unread bool // its record has only its name
	Record records.VM
	Boot   *boot.Boot // nil unless its disk is served
	// Has reports whether a process is its job or a client of its disk.
	Has     func(pid int) bool
	Trouble func(nodeapi.Trouble)
}

// Config is what a Set needs of its node.
type Config struct {
	Images func() *boot.Images // called only once the node takes commands
	Tasks  *tasks.Group
	VM     func(name string) (VM, bool)
	Store  *systemd.Sockets // may be nil
	Log    *slog.Logger
}

// Set is a node's shares.
type Set struct {
	Config

	mu     sync.Mutex // guards shares, and each share's users
	shares map[key]*share
}

// key has the holder's user, since whoever has a mount can answer its reads.
type key struct {
	uid   int
	mount string
}

// user is one holder's claim on a share for a VM. Its link may have ended.
type user struct {
	request nodeapi.ShareUse
	link    nodeapi.ShareLink
	unheld  atomic.Bool // the link has ended
}

func (u *user) hangUp() {
	if u.link.UnixConn != nil { // one that was restored has none
		u.link.Close()
	}
}

// NewSet returns a set with no shares.
func NewSet(config Config) *Set { return &Set{Config: config, shares: map[key]*share{}} }

// vmOf finds the VM that a request was made for.
func (s *Set) vmOf(request nodeapi.ShareUse) (VM, bool) {
	vm, found := s.VM(request.VM)
	return vm, found && vm.Record.Attached.Equal(request.Attached)
}

// Share implements nodeapi.Sharer. Whoever may use a VM's disk may read its image.
func (s *Set) Share(ctx context.Context, request nodeapi.ShareUse) (func(nodeapi.ShareLink), error) {
	caller := nodeapi.CallerOf(ctx)
	vm, found := s.vmOf(request)
	if !found && vm.Unread { // the holder must go on holding
		return nil, retry.Later(fmt.Errorf("the record of VM %s cannot be read", request.VM))
	} else if !found {
		return nil, nodeapi.NoDisk.Errorf("VM %.80s no longer has the disk whose files were asked for", request.VM)
	} else if err := caller.May(request.VM, vm.Record.User); err != nil {
		return nil, err
	}
	return func(link nodeapi.ShareLink) {
		ctx, end, err := s.Tasks.Begin(context.WithoutCancel(ctx))
		if err != nil {
			return
		}
		defer end()
		defer context.AfterFunc(ctx, func() { link.Close() })()
		s.converse(key{caller.UID, request.Mount}, &user{request: request, link: link}, vm)
	}, nil
}

// converse takes a link from Join to its end. A word that cannot be sent ends the link, which the holder then opens again.
func (s *Set) converse(k key, u *user, vm VM) {
	defer u.unheld.Store(true)
	if word, offered, err := u.link.Hear(); err != nil || word != nodeapi.Join {
		closeAny(offered)
		return
	} else if !s.join(k, u, vm, offered) {
		return
	}
	word, stray, err := u.link.Hear()
	closeAny(stray)
	if err == nil && word == nodeapi.Leave {
		s.leave(k, u)
		_ = u.link.Say(nodeapi.Left, nil)
	}
}

func closeAny(m *sharefs.Mount) {
	if m != nil {
		m.Close()
	}
}

// join takes the offered mount over, and answers. The first byte on a link never waits, and the lock keeps the share's descriptors open.
func (s *Set) join(k key, u *user, vm VM, offered *sharefs.Mount) (joined bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sh := s.shares[k]
	if sh == nil && offered != nil && len(s.shares) < maxShares {
		sh = s.start(k, u.request, vm.Record, *offered)
	} else {
		closeAny(offered)
	}
	switch {
	case sh == nil && offered == nil:
		_ = u.link.Say(nodeapi.NoMount, nil)
	case sh == nil || sh.record.Digest != vm.Record.Digest:
		_ = u.link.Say(nodeapi.Invalid, nil)
	default:
		sh.add(u, vm)
		sh.store(vm.Record.Job == nil)
		return u.link.Say(nodeapi.Served, new(sh.server.Mount())) == nil
	}
	return false
}

// start needs s.mu. It returns nil if the mount cannot be served.
func (s *Set) start(k key, request nodeapi.ShareUse, record records.VM, m sharefs.Mount) *share {
	sh := &share{set: s, key: k, record: record, readers: map[int]*user{}}
	folder := sharefs.Folder{UID: request.Owner.UID, GID: request.Owner.GID, Mode: request.Mode & 0o666, Files: sh.files()}
	server, err := sharefs.NewServer(m, folder, sh)
	if err != nil {
		m.Close()
		s.Log.Warn("not serving an image's files", "vm", request.VM, "err", err)
		return nil
	}
	image, closeImage := s.Images().Open(record)
	sh.server, sh.image, s.shares[k] = server, image, sh
	ctx, stop := context.WithCancel(s.Tasks.Context())
	s.Tasks.Go(func() {
		defer stop()
		for needed := true; needed; {
			needed = retry.Sleep(ctx, watchEvery) && s.prune(k, sh)
		}
	})
	s.Tasks.Go(func() {
		server.Run(ctx)
		stop()
		s.forget(k, sh)
		server.Close()
		closeImage()
	})
	return sh
}

// prune drops the users whose disks have gone, and reports whether the share is still needed. If not, nobody can join it any more.
func (s *Set) prune(k key, sh *share) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	sh.drop(func(u *user) bool {
		_, found := s.vmOf(u.request)
		if !found {
			u.hangUp()
		}
		return !found
	})
	if len(sh.users) == 0 && !sh.server.Mount().IsOpen() {
		delete(s.shares, k)
	}
	return s.shares[k] == sh
}

func (s *Set) forget(k key, sh *share) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shares[k] == sh {
		delete(s.shares, k)
	}
	for _, u := range sh.users {
		u.hangUp()
	}
	sh.unstore()
}

// leave ends a VM's use of a share, unless it has another holder.
func (s *Set) leave(k key, leaver *user) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sh := s.shares[k]; sh != nil {
		sh.drop(func(u *user) bool { return u == leaver })
	}
}

// PathOf returns where a VM's share is mounted, or "".
func (s *Set) PathOf(record records.VM) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sh := range s.shares {
		for _, u := range sh.users {
			if u.request.VM == record.Name && u.request.Attached.Equal(record.Attached) {
				return u.request.Path
			}
		}
	}
	return ""
}

// Digests lists the images of all shares, which a process may be reading after its VM has gone.
func (s *Set) Digests() (digests []piece.Name) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sh := range s.shares {
		digests = append(digests, sh.record.Digest)
	}
	return digests
}
