# X132: a host's data folder, and an origin's word on a name, are trusted

## Who found it

It was known from promise 1.

## How it shows

Whoever can write to a host's data folder can change what its guests read. An origin can give any digest for a name that is not pinned.

## Why it breaks no promise

Promise 1 states both, and gives `NAME@DIGEST` for those who do not trust the origins. A model compared that text with the code. The one
way in which the limit went further, that commands believed a revoked origin, is fixed under [X105](X105-export-trusts-revoked-origin.md).
