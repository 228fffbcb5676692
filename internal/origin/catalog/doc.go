// Package catalog is what a farm knows of its images, tags, origins and hosts, and the rules that keep a name to one
// meaning and an image under its disks. It opens no connection and starts no goroutine, so a simulation can run it.
//
// # The state machine
//
// Every origin and witness has a Catalog, which applies the same Commands in the same order: those of the log in package
// raftlog. State is the result. Applying a command reads nothing but the state and the command, so all members agree on its
// Outcome. To add a kind of entry, give Command a field and State.apply a case. Whatever an earlier release would apply differently
// must depend on State.Format.
//
// An operator's command has an ID, and says how many commands had been decided when it began. A repeat of an ID gets the first
// outcome again. A command that the network has held up is void if it would undo what came after it.
//
// # A name's life
//
//	free --bind--> live --remove--> removed --sweep--> released --sweep--> freed
//	                                   ^                   |
//	                                   +--a disk uses it---+
//
// A live name has two stages. A publish first binds it as bootable, and binds it again as safe once the origins have read the pieces
// that it reuses. If the publisher is gone, an origin proposes the second entry. A commit and a proposal are safe at once.
//
// A name has one digest for good, and never becomes free again. Removed and released images are the trash: no host can attach
// them, and every origin keeps their data.
//
// A sweep releases an image when no disk uses it, and every host that could have attached it has saved its removal. That rests on
// what hosts have said, and a restart can make this false: the host may be a copy of one that is switched off, or an origin may
// have lost what it heard. Nobody can tell such a restart from a harmless one. So if any came after the image was bound, the image
// is freed only once a grace has passed since the last, in which the missing host can call. A restart of a lone origin, or of two members
// at once, also counts for the images that are bound after it. It may be a restore, whose lost history had the same bytes under a disk.
//
// The order of binding is not always age: after a restore, a recovery or a join, an old image is bound anew. So an image that the log
// has adopted from a store replaces another only if their dates agree. If an earlier log may have served it, every absent host claims
// it. After lost history, a host that is away claims every image until it speaks.
//
// # A tag's order
//
// Tags point only at safe images that an origin has recorded. So every publish makes a Promise of its tags in its first entry, and
// moves them in its last. The move counts as made at the first. gc spares the image meanwhile, and untag finds the tag.
//
// Promises, moves and repeats all void the commands that began before them. Only a change enters the tag's history, and its Turn
// has the rest. A publish that still runs yields to an operator and to a newer image. The origins keep the promise of one that is
// gone, unless any move or repeat has a later place.
//
// # Hosts
//
// An attach writes nothing to the log. An origin notes the host before it answers, on its own disk unless the log has it as present.
// It proposes such News soon afterwards, and always before it takes part in a sweep. A sweep needs every origin.
//
//	present <--> silent --forget, or an ephemeral host's time is up--> no row
//	   +--leave--> left --five minutes--> no row
//
// A silent host keeps every image that it could have attached, since it may only be switched off. One that has left keeps none, and
// comes back only under a new ID. A host with no row gets one again when it speaks, and takes back whatever is not yet freed.
//
// Each host keeps, in package node/identity, its ID, the names that it may attach while no origin answers, the removed names, and
// its latest Receipt. A receipt proves that the farm made a change. If the log lacks that change, every copy of it has been rolled
// back, and the farm refuses names, tags and changes until the operator accepts the loss.
//
// A host's names are those that the host has attached, and those in the origins' Bulletins, which also say where the tags point.
// Only origins add to them, so no peer can give a name a meaning. The host drops the bulletins when it takes a new ID, since gc spares
// nothing for that one yet, and when the farm or its history changes, since a name may then be bound again.
//
// # Invariants
//
//   - A word is a name or a tag, and never both. Names are never dropped from the state, which is what keeps them from being reused.
//   - Names change only through State.setName, which keeps what views.go derives from them up to date.
//   - An image that a tag points at cannot be removed.
//   - A publish that ends late, or is repeated, never undoes a later move of its tags.
//   - A name is in State.Trash exactly if it is removed and not yet freed.
//   - A sweep frees nothing unless the present run of every origin took part in it, and nothing while history is lost.
//   - Graces are measured by State.Clock, the time for which the farm has run, so switching the origins off does not use them up.
package catalog
