# Hosts' addresses, links and first uploads

The tester was a model. It read the changes to [addresses](../addresses.md), [records and stripes](../stripes.md) and
[first uploads](../first-uploads.md), and ran real daemons on four cores of a busy machine.

## Finds

All four are fixed, and none was in a release. Each test failed before its fix.

| Bug | What happened | Fix | Test |
|---|---|---|---|
| N3300 | A clone with its original's MAC address and another lease kept the ID. It discarded a disk, `gc` freed the image once the grace had passed, and the original lost its kept disk | A start at another address makes a new host, as in 0.6.0 | `network/clone-at-another-address-is-another-host.sh` |
| N3301 | A clone whose node started with no address kept the ID at any later address, even a fixed one, with the same loss | Such a node is adrift until it has a route | The same |
| N3302 | Without instructions for AES, records took 13 to 17 CPU-s a GB, where TLS took 1.4 to 1.7 with ChaCha20 | Such a link stays in TLS | `TestALinkUsesRecordsOnlyWithInstructionsForAES` |
| N3303 | `drain ADDRESS --leave` waited for a guest while its host swapped addresses with a drained one. The other host left the farm | The command follows the ID that first answers | `drain/wait-follows-host-to-new-address.sh` |

The limit in promise 6 is again only a clone at the host's address. The price is that a host which restarts with a new lease holds back `gc`
until `forget` (X34). Nothing on the machine tells it from such a clone.

Origins of 0.6.0 give no ID in a drain's answer, so N3303 remains until they are upgraded.

## Records

The review found no fault in the cryptography:

- The exporter's context has the direction and the key's number, so no two keys are alike.
- The nonce is a count of 64 bits that never starts again. A key seals 64 GiB, and the first bad tag ends the link.
- Only lengths are in the clear. TLS showed a piece's length too, since each piece was a write of its own.
- The offer travels inside TLS, and a revocation closes the socket under either kind of record.

**The gain does not seem worth a record layer of our own.** Its entry never timed it alone. Here one link on loopback carried 164 MB in pieces
of 40 KiB, with both ends in one process. The cells are CPU-s a GB, in alternating runs.

| Pieces in a write | TLS | Records |
|---|---|---|
| 2 | 1.05, 0.91, 1.08 | 0.82, 1.07, 1.04 |
| 8 | 1.14, 0.94, 0.74 | 0.73, 0.82, 0.61 |

The means differ by 0.13, and the runs are noisy. A host in `private` receives 0.4 GB and sends about as much, so that is about 1% of its 5.4 CPU-s.
Against it stand 160 lines of cryptography, a second way to carry a link, and choices that TLS made for us, of which N3302 was one.
The tester left the records in, and they were taken out afterwards.

## What held

Each is one run.

| Trial | Result |
|---|---|
| A proxy between a host and its origin spoiled ten records: two each flipped, dropped, repeated and swapped, one shortened and one cut off | The image of 12 MB read right within 2 s. A marker in every 8 KiB of it never showed in a record |
| Two running hosts swapped leases during 12 runs of `gc --grace 0`, with a disk on a removed image | Nothing was freed, both kept their IDs, and the disk read right. A `drain` in the gap exited 75 and drained nobody |
| The clones' script with an origin of 7247799c | Both disks stayed whole |
| Hosts moved under an origin of 7247799c | It lists their old addresses as missing, as the design's entry says |
| Three hosts with stripes and two of 7247799c, which go by names, read one image from an origin of 7247799c | All were right, no read took 2 s, and the origin sent 51 MB of 50 |
| A first upload was killed halfway, with three new hosts and one old. `gc` ran then, and during another upload. The first was then published again | All eight readings were right, no read took 2 s, and the origin sent each byte once |

Hosts that disagree on stripes cannot wait for each other in a ring, since a request joins a fetch only by that fetch's own rank.

## Seen in the code, and left

- An abandoned first upload keeps its part of a host's allowance for filling (`firstTaken`) until the node restarts. It also ends the use of
  stripes. Both cost only speed.
- If a host takes a new ID while `drain --wait` follows the old one, the command waits until it is interrupted, or that ID is forgotten.

## Changed tests

Those of addresses and of first uploads are as strict as the ones that they replaced, with two exceptions, both mended.
`TestOnlyTheSameHostReleasesFromAnotherAddress` asserted the rule of N3300. `host-stays-itself-at-new-address.sh` counted the origin's bytes
only during its storm, which could be none.

## Not tried

A reader's key during a first upload, damaged records from a caller or between two hosts, a real clone of a running VM, and a key's change
after a real 64 GiB. Revocation and readers were checked only by their existing tests.
