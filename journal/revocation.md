# Revoking one key, and keys that expire

## The problem, and how we knew

A trial of the manual rotated one leaked key on five machines, which took 13 `keygen` commands and 21 file copies. For 400 hosts that would be 2,409 copies, and the leaked key
works until the last pass. The target was 5 s, open connections included, in a way that outlasts restarts and restored backups.

## Where revocations live

Only the chosen design was built. The rest were judged by argument.

| Design | Verdict |
|---|---|
| A command in [the log](one-log.md) | This was the plan. But it needs a majority, so a pair with one origin down could not revoke. A restore rolls it back, and a receipt shows only that something was lost, so accepting the loss would let the key in again. |
| The log, and a list signed by an origin that hosts keep | Hosts could teach a restored farm. But a leaked origin key could revoke every other key for good, and revoking it would void the lists that it had signed. |
| Short lives and automatic renewal | The farm's key would have to be online, and an outage would end every key. |
| **Statements signed by the farm's key, of which everyone keeps the union** | A statement proves itself, so anyone may carry it, and a union needs no order and no majority. |

Each update to hosts carries a sum of 24 characters. A host whose own sum differs makes one call, which sends its set and gets the origin's. Members make the same call to each other every second,
and once before their first message of the log. So a member on a backup has the others' revocations before it wakes. If all members are on backups, the key works until the first host checks in.

## Decisions

**Success takes two copies.** One was [lost with a disk](bugs/X129-revocation-is-less-durable-than-a-tag.md). A majority would add nothing against the loss of one disk, and a farm of five can work with two.

**Only the farm's key revokes.** A revocation is for good, and a publisher's key is the likeliest to leak. Letting a key revoke itself was tempting, but one host could then shut out all
that share its key. Whoever replaces a key needs the farm's key anyway.

**The farm's key got certificates of its own.** It used to act with exactly the certificates of the unlabelled role keys, and 0.4.0's manual made only unlabelled keys. Revoking such a `ci.key` would have shut the
farm's key out too. It now acts under `(farm)`, which no label can spell, so the caller cannot lock itself out. Three kinds of issued key were compared with 0.4.0's, and are the same byte for byte.

**An unknown label is refused.** Keys are made offline, so the farm has no list of them. Members save the labels that call them instead. Revoking anyway with a warning would let a script
report success while the leaked key works.

**The server's handshake lists hashes of the revoked keys.** In TLS 1.3 a client's handshake ends before the server judges its certificate, so the refusal can arrive as a broken pipe, which means "try again".
With the list the client stops by itself, and says why. The server checks regardless. The list has about 40 bytes a key and cannot pass 64 KiB, hence the limit of 1,000.

**Peers do not teach each other.** Whole statements in that list would reach a host that returns while every origin is away. They would triple its size and show labels to strangers, and would still miss a cut-off host, whose links
stay open. `revoke` names the hosts that have not confirmed instead.

**The expiry is part of the secret's derivation.** Certificates are public, and secrets were derived from the role and label alone. An expired key could have shown its successor's certificate.

**Only the end of a life is checked,** so a clock that is behind refuses nothing. A due key is a warning and not a problem, since a problem makes `/readyz` fail, and would take every host out of service a month early.

## Numbers

`bench/revoke.sh` times the command until two origins, a witness and every host have confirmed, which a host does after closing the key's connections. All run on 8 cores.

| Farm | Each run, ms |
|---|---|
| 20 to 24 real nodes, idle | 109, 110, 56, 55, 109 |
| 100 to 104 real nodes, of which 8 copy a disk without pause | 427, 322, 273, 468, 391 |
| 5,000 stand-ins of `bench/fleet`, which have no links, with no witness, and a label that nobody uses | 2,060, 1,110, 1,390 |

The busy hosts reported 25,972 reads, of which none failed or took over 2 s.

With one origin and the witness paused, the key was refused after 2.0 s, since the command first waits a second for each to say which key it uses. It returned after 7.0 s. The paused daemons had the revocation
within 20 ms of resuming. That run found a fault: a paused host had dropped out of the roster's live hosts by then, and so was not named as unconfirmed. It is now.

A renewed key leaves its old connections open, so they all close in the second in which the old key ends. I expected a stall. With that happening to both origins and 8 hosts that
read without pause, none of 95,397 reads failed, and none took over 300 ms. So connections are not retired gradually.
A key of another label [closes them at once](bugs/N1600-connections-outlive-the-key.md).
