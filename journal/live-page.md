# What the live page got wrong, and what it shows now

An operator's trial in a browser found six faults. Each was reproduced in Chromium against a real farm of two or three hosts, and
`test/e2e/page_test.go` keeps those steps.

| Steps | Before | Cause |
|---|---|---|
| A storm with a paused node, then a calm one | `paused, slow, quick, calm` in one list | Figures were summed by image |
| 12 guests under `run` exit with 0 | Done 0, and every time marked `≥` | Only 5 s of quiet ended a boot |
| Click rc1 | rc10's VM too | Only parts of names were matched |
| Warm rc2, boot four other images | rc2 on 0 of 3 hosts | Hosts reported the placer's list of four, not their caches |
| Search for a tag; press Back | Nothing found; the page was left | Images were not searched, and the history was only replaced |
| Kill a node and its guest; restart | One of three VMs in trouble | Interrupted and ended VMs were left out; an origin saved only racks |

## Storms

A storm is a run of one image's boots with no gap of 3 s. It is worked out for each view, from the VMs that the origin remembers,
so a boot that turns out longer can join two storms afterwards. A fixed window, such as the last five minutes, would still mix a
storm with its repeat. Showing only the latest storm would let one retried job hide 800, so five are listed. A host whose clock is
an hour off would own the latest storm for good, so an attach that cannot lie between two reports takes the report's time.

Left: a farm that never stops booting one image has one long storm.

## When a boot is done

The node says how a disk was lost: the job passed, failed or vanished, or the detach was forced. The origin counts any other detach
as the end of the boot. Having the node close the boot instead would leave hosts of the first release at "Done 0". The price is
that on those hosts a failed job also counts as done.

## Warmth

Keeping more images placed would have changed what the cache holds, for the sake of a figure. Remembering the last verdict would be
wrong after an eviction, a lost cache or a new share. So a host draws 1,024 pieces from 64 pages of the cached index, once, and
each report looks up 64 of them that lie in its present share. The same check stops a placed image from showing as "under way"
whenever another is booted. The first version missed images that were warmed with no profile, after a restart: the node does not
place those again. It now samples every release that it has resolved.

A sample misses a loss of a few percent, so it now stands in only until the cache [follows the share exactly](bugs/N346-cache-deleted-during-warm.md).

## Trouble

An ended VM stays in trouble for an hour, since `run` detaches at once and people come to look later. `racks.json` gains optional
fields for hostnames and troubles, and keeps its version, because either release can read the other's. Healthy VMs' figures are not saved,
or the file would be rewritten for as long as any guest reads. Their names and images are ([N130](bugs/N130-down-hosts-disks-forgotten.md)).

So are boots, in case an origin and a node go down together.

## Cost

The new columns and storms first took `BenchmarkPageOfAThousandHosts` from 15.3 to 16.9 ms (medians of 5). Copying the VMs into one
slice, and drawing the hosts' marks outside the template, together more than paid for that: 11.4 ms (10.8 to 12.6) against 14.0 ms
(10.8 to 15.0) before any of this, in 7 alternating runs on 2 cores of a busy machine.
