package originapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// Errors that keep their identity across the API.
var (
	ErrNotFound = store.ErrNotFound
	ErrRemoved  = store.ErrRemoved
	ErrTaken    = store.ErrTaken
	ErrConflict = catalog.ErrConflict
	ErrCloned   = catalog.ErrCloned
	ErrBusy     = store.ErrPublishing
	ErrRefused  = errors.New("refused") // the request itself is at fault: its form, version or role
	// ErrNowhere is ErrNotFound from a log that several members keep, to which a silent origin can have nothing to add.
	ErrNowhere = fmt.Errorf("%w", ErrNotFound)
	// ErrUnknown means that a change may have been made. Any other failure of a change means that it never will be.
	ErrUnknown = errors.New("the outcome is unknown")
)

var statuses = []struct {
	status int
	err    error
}{
	{http.StatusGatewayTimeout, ErrUnknown},
	{http.StatusGone, ErrRemoved},
	{http.StatusConflict, ErrTaken},
	{http.StatusPreconditionFailed, ErrCloned},
	{http.StatusMisdirectedRequest, catalog.ErrOtherFarm},
	{http.StatusLocked, ErrBusy},
	{http.StatusFailedDependency, store.ErrIncomplete},
	{http.StatusNotFound, ErrNotFound},
	{http.StatusBadRequest, ErrRefused},
}

// ErrOtherRelease matches the ErrRefused of an origin that has another Version, or does not know a request.
var ErrOtherRelease = errors.New("the origin is of another release")

type errorBody struct {
	Error   string `json:"error"`
	Nowhere bool   `json:"nowhere,omitempty"`
}

// RemoteError has an origin's words and a local identity.
type RemoteError struct {
	message string
	kind    error
}

func (e RemoteError) Error() string { return e.message }
func (e RemoteError) Unwrap() error { return e.kind }

// These are the words in which every release has refused another's request. Those refusals have no status of their own.
const (
	otherVersion   = "of the control protocol, and this program version"
	unknownRequest = "this origin does not know the request"
)

// Is tells ErrOtherRelease.
func (e RemoteError) Is(target error) bool {
	return target == ErrOtherRelease && (strings.Contains(e.message, otherVersion) || strings.Contains(e.message, unknownRequest))
}

// WriteError sends err as an API reply.
func WriteError(w http.ResponseWriter, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusOf(err))
	_ = json.NewEncoder(w).Encode(errorBody{err.Error(), errors.Is(err, ErrNowhere)}) // fails only if the caller has gone
}

func statusOf(err error) int {
	if (retry.Worthwhile(err) || vfs.NoRoom(err)) && !errors.Is(err, ErrUnknown) {
		return http.StatusServiceUnavailable
	}
	for _, known := range statuses {
		if errors.Is(err, known.err) {
			return known.status
		}
	}
	return http.StatusInternalServerError
}

// ReadError is the inverse of WriteError.
func ReadError(response *http.Response) error {
	text, cut := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if cut != nil { // as when the origin stops
		return retry.Later(fmt.Errorf("the reply %q broke off: %w", response.Status, cut))
	}
	var body errorBody
	if json.Unmarshal(text, &body) != nil || body.Error == "" {
		return fmt.Errorf("unexpected reply %q", response.Status)
	}
	err := RemoteError{message: body.Error}
	if strings.Contains(err.message, unknownRequest) {
		err.message += ", so it is of an older release: upgrade it"
	}
	if response.StatusCode == http.StatusServiceUnavailable {
		return retry.Later(err)
	}
	for _, known := range statuses {
		if response.StatusCode == known.status {
			err.kind = known.err
		}
	}
	if body.Nowhere {
		err.kind = ErrNowhere
	}
	return err
}
