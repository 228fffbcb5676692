// Package prefetch decides what a host fetches before its guests ask. It is policy only:
// the swarm does the fetching, and no read depends on anything here. docs/tuning.md has what an operator needs.
//
// # The plan
//
// A node records the order of the first 65,536 pieces that a guest reads, and sends this profile to the origins. They keep 32 profiles
// for each image, preferring recent days, and compile them into a plan with two parts:
//
//   - The hot set is the pieces that more than half of the boots read. A host starts to fetch it when a disk is attached. While the
//     host is very short of processors, it fetches only its share of the hot set. If that set is over three quarters of the cache,
//     the host only follows the order.
//   - The order lists pieces that are usually read together. When a guest reads one, its host fetches the next 8, and up to 96 if the
//     guest keeps to the order.
//
// A plan ignores very short profiles, such as a health probe's, however many there are, and those of programs that copy the whole disk.
// A release that has never booted borrows its ancestors' profiles, translated to where the content has moved. If an image's workload
// changes, the plan follows fully on the next day (UTC). Where the plan did not foresee a read, the host reads ahead by up to 1 MiB,
// or for a long scan by what that reads in four round trips to an origin.
//
// # Learning within a storm
//
// Several times a second, hosts tell an origin what their guests read outside the plan. It answers with a live profile of the pieces
// that several guests have read. A host follows that order for a guest that enters it, and fetches what over a quarter of the guests
// have read. An origin keeps live profiles in memory, for 16 images and two minutes each. With no origin, hosts only read ahead.
//
// # Placement
//
// A host places the images that are warmed, and those that package usage finds it to use enough. Of these it keeps the four latest
// placed, in three steps:
//
//  1. It fetches the index and its share, which is the pieces for which it is its row's delegate. Every rack then holds the image.
//     Shares may take a quarter of the cache.
//  2. It fetches the rest of what earlier boots of its latest image read, up to an eighth of the cache.
//  3. It fetches the rest of that image, if the whole fits in three quarters of the cache. A cache on tmpfs takes this step only for
//     images that are smaller than an eighth of the node's memory budget.
//
// The last two steps wait while any host of the farm still lacks a share or a hot set, for up to two minutes unless most hosts do.
//
// While any host's guests are booting, no host places anything. After two minutes of that, quiet hosts go on at full speed, unless most
// hosts are busy. The others go on at 5 MiB/s, between their guests' fetches. A placed piece that is evicted comes back only when it is
// read, or when the host's images change. A change of the rack also brings back a share that has lost any.
//
// # During a publish
//
// Hosts fetch a release while the publisher is still sending it. The first of these steps waits only for the host's own guests, and the
// others wait whenever placement is paused:
//
//   - Each host takes the new pieces that lie beside what its guests have read.
//   - A host that holds its share of the last release, or all of it, takes as much of the new one.
//   - Every host takes the new pieces for which it is the root, so that the farm has one copy of them. If it has booted nothing, it
//     also takes such old pieces near them.
//   - A host that has booted nothing takes its share of a first image, and as much of the rest as the third step of placement would.
//
// # Warming
//
// To warm an image, a host fetches its hot set and places the image. It fails if the hot set is over three quarters of the cache.
// Until that is done, and for at most ten minutes, a full cache evicts other pieces first. A host that has attached an image fetches
// its successors' hot sets without being asked, up to half of the cache. A commit is no successor until it is tagged.
package prefetch
