# N27: publish --store gave a used name to other bytes

## Who found it

Two model testers, working on the origins and the operator part.

## How it showed

On an origin that had the catalogue and had yet to copy an image, `publish --store` bound that name again and exited 0. The
confirmed image was then disputed.

## Cause

It looked only at `images/` and `removed/`.

## Fix

It applies the origin's own rule, `admit`, to `catalog.json`. A lock on `images/` keeps that check and the origin's own binding
apart. [One authority for names](../one-authority.md) has the design.

## Test

`TestPublishingIntoAStoreObeysItsCatalogue`, and `misuseStore` in the simulation.

## Cost

A publisher must be able to read `catalog.json`, which has mode 0640, and is refused if it is damaged.

## Tried or weighed, and dropped

Having the publisher ask the running origin needs a key, and does nothing for a stopped one. An empty store is
[X9](X9-empty-store-reuses-name.md).
