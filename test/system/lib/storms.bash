# shellcheck shell=bash
# For the scripts that make a storm slow, and ask farm why.
# in_memory FOLDER... keeps the machine's disk, which other tests load, from having a part in the storm or its publish.
in_memory() { local folder; for folder; do mount --mkdir -t tmpfs none "$folder" || broken mount; done; }
# newest IMAGE FILTER applies jq to the image's latest storm, and leaves all that farm said in the file farm.json.
newest() { "$SB" farm --json >farm.json && jq -e --arg image "$1" ".storms | map(select(.image == \$image))[0] | $2" farm.json; }
# blames IMAGE SECONDS PARTY waits until the latest storm has ended and has taken so long, and wants the party named for it.
blames() {
  wait_for newest "$1" ".time_ns >= ${2}e9 and .booting == 0"
  newest "$1" ".cause == \"$3\"" >/dev/null || wrong "the storm is not blamed on the $3: $(jq -c '.storms[0] | del(.slowest)' farm.json)"
  exits 0 farm
  sed '/^$/q' said | grep -q "^storm .* $1 .* slow.*: $3" || wrong "farm does not begin with the cause: $(cat said)"
}
