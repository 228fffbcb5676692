// Package retry marks the errors that may pass by themselves, such as an origin being down,
// and waits between tries.
package retry

import "errors"

type temporary struct{ error }

func (t temporary) Unwrap() error { return t.error }

// Later marks err as worth retrying. It returns nil for nil.
func Later(err error) error {
	if err == nil {
		return nil
	}
	return temporary{err}
}

// Worthwhile reports whether err, or one that it wraps, came from Later.
func Worthwhile(err error) bool { return errors.As(err, new(temporary)) }
