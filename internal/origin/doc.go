// Package origin is the daemon beside a store. On one port it serves pieces to the swarm, and the control API of package originapi.
// It runs the state machine of package catalog on the log of package raftlog. A witness is the same daemon with no images.
//
// # Looking up a name
//
// An attach writes nothing to the log. The host asks every origin, and takes the first answer that the log has confirmed. Lookups that
// wait at the same time share one round of confirming.
//
// Origins also announce their newest 64 releases and 64 commits, and the 256 tags that moved last. A host keeps those tags, the newest
// 256 images that it has heard of and the last 256 that it has used, for when no origin answers. It attaches a name that it has used
// after 0.5 s without an answer. It takes 7 s to notice that an origin hangs, and until then another attach may wait up to 4 s.
//
// If one of two origins dies in the middle of a tag's move, the other refuses that tag until the first is back, and names both images.
//
// # Hosts' check-ins
//
// Each node keeps a connection open to every origin, and counts as up if any of them says so. The other hosts hear at once when it joins
// or stops, and after 7 s when it goes silent. While no origin can be reached, hosts keep the last roster. Package roster says what they
// are sent. Over the same connection, an origin asks a host to drain, to count an image's pieces, or to say which images its disks use.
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
// # Names that a store proposes
//
// `publish --store` writes an image into a folder, and its record proposes the name. The folder's origin puts that name in the log within
// a second, or when it next starts. If the name means something else in the farm, the farm keeps the image as NAME.conflict-DIGEST. Until
// the store has met the other members, a host that has never reached them gets the store's bytes for that name, as unconfirmed.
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
// # Warming the farm
//
// A wait for the farm ends when every host that is up and in service has the hot set and its share on disk. Those hosts also divide the
// shares of any in their row that are down or draining, until these return.
//
//   - Once the last host is done, all are asked again, so one that has just died is not counted.
//   - If a host goes down or is drained meanwhile, the wait lasts 10 s more, and then until the shares that have grown are fetched.
//   - If a cache loses part of the image, a host is put back into service, or a share that did not fit has shrunk, the farm gets the
//     order again, up to three times in all.
//   - Hosts that start within ten minutes get the order too.
//   - A host works on its latest 16 orders, of which the latest has the first call on its cache. If a command still waits for an earlier
//     one, the host is given that again.
//   - The wait is given up once no host has fetched another 512 pieces, or about 15 MB, for ten minutes. The hosts go on.
//
// # Memory
//
// An origin keeps at most 56 MiB of prefetch plans, and about 100 MB of live profiles. Compiling a plan briefly takes 20 to 45 MiB for an
// image of 30 GB, and at most four are compiled at once.
//
// # Ephemeral hosts
//
// Time in which the origins are off, are paused or have no majority does not count toward an ephemeral host's silence. The images of
// one that lapses get the trash's grace. If it returns, it keeps its disks, unless gc has freed their image meanwhile.
package origin
