# X130: three hosts that overstate their speed take every slot

## Who found it

It was known from [late-reads.md](../late-reads.md), and a model reproduced it.

## How it showed

Three hosts of six claim 400 Gb/s, and the others then serve nothing. Every byte is still checked.

## Cause

A row's pace is the speed that three of its hosts, and more than a tenth, report.

## Why it is open

By their reports, three liars look just like three fast hosts among slow ones, for whom that share is right. More witnesses only move the
number, and a cap on shares would send pieces through slow hosts in honest mixed racks. Telling them apart needs peers to measure each other
and agree on it, which is a new mechanism.

## Tried

Taking the pace that more than half of a row report was built, and passed the script. It failed `TestSharesFollowSpeeds`: each of three honest
fast hosts among slow ones got 5% of the keys, and not a third. Every honest mixed rack would wait for its slow hosts, to guard against three
faulty ones that can cause only delay. So it was dropped.

## Test

`test/system/reads/three-hosts-cannot-overstate-speed.sh` is expected to fail.
