# N1725: an export exited 1 and left its file

A model that tested the clients found it, in a folder that the user could write and not list. The export named its file, and then could not open the folder to sync it.

It now syncs the whole file system in such a folder, which can take longer. If the sync fails, it removes the file.

The test is `test/system/export/exit-1-leaves-no-file.sh`.
