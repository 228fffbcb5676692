# N52: a resumed download joined two images

## Who found it

A model tester, working on the spec part.

## How it showed

nginx restarted during a download, and the URL came to mean another image of the same size and date. `publish` bound half of each,
and exited 0.

## Cause

A resumed reply was joined on if its ETag was equal. nginx makes that from size and date, and builds often have a fixed date.

## Fix

No header counts as proof any more. Without `--sha256`, `readTwice` downloads the file a second time after the first has ended,
and compares hashes. Both downloads resume by ranges. That removed the tags, the rule for young files and the last one-byte
request from `download.go`.

If the second download is cut too, the proof is only that two joins gave the same bytes. That needs two different files to
alternate at the same offsets in both.

## Test

`TestAResumedDownloadNeverJoinsTwoFiles`. It fails on 352526e.

`TestATagSparesASecondReading` asserted the very trust that was wrong, and gave way to `TestAChecksumSparesASecondReading`.
`TestAFileOverwrittenUnderOneConnectionIsRefused` no longer lets a young file's first reply go unread. The mock for short ranges
made an invalid range out of a request that had none, and now leaves such a request alone.

## Cost

A download without `--sha256` moves twice the bytes, and its link must stay valid for that long. With a checksum nothing changes.

## What was tried or weighed

Comparing from the start after each cut never finishes on a server that drops every connection after a fixed number of bytes,
which worked before. Reading twice only after a cut leaves a file that is overwritten under one connection with its date put back,
which is N54 over HTTP. Reading only the part before the last cut again passes when one mirror of two differs. Making the checking
download the first one would delay every refusal by a whole download.
