package originclient

import (
	"errors"

	"swarmboot/internal/platform/retry"
)

// ErrSilent marks the failure of a call that nothing answered.
var ErrSilent = errors.New("no answer")

// failureKind is the same for failures that one log line covers.
func failureKind(err error) string {
	if retry.Worthwhile(err) {
		return "unreachable"
	}
	return err.Error()
}
