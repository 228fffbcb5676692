# N1000: a departing reader held up a guest's writes

This is [N952](N952-departed-reader-holds-up-writes.md), which has the cause, the fix and the test. A second model tester found it
independently, also with a sound origin and a reader that had stopped taking replies.
