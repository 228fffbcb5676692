# N2164: `run --resume` takes back a longer time to live

## Who found it

A model tester, working on clients and connectors.

## How it showed

After `attach --resume --ttl 0` and then a job, or after `run --resume --ttl 0` that wrote nothing, the disk had its earlier `ttl`
again, and so expired.

## Cause

A job's start undid any resume that no write had followed, and its end put back all of the state that it had found.

## Fix

Both steps keep the longer of the two times.

## Test

`test/known/fixed/n2164-*.sh`, which fails without the fix. The model in `TestADisksLifeFollowsTheModel` had the old rule,
and now has the new one.

## Cost

A disk whose resume failed unnoticed can stay for the longer time.
