# An emptied majority

The tester was a model. It closed [N2802](../bugs/N2802-emptied-majority-takes-stale-log.md).
