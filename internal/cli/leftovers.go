package cli

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

const (
	// leftoverPatience is for a guest that the command has told to end, and has not waited for.
	leftoverPatience = 2 * time.Second
	leftoverPoll     = 20 * time.Millisecond
	// quietLooks in a row at leftovers that all sleep show that none is a guest on its way to the disk.
	quietLooks = 5
)

// leftover is a process that still used the job's disk after the command had exited with 0. The command did not wait for it,
// so its exit code says nothing of that guest. See journal/job-verdicts.md.
type leftover struct {
	PID  int    `json:"pid"`
	Name string `json:"name,omitempty"`
}

func errLeftovers(left []leftover) error {
	var names []string
	for _, l := range left {
		names = append(names, strings.TrimSpace(fmt.Sprint("process ", l.PID, " ", l.Name)))
	}
	return fmt.Errorf("the job has not passed: its command exited while the disk was in use by %s; the command must wait for its guest, so leave out -daemonize, or add `wait`",
		strings.Join(names, " and "))
}

// diskUsers finds a job's leftovers.
type diskUsers struct {
	node  nodeapi.Client
	disk  nodeapi.Disk // as last seen
	fresh bool         // the node has answered the last look
	ours  bool         // the job has neither kept nor lost the disk
}

// await gives those that use the disk time to go, and those that are starting time to reach it. It returns the ones that stay.
// A job that leaves nothing behind pays for one call to the node.
func (u *diskUsers) await(ctx context.Context, descendants func() []process.ID) []leftover {
	u.ours = true
	deadline := time.Now().Add(leftoverPatience)
	for quiet := 0; ; {
		remaining := descendants()
		u.look(ctx)
		if !u.ours {
			return nil
		}
		quiet++
		if !u.used() || slices.ContainsFunc(remaining, process.ID.Busy) {
			quiet = 0
		}
		users := u.among(remaining)
		settled := len(remaining) == 0 || quiet >= quietLooks
		if len(users) == 0 && settled || time.Now().After(deadline) || !retry.Sleep(ctx, leftoverPoll) {
			return users
		}
	}
}

func (u *diskUsers) look(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leftoverPatience)
	defer cancel()
	disk, err := u.node.Disk(ctx, u.disk.VM)
	u.fresh = err == nil
	if u.fresh {
		u.ours = disk != nil && disk.ID == u.disk.ID && !disk.Kept
	}
	if u.fresh && u.ours {
		u.disk = *disk
	}
}

// used reports whether the node is known to have served a guest from the disk.
func (u *diskUsers) used() bool { return u.fresh && (u.disk.Written || u.disk.Activity.Reads > 0) }

// among returns the clients that count as the job's. Unless the node has served a guest, it adds the descendants that were given
// the disk as an argument: one may be waiting for the node, or for something else before it opens the disk.
func (u *diskUsers) among(descendants []process.ID) (users []leftover) {
	for _, c := range u.disk.Processes {
		if u.isJobs(c, descendants) {
			users = append(users, u.describe(c.PID))
		}
	}
	for _, id := range descendants {
		listed := slices.ContainsFunc(users, func(l leftover) bool { return l.PID == id.PID })
		if !listed && !u.used() && !id.Dying() && namesDisk(strings.Join(id.Arguments(), " "), u.disk) {
			users = append(users, leftover{id.PID, id.Name()})
		}
	}
	return users
}

// isJobs also takes a guest that libvirt or another daemon started for the job. It leaves out an onlooker, who cannot write or is
// older than the job.
func (u *diskUsers) isJobs(c clients.Client, descendants []process.ID) bool {
	id := process.Of(c.PID)
	switch {
	case !u.sharesPIDs() || !id.Alive(): // the connection is then a descendant's, or else the node is only finishing its requests
		return u.fresh && slices.ContainsFunc(descendants, func(id process.ID) bool { return !id.Dying() })
	case id.Dying():
		return false
	default:
		mayWrite := c.Role == clients.Open || c.Role == clients.Writer
		older := id.Start != 0 && id.Start < process.Of(os.Getpid()).Start
		return slices.ContainsFunc(descendants, id.Is) || mayWrite && !older
	}
}

// sharesPIDs is false if the job is in a container, where the node's PIDs name other processes.
func (u *diskUsers) sharesPIDs() bool { return u.disk.Job == os.Getpid() }

func (u *diskUsers) describe(pid int) leftover {
	if !u.sharesPIDs() {
		return leftover{PID: pid}
	}
	return leftover{pid, process.Of(pid).Name()}
}
