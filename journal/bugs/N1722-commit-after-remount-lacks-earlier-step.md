# N1722: a crash between a job's steps loses writes unnoticed

## Who found it

A model tester, working on clients and connectors.

## How it showed

A job's first step wrote without a flush. The host's file system crashed and was mounted again, and `run --commit` published the
image without those writes.

## Cause

Only a live client counted as relying on acknowledged writes.

## Fix

A live job does too. [The watermark](X102-older-folder-is-served.md) says whether any are missing.

## Test

`test/known/fixed/n1722-*.sh`.

## Cost

None.
