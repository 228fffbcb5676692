# N1582: an export replaced another's file

Two testers, both models, found it while they tested disks and formats. Two exports to one path both exited 0, and the file held only one of the images.

`export.Write` checked that the name was free, and then renamed its file, which replaces whatever has come in between.

`vfs.RenameNew` now has the kernel do both at once. A file system without `RENAME_NOREPLACE` gets a hard link, and one without links gets an empty file that holds the name
until the rename. Those two fallbacks have no test. The fix costs nothing.

Every other rename was read for the same mistake. `backup` renames a folder, which replaces no file and no folder with contents. Keys are made with `O_EXCL`. The rest are inside a store
or a node's folder.

The test is `test/system/export/never-replaces-a-file.sh`, which holds the first export's rename back.
