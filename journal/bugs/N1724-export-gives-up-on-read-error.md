# N1724: an export gave up on a brief read error

A model that tested the clients found it. The only origin's device failed reads for 2 s, and `export` exited 1 at once and called the image damaged.

An origin refuses a piece that it cannot read as it does one that it lacks, and the export asked only twice. It now keeps asking for 10 s, and then exits 75, since a device can recover and a
publish can repair the image. So the export of an image that really is damaged fails 10 s later, and with 75.

The test is `test/system/export/outlasts-brief-read-error.sh`.
