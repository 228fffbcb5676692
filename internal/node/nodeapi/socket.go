package nodeapi

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"syscall"

	"swarmboot/internal/platform/network"
)

const maxSocketPath = len(syscall.RawSockaddrUnix{}.Path) - 1

// ErrHandOver means that a socket could be made, but not for the owner that was asked for.
var ErrHandOver = errors.New("giving the socket to its owner (the node needs CAP_CHOWN)")

// CheckSocketPath refuses a path that a Unix socket's address cannot hold.
func CheckSocketPath(path string) error {
	if len(path) > maxSocketPath {
		return fmt.Errorf("%w: the socket path %s has %d bytes, and Linux allows %d: shorten the data folder's path",
			syscall.ENAMETOOLONG, path, len(path), maxSocketPath)
	}
	return nil
}

// Listen opens a Unix socket that only its owner can ever reach, replacing a dead node's.
// The owner is this process's user if owner is nil. A group, if given, is let in too.
func Listen(path string, owner *Owner) (net.Listener, error) {
	if err := CheckSocketPath(path); err != nil {
		return nil, err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// The file takes the mode that the socket has when it is bound.
	private := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var chmodErr error
		err := socket.Control(func(fd uintptr) { chmodErr = syscall.Fchmod(int(fd), 0o600) })
		return errors.Join(err, chmodErr)
	}}
	listener, err := network.Current.Listen(context.Background(), private, "unix", path)
	if err != nil || owner == nil {
		return listener, err
	}
	return giveAway(listener, path, *owner)
}

// Share gives a socket that is still ours to an owner, and lets one more user in. It closes the listener if it fails.
func Share(listener net.Listener, path string, owner Owner, user int, log *slog.Logger) (net.Listener, error) {
	if err := letIn(path, user, owner.GID >= 0); err != nil {
		log.Warn("the disk's user can open or commit it only as its --socket-owner, since its socket takes no ACL", "err", err)
	}
	return giveAway(listener, path, owner)
}

func giveAway(listener net.Listener, path string, owner Owner) (net.Listener, error) {
	if err := handOver(path, owner); err != nil {
		listener.Close()
		return nil, fmt.Errorf("%w: %w", ErrHandOver, err)
	}
	return listener, nil
}

// handOver changes the user last, since after that the mode is no longer ours to change.
func handOver(path string, owner Owner) error {
	if owner.GID >= 0 {
		if err := os.Lchown(path, -1, owner.GID); err != nil {
			return err
		}
		if err := os.Chmod(path, 0o660); err != nil {
			return err
		}
	}
	return os.Lchown(path, owner.UID, -1)
}
