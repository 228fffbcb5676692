# X202: a file's server could hang up just after an open

A model saw this by reading. `connection.maintain` found the file closed, and only then withdrew its client. An open between the two returned
on that client, so the node briefly counted an open file's disk as unused. The look and the withdrawal are now one step, under the lock that an open takes.

It was not reproduced, and has no test of its own: the gap was a few instructions, with no place at which a test could stop.
