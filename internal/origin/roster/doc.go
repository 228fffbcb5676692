// Package roster is an origin's list of hosts, and the feed that tells them of it. It is soft state: check-ins rebuild it after a restart.
//
// What a host is sent grows with what has changed. It checks in with checksums of the roster that it has, and gets the buckets that
// differ. After that it gets each batch of changes.
//
// # After a start
//
//	gathering --all are back, or no more come--> gathered --15 s after the start--> settled
//
// While the roster is gathering, it lacks hosts that are about to return, so every checksum differs and every return looks like a
// change. Returning hosts are therefore not told of each other. They hear all other news at once, and their checksums are compared when
// the gathering ends. Any other host hears everything. Until the roster is settled, hosts keep the members that it lacks.
package roster
