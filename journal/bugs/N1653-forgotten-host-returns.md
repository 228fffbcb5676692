# N1653: a forgotten host returns through a paused origin

## Who found it

A model tester of the log.

## How it showed

A dead host was forgotten while one origin was paused. Once that ran again, `gc` spared images for the host.

## Cause

`forget` left no trace, so the end of the old check-in made a new row.

## Fix

The log keeps the version of the host's last statement for at least 7 days. News that its call has ended, with no later statement, drops the
row again. A real check-in always raises the version.

## Cost

A field in the log.

## Tried

Ignoring all news of that version was weighed. A live host that was forgotten by mistake would then have no claim while it is checked in.

## Test

`TestAForgottenHostReturnsOnlyBySpeaking` and `test/known/fixed/n1653-*.sh`.
