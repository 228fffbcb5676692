# A key for jobs

`commit` needed a publisher's key on the host, so any job could remove, retag or collect every image.

| Option | Verdict |
|---|---|
| The node publishes for the job | Every node's key could then publish |
| A list of rights on each origin | One more file to keep the same on all origins |
| A publisher's certificate with a prefix in it | An older origin would ignore the prefix, and grant everything |
| **A role of its own, with the prefix and a label in the certificate** | An older origin refuses it, as efbb8a3 did when tried. No file format changes |

Certificates are public, so each label and prefix derives a secret of its own. A key with neither is byte for byte what efbb8a3 issued.

Adding an image turned out to do harm in three other ways, and the origins close each:

- Twenty new images would push the releases out of `gc --keep-last 20`. A contributor's images count as commits until they are tagged.
- Origins without `--peers` make members of the addresses in a command. A contributor's commands make none.
- Hosts fetch a release while it is uploaded. They hear nothing of a contributor's upload.

It can still fill the origins' disks, keep `gc` waiting, and push other commits out of a `--keep-last` that has no `--prefix`.
