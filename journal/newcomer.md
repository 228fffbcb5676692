# A newcomer follows the manual

The newcomer was a model. It read only the README, the manual, the examples and `swarmboot help` of 0.5.0. It ran two origins, a
witness and two nodes with narrow keys, as root on loopback addresses, with a 134 MB image. `qemu-io`, `qemu-img` and `debugfs`
stood in for guests. The package, systemd and `control-group` were not tried.

All three tasks succeeded:

1. Jobs started before a labelled publish, an overlay became the second release, and the tag went back with one origin killed.
2. A failed job's file came out through a kept disk's URI and through `fetch-log`, and another's bytes through `export`. The
   committed image was identical to the disk.
3. A host's key was revoked, and the host forgotten. Every member was restored from one backup. The farm noticed a lost tag move,
   went on after `forget --lost-history`, and kept all six images and the revocation.

## Where the manual was mended

| Stumble | Page |
|---|---|
| With an origin down, `run --commit-on-failure` made no image. Only `publish` and `commit` were said to need `--min-origins 1`. | runbook |
| It was a guess that `detach --keep` prints the URI of a disk that is already kept. | hosts |
| The steps for a leak gave the new key to every host, even the untrusted one. | keys |
| `revoke` said `not confirmed`, which the page did not explain. | keys |
| After `revoke`, the first step of retiring the host, `drain --leave`, exits 75. It takes `forget`. | keys |

## Faults of the product, each seen once and not fixed

- `revoke` listed a healthy host, which had had its new key for 3 s, as `not confirmed`. That host logged the revocation 18 ms
  after the origins did. A repeat, minutes later, confirmed it.
- After `tag --back` to `build-1`, `tag build-1 latest` added a move from `build-1` to `build-1` to the history.
- A commit that fails because one origin is down says only `connection refused`, and does not mention `--min-origins`.
- `run --wait` printed nothing in 2 s of waiting, and `farm --vm` did not know the waiting job.
- After a restore, `farm` prints the same long sentence twice in each origin's row. A healthy `farm` does not show the witness.

## Files as people save them

None of 23 variants of the config file and 11 of a key file was misread. Both were refused when empty, and the config file also
with bare carriage returns, a Markdown fence or a no-break space. That last message names U+00C2, although the character is U+00A0.
