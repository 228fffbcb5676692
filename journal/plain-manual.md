# Limits under their promises, and a manual in whole sentences

## The problem

The README's known issues had grown to 22 rows, and eleven of their IDs were no bugs: X5, X113, X100, X102, N807, X50, X51, N880,
X118, X70 and X22. Each follows from an option that the user chose, or from something that no program can see. In the README they
read as faults that awaited a fix, and several were also told, in other words, on up to three other pages. The manual had also been
shortened again and again, until many sentences had lost their subjects.

## What changed

- Each of those limits has a heading in [the promises](../docs/promises.md), under the promise that it bounds, with the way to avoid
  it. Other pages link to that heading. Its script names the heading, and a test fails if the heading does not exist.
- A model rewrote the manual paragraph by paragraph. After each page, a script listed the commands, code spans, numbers and links
  that the old text had and the new one lacked. That catches a dropped flag or figure, but not a changed meaning, for which there
  was only rereading and the code. No newcomer has read the result.
- [The glossary](../docs/glossary.md) has the coined words that remain. *Seal* still has a second meaning, a piece's checksum, and
  *mark*, *lapse*, *holder* and *stamp* have two each.

## What the rewriting found

- N2622 was a bug of the manual alone. Its command for choosing a host left out the state `booting`, and so did its list of states.
  Both now have it, and the script is a regular case.
- One limit had dropped out when X103's row went: after a restore from snapshots that include memory, `gc` can free an unknown
  host's removed image at once. It is back, under promise 7.
- Four sentences were out of date. They said that a plain job's flushes are not kept, that a `--file` does not use the page cache,
  that a libvirt save may be touched, and that only a log of version 2 has a second copy.
- The linter's layers had no rule for `libvirt` or `lab`.
