# N57: a tag gave another architecture's image

## Who found it

A model tester, working on the spec part.

## How it showed

A tag with only an arm64 image was bound on amd64, with exit 0.

## Cause

`choosePlatform` took a lone image whatever its platform, and no image's configuration was read.

## Fix

For a tag, both the index and the configuration must name this machine's architecture, or none. The refusal gives the digest, and
an address with a digest gives that image on any machine.

## Test

`TestATagNeverGivesAnotherArchitecture`. It fails on 352526e. The mock in `TestAContainerDiskSurvivesItsRegistry` answered every
blob with the layer, and now redirects only the layer.

## Cost

One more small request. A pipeline that publishes another architecture's disk on purpose must name it by digest.
