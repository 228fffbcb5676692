package cli

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/job"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

const (
	// leftoverTimeout is for a guest that the command has told to end, and has not waited for.
	leftoverTimeout = 2 * time.Second
	leftoverPoll    = 20 * time.Millisecond
	// quietLooks in a row at leftovers that all sleep show that none is a guest on its way to the disk.
	quietLooks = 5
)

type leftover = job.Leftover

const (
	lookEvery   = time.Second
	redialEvery = nodeapi.RedialEvery
)

// diskUsers finds a job's leftovers.
type diskUsers struct {
	node   nodeapi.Client
	disk   nodeapi.Disk // as last seen
	file   diskfile.Path
	fresh  bool      // the node has answered the last look
	active time.Time // when a client last read or wrote between two looks
}

// await gives those that use the disk time to go, and those that are starting time to reach it. It returns the ones that stay.
// A job that has used its disk and leaves nothing behind pays for one call to the node.
func (u *diskUsers) await(ctx context.Context, descendants func() []process.ID) []leftover {
	deadline := time.Now().Add(leftoverTimeout)
	for quiet := 0; ; quiet++ {
		remaining := descendants()
		if !u.look(ctx) {
			return nil
		}
		if u.disk.Doomed != 0 {
			return []leftover{{PID: u.disk.Doomed}}
		}
		if !u.used() {
			remaining = append(remaining, u.startedElsewhere()...)
		}
		if !u.used() || !u.active.IsZero() || slices.ContainsFunc(remaining, process.ID.Busy) {
			quiet = 0
		}
		users := u.among(remaining)
		if len(users) == 0 && (len(remaining) == 0 || quiet >= quietLooks) {
			return nil
		}
		if time.Now().Before(deadline) && retry.Sleep(ctx, leftoverPoll) {
			continue
		}
		// A loop of brief clients may have none connected just now, or one that is exiting.
		remaining = slices.DeleteFunc(remaining, process.ID.Dying)
		if len(users) == 0 && len(remaining) > 0 && !u.hasOnlooker() && time.Since(u.active) < leftoverTimeout/2 {
			return []leftover{{PID: remaining[0].PID, Name: remaining[0].Name()}}
		}
		return users
	}
}

// look reports whether the disk may still be the job's, which has neither kept nor lost it.
func (u *diskUsers) look(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leftoverTimeout)
	defer cancel()
	disk, err := u.node.Disk(ctx, u.disk.VM)
	if err != nil {
		u.fresh = false
		return true
	}
	if disk == nil || disk.ID != u.disk.ID || disk.Kept {
		return false
	}
	if u.fresh && (disk.Activity.Reads != u.disk.Activity.Reads || disk.Revision != u.disk.Revision) {
		u.active = time.Now()
	}
	u.disk, u.fresh = *disk, true
	return true
}

// hasOnlooker reports whether a client that stays may account for the disk's activity.
func (u *diskUsers) hasOnlooker() bool {
	return slices.ContainsFunc(u.disk.Processes, func(c clients.Client) bool {
		id := process.Of(c.PID)
		return !u.sharesPIDs() || id.Alive() && !id.Dying()
	})
}

// startedElsewhere lists the processes that are younger than the job and have its disk among their arguments. A service manager
// returns before the guest that it was asked for has reached the disk.
func (u *diskUsers) startedElsewhere() []process.ID {
	own := process.Of(os.Getpid())
	return slices.DeleteFunc(process.Younger(), func(id process.ID) bool {
		// A wrapper of this command may be of the same tick, and has the value of --file among its arguments.
		return !u.isNamedBy(id) || id.Start == own.Start && u.file.IsAmong(id.Arguments(), u.disk)
	})
}

// isNamedBy leaves out a file's server, which has the disk among its arguments whether or not anyone wants the file.
func (u *diskUsers) isNamedBy(id process.ID) bool {
	arguments := id.Arguments()
	return u.file.IsAmong(arguments, u.disk) || job.NamesDisk(strings.Join(arguments, " "), u.disk) && !diskfile.IsServer(id)
}

// used reports whether the node is known to have served a guest from the disk.
func (u *diskUsers) used() bool { return u.fresh && (u.disk.Written || u.disk.Activity.Reads > 0) }

// among returns the clients that count as the job's. It adds the descendants that have the disk among their arguments and may be
// on their way to it. Once the node has served a guest, that takes a program that is busy starting: a subshell has the
// arguments of the job's script, whatever it does.
func (u *diskUsers) among(descendants []process.ID) (users []leftover) {
	for _, c := range u.disk.Processes {
		if u.isJobs(c, descendants) {
			users = append(users, u.describe(c.PID))
		}
	}
	for _, id := range descendants {
		listed := slices.ContainsFunc(users, func(l leftover) bool { return l.PID == id.PID })
		if !listed && (!u.used() || id.Busy() && !id.Forked()) && !id.Dying() && u.isNamedBy(id) {
			users = append(users, leftover{PID: id.PID, Name: id.Name()})
		}
	}
	return users
}

// isJobs also takes a guest that libvirt or another daemon started for the job. It leaves out an onlooker, who cannot write or is
// older than the job.
func (u *diskUsers) isJobs(c clients.Client, descendants []process.ID) bool {
	id := process.Of(c.PID)
	anyLives := func() bool { return slices.ContainsFunc(descendants, func(id process.ID) bool { return !id.Dying() }) }
	switch {
	case !u.sharesPIDs() || !id.Alive(): // unless the node knows better, the connection is a descendant's or is only being finished
		return u.fresh && (slices.Contains(u.disk.Guests, c.PID) || anyLives())
	case id.Dying():
		return false
	case diskfile.IsServer(id): // it stands for whoever has the file open, so its own age and parent say nothing
		// The node may not have seen it hang up yet, so the job's own is taken at its word.
		return c.MayWrite() && (u.fresh && !diskfile.IsOwnServer(id) || cmp.Or(u.file, diskfile.Path(u.disk.File)).IsOpen(u.disk)) || anyLives()
	default:
		return slices.ContainsFunc(descendants, id.Is) || c.MayBeGuestOf(process.Of(os.Getpid()))
	}
}

// sharesPIDs is false if the job is in a container, where the node's PIDs name other processes.
func (u *diskUsers) sharesPIDs() bool { return u.disk.Job == os.Getpid() }

func (u *diskUsers) describe(pid int) leftover {
	if !u.sharesPIDs() {
		return leftover{PID: pid}
	}
	return leftover{PID: pid, Name: process.Of(pid).Name()}
}
