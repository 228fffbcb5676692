// Package shelf keeps a store's records and tombstones in line with the catalogue. It never touches a piece.
//
// A record says that the store has an image, and a tombstone that a name is removed. gc and the commands that run beside the origin go
// by them. A stray is a record or a tombstone that the log lacks.
//
// # Invariants
//
//   - A tombstone is written only once the log has this member's present run, so that the log is on some disk.
//   - A stray is proposed only after a majority has confirmed the catalogue, and its file has just been read.
//   - The tombstones of a log that this member has left are never proposed. A file marks them before the next log is first saved.
//   - No image is dropped because its name means something else in the farm, until it has a name of its own.
//
// # Names that a store proposes
//
// `publish --store` writes an image into a folder, and its record proposes the name. The folder's origin puts that name in the log within
// a second, or when it next starts. If the name means something else in the farm, the farm keeps the image as NAME.conflict-DIGEST. Until
// the store has met the other members, a host that has never reached them gets the store's bytes for that name, as unconfirmed.
package shelf
