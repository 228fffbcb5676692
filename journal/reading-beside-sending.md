# Reading beside sending

## The question, written before any machine was borrowed

[On three machines](where-the-time-goes-2.md#the-publish-of-30-gb-with-no-hosts), the publisher kept only four or five of eight cores busy, recipes seemed to lose, and the direct route was chosen where it lost.
The code shows a cause for each, but one machine has neither those links nor origins with disks of their own. With the causes gone, is the publish there bound by the link, the origins' disks or the processors?
And do recipes and the route now come on where they gain? A publisher and two origins are the smallest farm that can say.
