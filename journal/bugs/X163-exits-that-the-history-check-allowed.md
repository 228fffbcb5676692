# X163: the history check allowed three more failures of commands

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

| Excuse | What was wrong | Now |
|---|---|---|
| Exit 75 for an unknown word while an origin is down (b8771d5b) | **The system:** [X136](X136-mistyped-name.md), now fixed | The strict rule is back, for free names and for all tags. Only a name whose publish has begun, and has yet to succeed, needs both origins, since the one that is left may lack its pieces |
| Exit 75 for `tag` after a killed publish | The test. A tag must not lead to an image that is not safe | It stays. It has no time limit, but the scene "killed publisher" fails unless the origins finish the image |
| Exit 1 for `gc` on a damaged store | The test, since a sweep with an unreadable index could free pieces in use. But the system could exit 1 after a change ([N1655](N1655-gc-exits-1-after-freeing.md)) | It stays, only during that fault, and only if `gc` lists no removal. N1655's script holds the trash to the same |

## Test

"a free name, with an origin down" in `TestCommandsAreOwedAnAnswer`.
