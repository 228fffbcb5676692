package control

import "fmt"

// Code names a kind of failure, for programs to act on. It matches its errors under errors.Is.
type Code string

// The codes; docs/api.md describes them.
const (
	NoDisk   Code = "no_disk"
	Written  Code = "written"
	Kept     Code = "kept"
	Conflict Code = "conflict"
	InUse    Code = "in_use"
	Damaged  Code = "damaged"
)

func (c Code) Error() string { return string(c) }

// Errorf is fmt.Errorf for an error that has this code.
func (c Code) Errorf(format string, args ...any) error { return coded{fmt.Errorf(format, args...), c} }

type coded struct {
	error
	code Code
}

func (c coded) Unwrap() []error { return []error{c.code, c.error} }
