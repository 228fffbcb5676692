package job

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

const (
	// settleTime is for a guest that the command has told to end to close the disk, and for one that it has just started to open it.
	settleTime = 2 * time.Second
	settlePoll = 20 * time.Millisecond
)

// Verdict says whether a job has passed.
type Verdict struct {
	Code     int  // the command's, as a shell gives it
	TimedOut bool // the command was ended for its Timeout, and Code is 124
	// Overruled says why the job has not passed although Code is 0.
	Overruled error
	Leftovers []Leftover // the processes that Overruled names
}

// Leftover is a process that is the job's guest, or may be, and that the command did not wait for. So the exit code says nothing of it.
type Leftover struct {
	PID  int    `json:"pid"`
	Name string `json:"name,omitempty"`
}

var errNoVerdict = errors.New("the command exited with 0, but only the node can tell whether it has left a guest on the disk")

// overrule fails a job for some leftovers, if there are any. The reason has a %s for them.
func overrule(left []Leftover, reason string) Verdict {
	if len(left) == 0 {
		return Verdict{}
	}
	var names []string
	for _, l := range left {
		name := strings.TrimSpace(fmt.Sprint("process ", l.PID, " ", l.Name))
		if l.PID == 0 {
			name = "a process that is out of sight"
		}
		names = append(names, name)
	}
	return Verdict{Leftovers: left, Overruled: fmt.Errorf(
		"the job has not passed: %s; the command must wait for its guest and end what else it has started, so leave out -daemonize, or add `wait`",
		fmt.Sprintf(reason, strings.Join(names, " and ")))}
}

// observation is what is known of a job's disk since its command exited with 0.
type observation struct {
	disk        nodeapi.Disk
	descendants []process.ID // those that are not exiting
	used        bool         // the job has read or written it
	active      time.Time    // when it was last seen to be
}

// judge decides on a command that has exited with 0. See journal/verdict-by-open-disk.md.
// A job that leaves nothing behind pays for one call to the node, and any other for up to settleTime.
func (j *Job) judge(ctx context.Context, descendants func() []process.ID) Verdict {
	seen := observation{used: j.troubleLog().used}
	var asked time.Time // names the run of the node before the last call
	for deadline := (time.Time{}); ; {
		earlier := asked
		asked = runOf(j.Node)
		// A process that has gone by now has closed the disk before the node is asked.
		seen.descendants = slices.DeleteFunc(descendants(), process.ID.Dying)
		disk, err := nodeapi.OverRestart(ctx, j.Log, time.Time{}, func() (*nodeapi.Disk, error) { return j.Node.Disk(ctx, j.Disk.VM) })
		switch {
		case err != nil:
			return Verdict{Overruled: retry.Later(fmt.Errorf("%w: %w", errNoVerdict, err))}
		case disk == nil || disk.ID != j.Disk.ID && disk.ID != "" || disk.Kept: // someone has taken it from the job, and from any guest
			return Verdict{}
		case disk.Doomed != 0:
			return overrule([]Leftover{{PID: disk.Doomed}}, "its container killed %s, a QEMU that had only just started")
		case deadline.IsZero() || !runOf(j.Node).Equal(earlier): // figures from two runs of the node differ, whatever the job does
			deadline = time.Now().Add(settleTime)
		case disk.Activity.Reads != seen.disk.Activity.Reads || disk.Revision != seen.disk.Revision:
			seen.active = time.Now()
		}
		seen.disk, seen.used = *disk, seen.used || isUsedSince(j.Disk, disk)
		verdict := seen.verdict()
		if verdict.Overruled == nil && len(seen.descendants) == 0 || time.Now().After(deadline) || !retry.Sleep(ctx, settlePoll) {
			return verdict
		}
	}
}

// isUsedSince leaves out what an earlier tenant did. Where the node cannot tell, the disk counts as unused.
func isUsedSince(given nodeapi.Disk, now *nodeapi.Disk) bool {
	return now.Written && !given.Written || now.Rewritten || now.Activity.Reads > 0 && now.Activity.Reads != given.Activity.Reads
}

// verdict goes by who has the disk open. Where that leaves a doubt, the job fails.
func (seen observation) verdict() Verdict {
	fileOpen := seen.disk.File != "" && diskfile.Path(seen.disk.File).IsOpen(seen.disk)
	var guests []Leftover
	lingers := false // a connection that is no guest's may be a descendant's
	for _, c := range seen.disk.Processes {
		client, id := Leftover{PID: c.PID}, process.ID{}
		if seen.disk.Job == os.Getpid() { // in a container, the node's PIDs name other processes
			id = process.Of(c.PID)
			client.Name = id.Name()
			if diskfile.IsOwnServer(id) && !fileOpen { // it has yet to tell the node
				continue
			}
		}
		if slices.Contains(seen.disk.Guests, c.PID) {
			guests = append(guests, client)
		} else if !c.MayWrite() || c.Connections > 0 && !id.Dying() {
			lingers = true
		}
	}
	switch {
	case len(guests) > 0:
		return overrule(guests, "its command exited while the disk was in use by %s")
	case fileOpen:
		return overrule([]Leftover{{}}, "its command exited while the disk's file was open in %s")
	case !seen.used && len(seen.descendants) == 0:
		return overrule(named(namers(seen.disk)), "nothing has used the disk, and %s, which was given it, may have yet to open it")
	case !seen.used:
		return overrule(named(seen.descendants), "nothing has used the disk, and its command has left %s, which may have yet to open it")
	case lingers || time.Since(seen.active) < settleTime/2: // a loop of brief clients may be between two of them
		return overrule(named(seen.descendants), "the disk is still being used, and its command has left %s, which may be the user")
	}
	return Verdict{}
}

// namers lists the processes that have been told where a disk is. A service manager returns before the guest that it was asked for has
// opened anything. Those that started this process do not count, since they have the value of --file, nor do the file's servers.
func namers(disk nodeapi.Disk) []process.ID {
	callers := process.Of(os.Getpid()).Lineage()
	return slices.DeleteFunc(process.All(), func(id process.ID) bool {
		arguments := id.Arguments()
		names := namesDisk(strings.Join(arguments, " "), disk) || diskfile.Path(disk.File).IsAmong(arguments, disk)
		return !names || diskfile.IsServer(id) || slices.ContainsFunc(callers, id.Is)
	})
}

func named(ids []process.ID) (left []Leftover) {
	for _, id := range ids {
		left = append(left, Leftover{id.PID, id.Name()})
	}
	return left
}
