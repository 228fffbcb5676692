# An address is never taken for a path

`publish --store s3://bucket/store` exited 0, and `origin` said that it served that address (N2607). Both used a local folder called `s3:`, so a user who
believed the images to be in S3 would lose them with the machine.

One check now follows the parser. It covers every flag and argument whose placeholder is `DIR`, `FILE`, `KEYFILE` or `PATH`, whether the value was typed or
came from a variable or the config file. A new flag gets it by saying in its help what it takes. It costs one match of a pattern for each path, and deleted nothing.

| What to refuse | Verdict |
|---|---|
| Only `SCHEME://` | It misses `nas:/srv/store`, and `--store origin1:7400` in place of `--to` |
| Any colon before the first slash, as `scp` and `git` have it | It refuses `--out backup-$(date -Is)`, which works today |
| **A first part that ends in a colon, or is all of the path and ends in a port of four or five digits** | Chosen |

A tester then found that `backup --out me@nas:backups` made a local folder and exited 0 (N2840), so that form and a bare `nas:` are refused too.
`host:folder` still passes, since it looks just like `ubuntu:latest.raw`. `./` before a path always passes. The message leaves the value out, since an address may hold a password.
