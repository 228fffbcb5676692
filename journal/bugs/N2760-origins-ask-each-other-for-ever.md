# N2760: two origins with the same damaged piece ask each other for it without end

## Who found it

A model, when `TestTheCheckReadsEveryOrigin` hung on a [virtual clock](../virtual-clock.md). That clock moves only while the daemons are idle.

## How it showed

One read of a piece that had rotted on both origins kept both busy for good. No answer was wrong. With 7247799c the pair used 1.56 s of processor
time in 5 s, on cores that it shared, where it had used 0.19.

## Cause

A read that finds damage has the copier ask the other origin. That request is a read there, which finds damage and has that copier ask back.

## Fix

A copier asks for a piece that nobody could supply at most once in each round of a second. The second request then ends the exchange. The pair used 0.23 s.

## Test

`TestOriginsWithTheSameDamageStopAskingEachOther`.

## Cost

A piece that a peer has just regained is fetched up to a second later.
