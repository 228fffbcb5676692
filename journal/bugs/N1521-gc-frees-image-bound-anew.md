# N1521: `gc` frees an image that was bound anew under an absent host's disk

## Who found it

A model tester of the log.

## How it showed

A host with a kept disk was off. Its image was published again after a restore, adopted by a restored log, or brought by a store that
joined. `rm` and a plain `gc` freed it at once.

## Cause

An absent host claims only the images that were bound before it left, and the grace covers only those bound before a restart. An old image
with a new number escapes both.

## Fix

- A record that an earlier log may have served is claimed by every known host when it is adopted, and gets the grace. That is any record
  with a rank, and any that was in the store when the origin started or took another log.
- A lone log that gives way to a farm's hands its hosts on. Once a host has a disk on one of its images, it is now a farm of its own,
  and does not give way at all.
- After `forget --lost-history`, a host that is away claims every image until it speaks, and every image gets the grace from that day.
- Nobody notices a restore while all hosts with a later receipt are off. So if every member has restarted since some host last spoke, later
  images get the grace from that restart.

## Cost

Room. After lost history, a dead host holds back all of `gc` until it is forgotten. While a host is down, a restart of the whole farm keeps
removed images for 7 days, also those published since.

## Tried

Giving every image the grace after every restart would also cover a host that a restored log has never heard of, when no other host shows
the loss. It was dropped, since a new farm would free nothing in its first week. Running `forget --lost-history` after a restore covers that
host.

## Test

`TestAnImageThatIsBoundAnewMayBeUnderAnyAbsentHostsDisk`, `TestAStoreThatJoinsAFarmBringsItsHosts`,
`TestARestoreThatNoHostHasShownLeavesTheGrace` and `test/known/fixed/n1521-*.sh`. `TestASilentHostKeepsItsImagesUntilForgotten` asserted
that the image of the last case goes at once, and now asserts that only the grace keeps it.
