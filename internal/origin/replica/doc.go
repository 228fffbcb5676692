// Package replica keeps one origin's copy of the farm's images whole, and supplies it to hosts and to the other origins.
//
// Three tasks run. The copier brings the images and profiles that another origin has, and the pieces that a read has found damaged.
// The census counts which pieces each image lacks, and fetches them from another origin or else from the hosts.
// The scrub slowly reads every pack, to find rot while another origin
// still has a sound copy. A duty is an image that gc would keep, and that this origin must therefore have whole.
//
// # Invariants
//
//   - A record alone proves nothing, since a backup can have it without the pieces. An image is whole only if the census has counted it,
//     or if it has been recorded since the start, which follows a check.
//   - The copier records an image only after it has read the pieces that the store had already.
//   - One image is fetched at a time, so that none is fetched twice.
//   - Nothing is copied from an origin of another farm, or into a store of another farm.
//   - The scrub counts a pack as checked only once its damage is mended or reported.
//   - Shelve returns only once gc has the room to free the image again.
package replica
