# N38: `--keep-last 010` kept 8

## Who found it

A model tester, working on the origins part.

## How it showed

`gc --keep-last 010` removed two releases that should have stayed.

## Cause

The flag parser reads integers as Go source does, so a leading zero means octal.

## Fix

`config.Decimal` replaces the parser's reading of every whole number, from a flag, a variable or the file. `0x10` is refused.

## Test

`TestNumbersAreDecimal`. It fails on 352526e.

## Cost

A script that wrote a count in hexadecimal gets exit code 2.
