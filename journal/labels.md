# Labels, `inspect`, and tags that go back

## The source checksum

Only a checksum that the user has given is recorded. SHA-256 is serial and covers holes too, while a publish uses every core and may read only what has changed.
