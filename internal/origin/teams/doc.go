// Package teams keeps a key that has a prefix to the images and tags whose names start with it. Any other key passes every check.
//
// Pieces are shared among images, and are asked for by their hashes. Only one who has had a piece, or the index page that lists it,
// knows its hash, with one exception: an image's digest is the hash of its root page, and people pass digests around.
// So it is enough to guard root pages. See journal/teams.md.
//
// # Invariants
//
//   - A team gets no root page of another's image, unless that is also a page of one of its own images.
//   - A team's early publish is asked only for the pieces that its image lists.
//   - A team adds no image that has such a page anywhere in its index, unless it proves that it has the page's bytes.
//   - A tag that has ever pointed outside the prefix is not the team's, since a rollback would lead there.
//   - A call that [Admits] does not list is refused, so a new call is closed to teams until somebody opens it.
package teams
