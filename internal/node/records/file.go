// Package records keeps what a node must remember over a restart.
package records

// version is that of every file's body; see docs/formats/vm.md.
const version = 1
