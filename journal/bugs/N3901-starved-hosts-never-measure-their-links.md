# N3901: a test waits for speeds that starved hosts no longer measure

## Who found it

A model, while it ran `test/faults` with 20 hosts on 8 crowded cores.

## How it showed

`TestASlowHostGivesUpItsShareAndRemembersThat` ended with `never happened: the fast hosts share all pieces among themselves`.
Three of its four fast hosts had logged no speed.

## Cause

A host measures its link only for 8 s after its row has grown, and after a storm. It discards a trial in which processors were the limit.
A pace needs two hosts, so with one fast speed known, the slow host set it. The product is right to wait for the next storm, but the test makes none.

The test was a parallel one. So those 8 s were just the time in which a dozen other farms published their images and started, in CI too.

## Fix

The test runs by itself, like the package's others that have a deadline. Its farm, its links and its checks are the same.

## Cost

A few seconds of the lane.
