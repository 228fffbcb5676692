# X125: `--warm` moved its tags too soon, or never

The manual admitted both, and a model that checked the promises wrote the scripts. `publish --warm --tag` moved the tag although hosts had failed to warm. If it died, the tag never moved.

The command never judged the warming before it moved the tags, and only it knew of them.

The tags are now [promised in the log](../tag-order.md), and move only once some hosts are up and all of those are warm. If no command has asked about the warming for 3 s, each origin that holds the image
orders it from the hosts, and moves the tags when that succeeds. After a failure it doubles its pause, up to ten minutes.

That costs availability: one host that cannot hold its share holds the tag back. Draining that host ends the wait, and so do `tag`, `untag`, `rm` and a newer release.
Like the command, an origin goes by all origins that answer ([N1782](N1782-origin-moves-tag-past-failed-host.md)).

The tests are `test/known/fixed/x125-*.sh`.
