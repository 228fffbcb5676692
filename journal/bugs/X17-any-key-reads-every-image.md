# X17: any key reads every image, and overlays are not encrypted

## Who found it

It was already known, from the README's limits.

## How it shows

A job's key can attach another job's committed disk. Whoever can write a node's data folder can change what a guest reads.

## Why it breaks no promise

The requirements have one farm, in which any host may relay any piece, so a piece is secret only from those with no key. A guest's writes
stay private until its owner commits them, which publishes them on purpose. The data folder belongs to the node's user, who could
as well replace the node. Rights for each image and encryption would be features. The README's limits state both.
