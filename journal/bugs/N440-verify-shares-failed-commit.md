# N440: `verify` gave a failed commit of the third release its record

## Who found it

A model tester, working on the operator's tools.

## How it showed

A commit was killed under 352526e, between its name and its record. After the upgrade, `verify` called it damaged and repaired it. Any
host could then read the guest's writes.

## Cause

[N371](N371-upgrade-shares-old-failed-commit.md) again. Its rule stood only in `finishPublishes`, and `verify` is the other program that
makes records from the catalogue.

## Fix

The rule is now in `Unheld`, which both use. A commit's name is marked `shareable` once any store has had its record. One with neither
that mark nor `unfinished` gets no record from either. `verify` exits 1, and says to remove it.

The tester also saw, by reading, that a repeat of such a commit could not be marked `unfinished`, and would show before it had
succeeded. It is refused, so the disk needs another name. `TestACommitThatFailedUnmarkedIsNotRepeated` covers that.

## Test

`TestVerifyRestoresOnlyACommitThatHadARecord`, and `test/known/fixed/n440-*.sh` with the real 352526e. Both fail without the fix.

## Cost

One more write of the catalogue on each origin for a commit. A commit of the third release whose record was lost on every origin before
the upgrade looks like a failed one, so `verify` does not restore it. That release could not either.

## Tried or weighed, and dropped

Skipping every commit in `verify` needs no mark. But a farm with one origin could then not get back a good commit whose record is lost,
and its disk may be gone.
