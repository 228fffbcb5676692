# Testing the fixes to restores and keys

A model that had not written these fixes read them, and tried them for half an hour on real processes on one machine.

## Finds

All are fixed.

| ID | What happened |
|---|---|
| [N2240](../bugs/N2240-revoked-key-outruns-the-hosts.md) | After a restore, a revoked key removed an image before a running host could call. |
| [N2241](../bugs/N2241-old-member-strips-backups-mark.md) | With one member of 0.5.0, a restored farm confirmed an old tag. |
| [N2242](../bugs/N2242-old-changes-logged-as-new.md) | An emptied member logged old changes as new. |
| [N2243](../bugs/N2243-revoke-doubts-host-that-has-confirmed.md) | `revoke` doubted a host that had confirmed. |
| [N2244](../bugs/N2244-revoke-omits-host-with-shared-address.md) | `revoke` omitted a paused host that shared an address. |

With no host up, a revoked publisher's key can still accept the loss itself. That part of X129 now has a script.

## What held

Each case ran once, unless it has a count.

- **A backup's mark.** It held for two origins and a witness, for a lone origin's backup in a farm of three, for new addresses after `forget --force`,
  and for a copy of a 0.5.0 farm. In the first, tags, `untag`, `gc`, `backup` and `images --check` exited 75, and names booted.
- **The page on keys.** A rotation worked with a revocation in the middle, and so did a restore from a backup of its first step.
- **X15.** Two hosts that advertised an address which drops all packets ran jobs, and did not keep checking in. A host that had lost its address
  to another read the right bytes, kept its image from `gc`, and was shut out by `revoke`.
- **X90, X111, N1763, N2141, N2180, N2181, N2184 and N2185** did as the manual says, N2141 also with a name of 110 characters.
- **X151's fix, by the same tester.** Beside 62 rounds of `gc` that rewrote packs, 467 exports, 163 runs of `verify` and 82 backups all passed.

N1601's and N1765's scripts passed. N1522, N2183, X112, X196 and X203 were only read.

## The changed tests

| Change | Verdict |
|---|---|
| 7592d31b: five scripts copy the store with `cp` | As strict. Four still fail on 0.5.0, and N1822's on the commit before its fix. |
| 7592d31b: N1747's script and `TestBackupsTakenUnderLoadRestoreTheFarm` accept the loss | As strict, and the second also checks the refusal. |
| 7592d31b: X129's open script reads, and no longer removes | Weaker, since the key can still remove. `x129-revoked-key-accepts-the-loss.sh` shows that again. |
| 9dd9295d: X34's script gives `--grace 0` | Right, by reading. The grace hid the difference from its control. |
| ffa6305a: the planted bug follows a renamed call | As strict, by reading. |

## Leads

- A new host of a restored farm saves its old tags, and offers them under `--stale-ok`, before the loss is accepted.
- `gc --dry-run` exits 0 on such a farm, although `gc` refuses.
- `farm` counts no VM of a host that has lost its address to another, and `revoke` does not name it as shut out.
