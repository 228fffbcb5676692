# Testing the fixes of X127, X153, N2183 and N2231

The tester was a model. It found no new bug in them. Each trial was run once.

## What held

- X127: an image's guests were counted once, and a failure kept its date, over a kill of the origin and a restart of both origin and node.
  The figures were marked as partial with a host of 0.5.0 and a full disk, with a damaged `ended.json`, and after a restore. `backup` copies that file,
  and it has the mode and group of `racks.json`. The alerts were only read.
- X153: `farm --vm` shows both images that a VM waits for, and forgets a killed job. `farm` repeats no line after a restore.
- N2183 and N2231 were only read.

## Changed tests

All were judged by reading.

| Change | Verdict |
|---|---|
| N2230's held origin | As strict |
| N1521's and N1602's scripts | Stricter |
| N2232's waiting `says` | As strict about the words. It no longer asks for them at once, which nothing promises. |
| The partial storm that loses `ended.json` | As strict |
| N2233's test that runs alone | The same body |
| `test/history` | Stricter in the parts that were read: the checker's rules, jobs and disks. Reads of an unfinished early image have no deadline. |

## Leads

- The page's search does not look at waiting jobs.
- A failure that no origin hears of for 5 minutes no longer raises its alert, and the manual does not say so.
