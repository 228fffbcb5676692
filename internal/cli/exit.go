package cli

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/snapshot"
)

// Exit codes.
const (
	exitFailed = 1
	exitUsage  = 2
	exitRetry  = 75 // EX_TEMPFAIL
)

// exitCode is the one place that turns a kind of error into an exit code.
func exitCode(err error) int {
	switch {
	case retry.Worthwhile(err), errors.Is(err, originapi.ErrOtherRelease):
		return exitRetry
	case errors.As(err, new(wrongValue)), errors.As(err, new(snapshot.Refusal)), isAny(err, keys.ErrNoKey, keys.ErrWrongRole, nodeapi.BadRequest, syscall.ENAMETOOLONG):
		return exitUsage
	default:
		return exitFailed
	}
}

var errUnprinted = errors.New("the result could not be printed")

// laterIfFull marks a lack of room on this machine as worth a repeat. A lost result is not, since its command has done its work.
func laterIfFull(err error) error {
	if vfs.NoRoom(err) && !errors.Is(err, errUnprinted) {
		return retry.Later(err)
	}
	return err
}

func isAny(err error, kinds ...error) bool {
	return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
}

// wrongValue marks the error of a flag that could be judged only once the command ran.
type wrongValue struct{ error }

func (w wrongValue) Unwrap() error { return w.error }

// cannotStart blames a daemon's flags for the failures that no restart would mend. A port that is taken,
// or an address that the machine does not have yet, is not among them.
func cannotStart(err error) error {
	if isAny(err, fs.ErrPermission, syscall.ENOTDIR) {
		return wrongValue{err}
	}
	return err
}
