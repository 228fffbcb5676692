# X156: an independent check was left with three unexplained reports

## Who found it

A model, in the last check of 0.5.0. With no planted bug, one run timed out. Another flagged a `backup` that exited 75, and a dead ephemeral host that was forgotten late.

## State

**Open.** That checker was never committed, so its runs cannot be repeated, and no script shows this.

0.5.0's `backup` did exit 75 on a sound store, beside an early upload (N1614) or a repaired sector (N1615). Both are fixed, but nothing proves that either was this report.
The other two reports were not examined.
