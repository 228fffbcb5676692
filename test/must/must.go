// Package must ends a test at an error that the test is not about.
package must

import "errors"

// T is a test of package testing or of rapid.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Pass fails the test at once if any error is not nil.
func Pass(t T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatalf("%v", err)
	}
}

// Do panics at an error. It is for code that has no test at hand.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// Get returns a call's value, or panics at its error.
func Get[V any](value V, err error) V {
	Do(err)
	return value
}
