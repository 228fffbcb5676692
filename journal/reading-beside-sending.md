# Reading beside sending

## The question, written before any machine was borrowed

[On three machines](where-the-time-goes-2.md#the-publish-of-30-gb-with-no-hosts), the publisher kept only four or five of eight cores busy, recipes seemed to lose, and the direct route was chosen where it lost.
The code shows a cause for each, but one machine has neither those links nor origins with disks of their own. With the causes gone, is the publish there bound by the link, the origins' disks or the processors?
And do recipes and the route now come on where they gain? A publisher and two origins are the smallest farm that can say.

## Pages wait for their pieces

An index page could overtake its pieces, and hosts that were then refused each asked the origin (N3340). Recipes make that likelier, since a page goes whole while its pieces take a detour.
An origin now shows a page only once it can serve the page and all its pieces. The test that had been given a delay runs without it again, and passed 40 times of 40. A new test sends the page first, so the script that repeated the old one is gone.
One origin can still show a page while the other lacks a piece of it, for as long as the relay takes.
