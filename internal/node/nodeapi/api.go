// Package nodeapi is how commands talk to the node on their host: JSON over HTTP on a Unix socket.
package nodeapi

import (
	"context"
	"path/filepath"
	"time"

	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/cache"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/sched"
)

// protocol begins the path of each command's call. The node also serves the same calls under v1, which docs/api.md promises to programs.
// A node from before a change of the disks' rules lacks the new path, and so refuses a command that counts on those rules.
const protocol = "v2"

// Socket is where the node of a data folder listens for commands.
func Socket(data string) string { return filepath.Join(data, "control.sock") }

// Node is what the socket offers. Every call can be repeated.
type Node interface {
	Status(context.Context) (Status, error)
	Disks(context.Context) ([]Disk, error)
	Disk(ctx context.Context, vm string) (*Disk, error)
	Attach(context.Context, Attach) (Disk, error)
	Start(context.Context, Start) (Disk, error)
	FileFailed(context.Context, FileFailure) (Disk, error)
	Mount(context.Context, Mount) (struct{}, error)
	Unmount(context.Context, Mount) (struct{}, error)
	Seek(context.Context, Seek) (int64, error)
	TooOld(context.Context, TooOld) (bool, error)
	Detach(context.Context, Detach) (Detached, error)
	GivenUp(ctx context.Context, id string) (bool, error)
	Drain(context.Context, Drain) (Drained, error)
	Warm(context.Context, Warm) (Warmed, error)
	Changes(context.Context, Compare) (Changes, error)
}

// Status is a node's view of itself and of the farm. Byte counts run from the node's start.
type Status struct {
	Version string     `json:"version"`
	Addr    string     `json:"addr"`
	Site    string     `json:"site"`
	Rack    string     `json:"rack"`
	Mbit    int        `json:"mbit"`  // its link's measured speed, or 0
	Share   float64    `json:"share"` // the fraction of its rack's pieces that it fetches and serves
	Started time.Time  `json:"started"`
	Drain   grid.Drain `json:"drain"` // "" for a host in service
	// Members counts the hosts that are known and not down, this one included.
	Members        int             `json:"members"`
	Origins        []string        `json:"origins"` // those that the node is checked in with
	Reads          originapi.Reads `json:"reads"`
	Pause          health.Pause    `json:"pause,omitzero"` // the node's last of over 2 s
	FromPeers      int64           `json:"from_peers"`
	FromOrigins    int64           `json:"from_origins"`
	FromOtherRacks int64           `json:"from_other_racks"`
	Sent           int64           `json:"sent"`
	Links          int             `json:"links"`
	Suspects       []string        `json:"suspects"`
	Waiting        []sched.Wait    `json:"waiting"`
	Cache          cache.Stats     `json:"cache"`
	Decoded        resident.Stats  `json:"decoded"`
	Warming        []string        `json:"warming"`
	Placing        []string        `json:"placing"`
	VMs            []Disk          `json:"vms"`
	FailedWrites   int64           `json:"failed_writes"`
	FreeBytes      int64           `json:"free_bytes"`  // on the data folder's disk
	GuestBytes     int64           `json:"guest_bytes"` // left for guests' writes, with what the cache would give up
	Key            keys.Standing   `json:"key"`
	Problems       []string        `json:"problems"` // why the host should get no new VM
}

// Owner is who may open a disk's socket. An ID of -1 is left as it is.
type Owner struct {
	UID int `json:"uid"`
	GID int `json:"gid"`
}

// Lifetime has a disk deleted once nobody has used it for so long. 0 is never, and nil leaves the disk's setting as it is.
type Lifetime struct {
	TTLSeconds *float64 `json:"ttl_seconds,omitempty"`
	// DefaultTTLSeconds was not chosen for this disk, so it neither replaces a time that was nor shortens any other.
	DefaultTTLSeconds *float64 `json:"default_ttl_seconds,omitempty"`
}

