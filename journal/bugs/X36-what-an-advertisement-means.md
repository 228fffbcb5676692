# X36: pieces are passed on before they are durable, and advertisements outlive them

## Who found it

It was already known.

## The doubt

A node passes on a verified piece before it is durable, and does not withdraw the advertisement of a piece that it evicts.
No check showed that a plan's pieces are durable when advertised.

## Why no promise is broken

The requirements ask that a piece be verified and durable before it is advertised. Answering a request is no advertisement, and the receiver
checks the hash itself. A host that is asked for an evicted piece refuses, and the asker forgets the advertisement and goes on, which costs
a round trip. Every `Have` comes from the cache's list of synced pieces, whatever they hold.

## Test

`TestAPlansPiecesAreDurableWhenAdvertised` fetches a plan through a host, cuts its power as each advertisement reaches a peer, and
finds the piece in what is left. It passes with no change to the product, and fails if the cache skips its sync.
