# N423: committing a very scattered disk takes the node over `--memory`

## Who found it

A model tester, working on the disks part.

## How it showed

A guest wrote to a million separate places, which a node with `--memory 128MiB` held in 87 MiB. A `commit` took it to 169. 352526e
takes 140.

## Cause

`Node.Changes` gathered every changed range and every kept part, and the API encoded them as one JSON value, outside the budget.

## Fix

The node finds both lists as it sends them. The JSON is the same, so an older command or node works with a newer one. The sending holds
no claim on the VM, so a stalled `commit` holds up no other command, and it fails if the disk is written meanwhile. A failure after the
first 64 KiB leaves the JSON unfinished, and gives its reason in a trailer. The script's node now peaks at 97 MiB.

## Test

`test/known/fixed/n423-*.sh`, which fails without the fix, `TestAListArrivesWholeOrAsItsFailure`,
`TestAClientThatReadsNoTrailerTakesNoPartForTheWhole` and `TestChangesHoldUpNoGuestAndFailIfItWrites`.

## Cost

The image's index is compared with the disk twice, once for each list. The `commit` command still holds both lists.

## Tried or weighed, and dropped

Joining ranges across short gaps would bound one of the two lists, but not the kept parts, which follow the image's size. Pages would
need a field that a released node refuses.
