package nodeapi

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"syscall"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// Code names a kind of failure, for programs to act on. It matches its errors under errors.Is.
type Code string

// The codes; docs/api.md describes them.
const (
	BadRequest  Code = "bad_request"
	Forbidden   Code = "forbidden"
	UnknownCall Code = "unknown_call"
	NoImage     Code = "no_image"
	NoDisk      Code = "no_disk"
	Written     Code = "written"
	Kept        Code = "kept"
	Conflict    Code = "conflict"
	Damaged     Code = "damaged"
	Incomplete  Code = "incomplete"
	Failed      Code = "failed"
	InUse       Code = "in_use"
	Draining    Code = "draining"
	NodeDown    Code = "node_down"
	Unavailable Code = "unavailable"
)

func (c Code) Error() string { return string(c) }

// Errorf is fmt.Errorf for an error that has this code.
func (c Code) Errorf(format string, args ...any) error { return coded{fmt.Errorf(format, args...), c} }

type coded struct {
	error
	code Code
}

func (c coded) Unwrap() []error { return []error{c.code, c.error} }

// failure is the body of every reply but a success.
type failure struct {
	Error struct {
		Code    Code   `json:"code"`
		Message string `json:"message"`
		Retry   bool   `json:"retry"`
	} `json:"error"`
}

// hostFailures are no fault of the request, which may work later or on another host.
var hostFailures = []error{
	syscall.EIO, syscall.EROFS, syscall.EUCLEAN, syscall.EBADMSG, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
	keys.ErrWrongKey, // the node's, since callers use none
	originapi.ErrOtherRelease,
}

func describeFailure(err error) (f failure) {
	f.Error.Message, f.Error.Retry = err.Error(), retry.Worthwhile(err)
	switch {
	case errors.As(err, &f.Error.Code):
	case f.Error.Retry, slices.ContainsFunc(hostFailures, func(errno error) bool { return errors.Is(err, errno) }):
		f.Error.Code, f.Error.Retry = Unavailable, true
	case errors.Is(err, originapi.ErrNotFound), errors.Is(err, originapi.ErrRemoved):
		f.Error.Code = NoImage
	default:
		f.Error.Code = Failed
	}
	return f
}

func (f failure) status() int {
	switch {
	case f.Error.Retry:
		return http.StatusServiceUnavailable
	case f.Error.Code == BadRequest:
		return http.StatusBadRequest
	case f.Error.Code == Forbidden:
		return http.StatusForbidden
	case f.Error.Code == UnknownCall:
		return http.StatusNotFound
	default:
		return http.StatusUnprocessableEntity
	}
}