// Attach asks for a VM's disk.
type Attach struct {
	VM           string `json:"vm"`
	Image        string `json:"image"` // NAME or NAME@DIGEST
	ReadOnly     bool   `json:"read_only,omitempty"`
	Size         int64  `json:"size,omitempty"`          // 0 = the image's
	OverlayLimit int64  `json:"overlay_limit,omitempty"` // 0 = none
	Owner        *Owner `json:"owner,omitempty"`         // nil = the caller
	Confirmed    bool   `json:"confirmed,omitempty"`     // refuse an image that would be Unsure, even with StaleOK, a digest or an existing disk
	StaleOK      bool   `json:"stale_ok,omitempty"`      // if the origins cannot confirm a name or a tag, take it as it was last known
	// WaitSeconds is how long the attach waits for images that are not bootable yet.
	WaitSeconds float64 `json:"wait_seconds,omitempty"`
	// Asked is when the caller began to ask for the disk. It only times the boot, since a node cannot see how long a request lay in its socket.
	Asked time.Time `json:"asked,omitzero"`
	// Fence has the disk refuse every process that runs already, except its present clients.
	Fence bool `json:"fence,omitempty"`
	// File is where the caller will mount the disk as a file.
	File string `json:"file,omitempty"`
	// SocketFolder puts the sockets in a folder of their own, open to whoever root mounts that for. It leaves Owner without effect.
	SocketFolder bool `json:"socket_folder,omitempty"`
	// Disks follow the first. Size is only the first's, and every other setting covers them all.
	Disks []DiskRequest `json:"disks,omitempty"`
	// A VM that has a written or kept disk gets none, unless one of these is set.
	Resume bool `json:"resume,omitempty"` // go on with that disk
	Fresh  bool `json:"fresh,omitempty"`  // delete it, and make a new one
	Lifetime
	// UntilExit makes the calling process the disk's job, with which it ends.
	UntilExit     bool `json:"until_exit,omitempty"`
	KeepOnFailure bool `json:"keep_on_failure,omitempty"` // the job's exit without a detach keeps the disk
	// Pending has the job's exit leave a resumed disk as it was, until the job has called Start.
	Pending bool `json:"pending,omitempty"`
	// Commits has the job go on holding its disk once that is kept, until it releases it or exits.
	Commits bool `json:"commits,omitempty"`
}

// Wait is WaitSeconds as a duration.
func (a Attach) Wait() time.Duration { return time.Duration(a.WaitSeconds * float64(time.Second)) }

// Began is Asked, if that is plausible for a request that has just arrived, and otherwise now. It has now's monotonic clock.
func (a Attach) Began(now time.Time) time.Time {
	if age := now.Sub(a.Asked); age > 0 && age < time.Hour {
		return now.Add(-age)
	}
	return now
}

// Start says that the caller's job has begun to use the disk that it resumed.
type Start struct {
	VM string `json:"vm"`
}

// FileFailure is a write that a disk's file has refused, and that the node has therefore not seen.
type FileFailure struct {
	VM      string `json:"vm"`
	Socket  string `json:"socket"` // that of one of the VM's disks, which no other disk ever has
	Message string `json:"message"`
}

