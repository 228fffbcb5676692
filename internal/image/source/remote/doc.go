// Package remote reads files from web servers, buckets and container registries. It knows nothing of disks.
//
// A [Resource] is one file, and a [Repository] is a part of a registry. No error names an address, since one may hold a secret.
// A reader of this package ends cleanly only if its bytes are of one version of the file: [ReadTwice] compares two downloads, a
// registry's blob has its digest, and the caller of [ReadOnce] has a checksum.
//
// # Downloads
//
// A download follows 10 redirects, and keeps the link's query out of messages. It waits a quarter of an hour for an answer, resumes after a
// break, tries again after a bad mirror, and obeys a Retry-After of up to 5 minutes. It gives up after two minutes of fruitless tries.
// Without a checksum, it resumes only under the same ETag or date, and otherwise reads again from the start and compares.
//
// A registry must use https unless it is on loopback. A tag gives the image for this machine's architecture, or is refused. An address with
// a digest gives that image on any machine. A checksum applies to the one disk file in the image.
package remote
