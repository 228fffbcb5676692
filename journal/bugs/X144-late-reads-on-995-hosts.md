# X144: three late reads on 995 healthy hosts (a lead, not tried)

[One run of two](../whole-wait.md) had three late reads, of up to 2.08 s. That farm needs many machines, and the run was not repeated.
There is no script and no known cause.
