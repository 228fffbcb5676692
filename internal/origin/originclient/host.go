package originclient

import (
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// Host is the machine that a node's client speaks for. Package node/identity implements it, and explains each method.
type Host interface {
	// What the host says of itself.
	ReadyToSpeak() error
	Statement() catalog.Caller
	Attachable() []store.Record
	Changed() <-chan struct{}
	Save() error
	Leave(catalog.Absence) error

	// What it hears in a check-in.
	Welcome(catalog.Receipt)
	Keep(catalog.Receipt) error
	Pass(version uint64)
	Accepted()
	Renew(shared string)
	Refuse(names []string)
	Heed(origin string, trash []string)
	Hear(id string, bulletin catalog.Bulletin)

	// Its part in a lookup.
	Pointer(tag string) catalog.Pointer
	Confirm(before catalog.Pointer, image store.Record)
	Revive(name string)
	LastKnown(word string) (store.Record, error)
	Take(store.Record) error
	Drop(piece.Name)
}
