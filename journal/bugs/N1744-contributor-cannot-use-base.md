# N1744: a contributor cannot publish with `--base`

## Who found it

A model tester of the operator's tools.

## How it showed

`publish --base rc1` said that the key may not read rc1, which it had just exported.

## Cause

Every key came to read every image over the swarm's protocol, but a publish reads by another route, which kept its older list of roles.

## Fix

That route admits contributors too.

## Cost

None. The key could read the same pieces already.

## Test

`test/known/fixed/n1744-*.sh`.
