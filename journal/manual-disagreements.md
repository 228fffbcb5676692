# Where the manual disagreed with itself

A reading of 352526e found 18 places where two pages, or a page and `--help`, said different things. In one the behaviour was
wrong. In the rest it was right, and the text that was too short or too broad was corrected.

| The disagreement | How it was settled |
|---|---|
| The README's 2 s had none of promise 4's conditions | The README names them |
| The README said that writes stay on the host and survive a power loss | It excepts `commit` and a plain `run` |
| Promise 4 let a read fail only without an origin, and promise 5 also on damage | Promise 4 points to promise 5 for a guest's own writes |
| `commit --help` left out a contributor's key | It names it |
| `--tag` did not say that a since-moved tag is left alone | It does |
| `publish --help` listed only https | It lists http with `--sha256` |
| The API page said that nothing changes its meaning, though `id` had | It says when something does, and where the step is |
| It said that every call is safe to repeat | It says until when |
| A setting at the top of the file was said to reach every command | The three exceptions are listed, and the example marks `ttl` as the node's too |
| `--memory` was "the most", and the README left out the least default | Both say what `docs/memory.md` does |
| `forget` was said to need every origin | Except the one that is forgotten |
| Every disk of `attach --format` was said to reconnect | The runbook and changelog name the forms that do |
| Promise 6 did not except a node key, and let `gc --keep-last` remove a name in use | The second was fixed ([X6](bugs/X6-keep-last-removes-cut-off-hosts-image.md)). So was the first ([X15](bugs/X15-node-key-speaks-for-any-host.md)) |
| Exit code 75 and trouble were said to be the farm's fault always | The runbook excepts a test's own 75, and its own `--overlay-limit` |
| The libvirt example needs 9.2, and only 9.0 was run | The page says that it was checked only as text |
| A C compiler was said only to make `publish` faster | The README says that it changes digests |
| `origin --help` showed no defaults | It does |
| The README's "86 to 161" s mixed two builds | It gives one build's figure |
