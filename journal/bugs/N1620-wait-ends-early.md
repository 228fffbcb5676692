# N1620: `--wait` ended before its time

A model that tested publishing found it. A job exited 75 with a minute of its wait left, since an early publish had been cut off. Another, with `--stale-ok`, exited 1 just after an `untag`.

The node waited once for a hint that the image was there, from an origin or from its own memory. If the lookup then failed, so did the attach.

Such a failure now resumes the wait, which ends with 75. A removed name or a wrong digest still fails at once. An attach that succeeds costs no more.

The tests are `test/known/fixed/n1620-*.sh` and `TestAWaitOutlastsEveryFailedLookupButARemoval`.
