# N449: `images --check` counted a retired origin for a host

## Who found it

A model tester, working on the operator part.

## How it showed

B was retired and C added, and one host still named A and B. The check passed, and with A stopped that host's reads failed.

## Cause

The check compared only how many origins a host names.

## Fix

A host tells its origins' addresses. One that lacks a member's fails the check, unless it is checked in with every origin and so knows that
member by another address.

## Test

`TestAHostThatNamesARetiredOriginInPlaceOfAMemberFailsTheCheck`.

## Cost

Where hosts use other addresses than `--peers`, the check can exit 75 for a second after an origin's start.
