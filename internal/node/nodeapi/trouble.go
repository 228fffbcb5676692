package nodeapi

import (
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/platform/lazy"
)

// Trouble is a way in which the host has let a guest down. It tells a broken host from a broken test.
type Trouble struct {
	Kind    TroubleKind `json:"kind"`
	Message string      `json:"message"`
	Earlier bool        `json:"earlier,omitempty"` // it is from before the disk was last resumed
}

// TroubleKind is for programs to act on.
type TroubleKind string

// The kinds; docs/api.md describes them.
const (
	FailedWrites TroubleKind = "failed_writes"
	FailedReads  TroubleKind = "failed_reads"
	Stall        TroubleKind = "stall"
	Refused      TroubleKind = "refused"
	Lost         TroubleKind = "lost"
	Dropped      TroubleKind = "dropped"
	CutOff       TroubleKind = "cut_off"
	Unknown      TroubleKind = "unknown"
)

// Harms reports whether the disk may lack something that its guest meant to write.
func (t Trouble) Harms() bool { return t.Kind != Stall }

// NamesSocket goes by the socket's own name, which is unique, and which no form has to escape.
func NamesSocket(text, socket string) bool {
	return socket != "" && strings.Contains(text, filepath.Base(socket))
}

var (
	reconnectDelay = lazy.Regexp(`reconnect-delay\W+(\d+)`)
	exportOption   = lazy.Regexp(`export(?:=|"\s*:\s*")([\w.-]+)`)
)

// waitsFor reports whether an argument has NBD requests wait for so long. One delay may override another, so the shortest counts.
func waitsFor(argument string, away time.Duration) bool {
	delays := reconnectDelay().FindAllStringSubmatch(argument, -1)
	return delays != nil && !slices.ContainsFunc(delays, func(delay []string) bool {
		seconds, _ := strconv.ParseFloat(delay[1], 64) // it is all digits
		return seconds <= away.Seconds()
	})
}

// IsAwaitedBy reports whether a client's arguments show that its requests to each of the disks outlast so long a break.
// Nothing else does: one that fails them until it has reconnected looks the same to the node.
func (d Disk) IsAwaitedBy(arguments []string, away time.Duration) bool {
	named := false
	for _, one := range d.All() {
		waits := slices.ContainsFunc(arguments, func(argument string) bool {
			return NamesSocket(argument, one.Socket) && waitsFor(argument, away) || NamesSocket(argument, one.VhostUser)
		})
		if !waits && slices.ContainsFunc(arguments, func(argument string) bool { return NamesSocket(argument, one.Socket) }) {
			return false
		}
		named = named || waits
	}
	return named
}

// IsAwaitedThroughLinksBy is IsAwaitedBy for a client that names only links to the sockets, and has reached the given one.
// A VM's links all lead to one protocol. A vhost-user client never fails a request, and an NBD client names each disk by its export.
func (d Disk) IsAwaitedThroughLinksBy(arguments []string, reached string, away time.Duration) bool {
	if slices.ContainsFunc(d.All(), func(one NamedDisk) bool { return NamesSocket(reached, one.VhostUser) }) {
		return true
	}
	for _, export := range d.Exports() {
		waits := slices.ContainsFunc(arguments, func(argument string) bool {
			named := exportOption().FindStringSubmatch(argument)
			return named != nil && named[1] == export.Name && waitsFor(argument, away)
		})
		if !waits {
			return false
		}
	}
	return true
}

// CheckWhole refuses to make the next image from a disk that failed its guest, since a command may exit with 0 all the same.
func CheckWhole(trouble []Trouble) error {
	if i := slices.IndexFunc(trouble, Trouble.Harms); i >= 0 {
		return Incomplete.Errorf("the disk may be incomplete: %s; `commit --allow-incomplete` publishes it as it is", trouble[i].Message)
	}
	return nil
}
