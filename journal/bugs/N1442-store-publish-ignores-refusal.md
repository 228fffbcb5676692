# N1442: `publish --store` took an origin's refusal to mean that a name was free

## Who found it

A model tester, working on origins. 352526e asks no origin at all.

## How it showed

One origin's disk was lost, and the other restarted. `publish --store` into the empty store bound the word of a tag. `attach` of that tag was then refused, and it could never
move again. A deleted tag's word was bound with no restart.

## Cause

The command asked as a host does. An origin that is unsure, or lacks an image, tells a host only to try later.

## Fix

It asks for what the catalogue says, as `publish --to` does, and every role may. That answer now refuses a deleted tag's word, as the last step of a publish always did.

## Test

`TestAPublishIntoAnEmptyStoreAsksTheOrigins` fails without the fix.

## Cost

An origin of 352526e answers that only for a publisher's key, so with another the command [fails](N1481-old-origins-refusal-counts-as-free.md).
