# N1622: an OCI artifact that states its platform is refused

## Who found it

A model that tested publishing.

## How it showed

What `oras push --artifact-platform` stores was called a damaged layer.

## Cause

Its configuration has a container's type, and `artifactType` was not read.

## Fix

A manifest with an `artifactType` and titled layers is an artifact. Its platform is still checked.

## Cost

Nothing.

## Test

`TestAnArtifactsDiskIsItsLayer` and `test/known/fixed/n1622-*.sh`.
