// Package origin is the daemon beside a store. On one port it serves pieces to the swarm, and the control API of package originapi.
// It runs the state machine of package catalog on the log of package raftlog. A witness is the same daemon with no images.
//
// # The parts
//
// This package keeps the origin's part in the log, and the requests that join several parts: lookups, changes, gc and health.
// Each other subject has a package with its own state. Its Config lists all that it may use, and parts.go fills those in.
//
//   - ingest: uploads and their leases, rereading, and the finishing of publishes
//   - replica: the store's pieces, which it counts, copies from other origins, scrubs and supplies
//   - shelf: the store's records and tombstones
//   - fleet: the hosts, their check-ins and their departures
//   - announce: what hosts hear of images and tags
//
// They share three small packages: serve (requests), chores (goroutines) and precedence (guests' reads come first).
//
// # Looking up a name
//
// An attach writes nothing to the log. The host asks every origin, and takes the first answer that the log has confirmed. Lookups that
// wait at the same time share one round of confirming.
//
// Origins also announce their newest 64 releases and 64 commits, and the 256 tags that moved last. A host keeps those tags, the newest
// 256 images that it has heard of and the last 256 that it has used, for when no origin answers. Only an attach with a digest or
// --stale-ok goes by those, or by an origin that cannot reach the log. It takes a name that the host has used
// after 0.5 s without an answer. It takes 7 s to notice that an origin hangs, and until then another attach may wait up to 4 s.
//
// If one of two origins dies in the middle of a tag's move, the other refuses that tag until the first is back, and names both images.
// It likewise refuses a name in the middle of its first binding or its removal, and every name in the middle of a gc's retention.
//
// # The farm's identity
//
// A farm gets an identity with its first change, which logs "this begins farm ID". It refuses that change if the command, or a host of an
// earlier farm, names an origin that is no member. So a replacement that was started without peers does not become a farm of its own.
// A lone origin that has only its store's proposals takes an identity once a host that names no other origin has checked in.
//
// Members of different farms exchange nothing. An origin turns away a host of another farm, unless its own farm has a majority and as many
// origins as the host names. The host then moves to the origin's farm. It forgets what the old farm removed, and refuses a name that it has
// used for other bytes.
//
// # Collection
//
// Besides what its flags keep, gc spares an image that is still to get a promised tag, and whatever a host that does not answer within
// 3 s could have attached. Only safe images count toward --keep-last, and a commit counts as a release once it has had a tag.
//
// A client that reads an image and is no host keeps a request open to every origin. These holds are only in memory, and gc learns of
// them when it calls the roll. See journal/roots-of-gc.md.
//
// Package catalog explains the grace after a restart. Its days count from the last restart before gc first found the image unused, and
// pass only while the farm runs.
//
// gc also frees uploads that were abandoned over a day ago, or that take more room than is left. Uploads pause while it runs. It waits for
// a `publish --store` only while that starts or binds its name, and for a copy between origins, and gives up after 10 minutes. It waits
// for a backup only while the last few packs are copied.
//
// # Memory
//
// An origin keeps at most 56 MiB of prefetch plans, and about 100 MB of live profiles. Compiling a plan briefly takes 20 to 45 MiB for an
// image of 30 GB, and at most four are compiled at once.
package origin
