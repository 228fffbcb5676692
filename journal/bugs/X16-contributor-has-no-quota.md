# X16: a contributor key has no quota

## Who found it

It was already known, from [contributor-keys.md](../contributor-keys.md).

## How it shows

Its holder can fill the origins' disks, keep `gc` waiting, and push other commits out of a `--keep-last` that has no `--prefix`.

## Why it breaks no promise

A contributor is promised only to add untagged images under its prefix, and that holds. It cannot touch a release, a tag or an
image in use, and full origins still boot VMs. No such key exists unless an operator issues one. A quota would be a feature, with
accounting for shared pieces. `docs/keys.md` states the limit, and advises a `--prefix` for `--keep-last`.
