# X191: `forget` goes by what one origin can reach

## Who found it

A model tester, working on the log. It was a lead, and repeated at the first try.

## How it showed

It expelled a running witness that only the first origin could not reach. With `--force`, two origins that were cut apart each became a farm.

## Cause

Each origin checked and acted in turn.

## Fix

Every origin is asked first. One refuses if it can reach the member or, under `--force`, if it cannot reach an origin that has answered the command.

## Cost

One more request. Origins of 0.5.0 do not know it, and check as they did.

## Test

`fixed/x191-forget-splits-farm.sh`.