// Disk describes a VM's first disk, and all that its further disks share with that one.
type Disk struct {
	ID       string     `json:"id"`             // tells this tenancy from others that the VM had or will have
	File     string     `json:"file,omitempty"` // as in the last Attach that had one
	VM       string     `json:"vm"`
	User     *int       `json:"user,omitempty"` // to whom it belongs
	Image    string     `json:"image"`
	Tag      string     `json:"tag,omitempty"`    // the one that led to Image
	Unsure   bool       `json:"unsure,omitempty"` // no origin could confirm that the name had not been removed, or that Tag had not moved
	Digest   piece.Name `json:"digest"`
	Size     int64      `json:"size"`
	ReadOnly bool       `json:"read_only"`
	Kept     bool       `json:"kept"`
	WasKept  *Lifetime  `json:"was_kept,omitempty"` // if the attach that this answers resumed it, what keeps it as it was
	Written  bool       `json:"written"`
	Revision string     `json:"revision,omitempty"` // changes with each write, and when the node reopens the disk
	Attached time.Time  `json:"attached"`
	Renewed  time.Time  `json:"renewed,omitzero"` // when it was last attached or kept
	URI      string     `json:"uri,omitempty"`
	Socket   string     `json:"socket,omitempty"`
	// VhostUser is the path of the socket that serves the disk as a vhost-user-blk back end.
	VhostUser string      `json:"vhost_user,omitempty"`
	Disks     []NamedDisk `json:"disks,omitempty"` // after the first
	Parts     []Part      `json:"parts,omitempty"`
	Share     string      `json:"shared_folder,omitempty"` // the folder with the parts' files, once a command has mounted it
	// Clients counts the open connections, and the processes that have yet to reconnect after a restart.
	Clients      int              `json:"clients"`
	Processes    []clients.Client `json:"processes"`
	OverlayBytes int64            `json:"overlay_bytes"`
	OverlayLimit int64            `json:"overlay_limit"`
	Job          int              `json:"job,omitempty"` // the PID of the process with which the disk ends
	TTLSeconds   float64          `json:"ttl_seconds,omitempty"`
	DefaultTTL   bool             `json:"ttl_is_default,omitempty"` // it then spares an attached disk that a guest has used
	Expires      time.Time        `json:"expires,omitzero"`         // unless it is used before then
	// Rewritten says that a disk which has been resumed has been written under this ID. A crash of the node may undo that.
	Rewritten bool `json:"rewritten,omitempty"`
	// Guests has the PIDs of the Processes that have a job's disk open and may write to it, whoever started them.
	Guests []int `json:"guests,omitempty"`
	// Doomed is the PID of a guest of the job that its own container kills as soon as it has started. It stays when that has gone.
	Doomed int `json:"doomed,omitempty"`
	// InDoubt says that it may have a client that Processes lacks, so that only a forced detach deletes it.
	InDoubt bool `json:"in_doubt,omitempty"`
	// Refused says why the disk is not served. It then has no URI.
	Refused string    `json:"refused,omitempty"`
	Trouble []Trouble `json:"trouble"`
	// Activity is what the node tells the origins about the VM.
	Activity originapi.VM `json:"activity"`
}

// Detach ends a VM's use of its disk.
type Detach struct {
	VM       string  `json:"vm"`
	Force    bool    `json:"force,omitempty"`   // even if a process uses the disk
	Keep     bool    `json:"keep,omitempty"`    // serve it read-only instead of deleting it
	Discard  bool    `json:"discard,omitempty"` // delete it even if it is kept
	ID       string  `json:"id,omitempty"`      // if set, a disk with any other counts as absent
	Outcome  Outcome `json:"outcome,omitempty"` // the caller's job has ended, and the node decides what follows
	Release  bool    `json:"release,omitempty"` // end the hold of a job that Commits; Discard then spares a disk that anyone else wants
	Lifetime         // with Keep
}

// Outcome is how a job ended.
type Outcome string

// The outcomes.
const (
	JobPassed     Outcome = "passed"
	JobFailed     Outcome = "failed"
	JobNotStarted Outcome = "not_started"
)

// Detached is the outcome of a Detach.
type Detached struct {
	VM       string `json:"vm"`
	Existed  bool   `json:"existed"`
	HandedIn bool   `json:"profile_handed_in"`
	Disk     *Disk  `json:"disk,omitempty"` // as it was just before, unless nothing changed
	Kept     *Disk  `json:"kept,omitempty"` // the disk, if it is still there
}

type (
	// Drain takes the host out of service, or puts it back.
	Drain = originapi.Drain
	// Drained is the outcome of a Drain.
	Drained = originapi.Drained
)

// Warm asks for what an image's boots read to be fetched now.
type Warm struct {
	Image   string `json:"image"`
	Wait    bool   `json:"wait,omitempty"`
	StaleOK bool   `json:"stale_ok,omitempty"` // as in Attach
}

// Warmed is the outcome of a Warm.
type Warmed struct {
	Image  string     `json:"image"`
	Digest piece.Name `json:"digest"`
	// Profiled is false if no boot of the image or its ancestors tells what to fetch.
	Profiled bool `json:"profiled"`
	Done     bool `json:"done"`
}
