# N1576: `--early` said `bootable` without a binding

A model that tested publishing found it. If an origin fell silent at the start, or the name was a tag, `publish --early` printed `bootable` and had bound nothing. A repeat could exit 1 after that line.

The client looked the name up, and took any answer but "not found" to mean that an earlier try had bound it. That branch also skipped the rule for failures between the stages.

The branch is gone. Every publish makes a first entry, says `bootable` only after the log has taken it, and exits 75 on any later failure. A repeated early publish costs one more entry.

The tests are `test/known/fixed/n1576-*.sh`.
