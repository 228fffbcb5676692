// Package cli is the swarmboot command line: flags in, one call into a package, text or JSON out.
//
// # Waiting
//
// A command gives up on a node that shows no sign of life for 15 s, and on any call to it but warm and commit after five minutes. A --wait
// for an image outlasts outages of the origins and of the node. A host can wait for 256 images at once.
// `drain` warns if the origins have not heard of it within 3 s. It also works if the host's disk has failed or hangs, and then exits 75, since a
// restart of the node may undo it.
//
// A --wait ends at once if the name has been removed or the host is drained.
//
// # Settings that are refused
//
// Besides what docs/settings.md lists, a command exits 2 for a limit under 1 MB or a rate under 100 kB/s that has no unit, a limit under
// 4 KiB, a --size under 512 bytes, and for "store" and "to" from the same source. A stronger source also wins over the opposite flag in a
// weaker one, as with --resume and --fresh. The lab takes no "origins" from the top of the config file.
package cli
