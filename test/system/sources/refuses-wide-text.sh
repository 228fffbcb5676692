#!/usr/bin/env bash
# X178, docs/publishing.md: publish refuses a damaged download, such as a server's error page in place of the disk.
# A page in UTF-32, and JSON in UTF-16 with no byte order mark, are published as disks, and their names are spent.
# Cause: identify (internal/image/source/sniff.go) knows UTF-16 without a mark only as markup, and UTF-32 not at all.
# CONTROL=1 has them in UTF-8.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; published=
echo '<html><body>403 Forbidden</body></html>' >page; echo '{"error": "forbidden"}' >json
codes="UTF-16LE UTF-16BE UTF-32 UTF-32LE UTF-32BE"; [ "$CONTROL" = 1 ] && codes=UTF-8
for text in page json; do for code in $codes; do
  iconv -f UTF-8 -t $code $text >disk.raw || broken iconv
  sb publish disk.raw --name $text-$code && published+=" $text-$code"
done; done
[ -z "$published" ] || wrong "these were published as disks:$published"
right "all are refused"
