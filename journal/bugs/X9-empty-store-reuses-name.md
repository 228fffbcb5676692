# X9: publish --store can reuse a name in an empty or old store

## Who found it

A model, in earlier testing. See [doubt.md](../doubt.md).

## How it shows

An origin's disk is replaced. While no other origin answers, `publish --store` gives one of the farm's names to other bytes, and
exits 0. The other origin goes on giving the first image with no warning. The new one warns, until they meet. Then the name is
disputed and refused, and must be removed.

## What was fixed

A store that has heard of the name refuses it, whether its origin runs, is stopped or is cut off: see
[N27](N27-store-publish-rebinds-name.md). If neither side had the name before, both warn.

`publish --store` also asks the origins in `--origins`, which an origin's machine has in its config file. It refuses a name that one
of them has for other bytes, as a tag or as removed. `TestAPublishIntoAnEmptyStoreAsksTheOrigins` shows that. It costs up to 6 s if an
origin is silent, and a store that is meant for another farm needs `--origins=` to reuse this one's names.

## Why two lone writers could not fix it

`publish IMAGE --name NAME --store DIR` on an empty folder, before any origin has started, is how a farm can begin, and must succeed. A
replaced disk whose other origins are down gives it the same folder, arguments and silence, so it succeeds there too. The other origin
gets no message, so it answers as before. An old backup likewise looks like a store whose origin has merely stopped.


## Tried or weighed, and dropped

Letting the farm's name win when they meet would save the confirmed image. But whoever published the second would then get the first
one's bytes for good, with no word. A refusal is the lesser harm.

## The fix: one log

`publish --store` only proposes a name, and [the log](../one-log.md) binds it. If the folder or `origins` shows several members, the command exits 75 unless the folder's origin runs.
Where nothing shows that, the proposal loses when the store joins the farm, and its bytes are kept as `NAME.conflict-DIGEST`. The confirmed image is never refused.

A first form still gave the proposal's bytes, as unconfirmed, while that origin had no log and the others were off. It now refuses a host that has met the farm. Refusing every host
was tried, and failed the fault tests: a new farm whose one origin died in its first moments booted nothing. To a host that has met no farm the two are the same, so it gets the
store's bytes with the warning, and `attach --confirmed` refuses them.

`fixed/x9-empty-store-reuses-name.sh` checks both.

The first store of a new farm of several origins needs `--origins none` on a machine whose config file names them.

## A slow peer, and what stays open

An origin with no log gave its proposal after waiting only 150 ms for the others. It now waits 2.5 s, which delays such a boot by as much if a peer hangs.
`TestAStoreWithNoLogWaitsForASlowMembersWordOnAName` checks it. With the peers off the case stays open, for the reason above. `x9-new-host-gets-stores-proposal.sh` shows it.

## Closed in 0.7.0

[A bare name needs confirming](../confirmed-names.md), so only a host that gives a digest or `--stale-ok` gets a proposal.
