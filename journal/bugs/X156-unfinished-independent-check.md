# X156: an independent check was left with three unexplained reports

## Who found it

A model, in the last check of 0.5.0. With no planted bug, one run timed out. Another flagged a `backup` that exited 75, and a dead ephemeral host that was forgotten late.

## State

That checker was never committed, so its runs cannot be repeated, and no cause can be proven. Each report has a likely one, which was reproduced on real processes.

| Report | Likely cause | Now |
|---|---|---|
| A `backup` exited 75 | 0.5.0's did so beside any early upload (N1614). [The history check's scenes](../history-scenes.md) show that | Fixed. The check owes a backup whenever all members are sound |
| A run timed out | A check waits for `images --check` before it harms an origin, and that [failed beside steady uploads](N2220-check-fails-beside-steady-uploads.md) | Fixed |
| A dead ephemeral host was forgotten late | Its silence counts from when the origins notice it, which takes up to 7 s if its connection is not closed. The origins' own outages do not count | Unchanged, since forgetting a host early can cost it an image (X101, X173) |

With `--ephemeral-silence 10s`, a killed host was forgotten after 10 s, and a paused one after 17 s. So was a killed one after 17 s, when both origins restarted 6 s after it died.
0.5.0 gave the same figures, in one run each.
