# X187: late reads at the edge of the sizing rule (a lead, not tried)

Earlier model testers saw reads of 2.1 to 3.2 s with origins paused in turn, with one 120 ms away, with a crawling rack, and with 24 guests on little memory.
Those runs were not repeated, so there is no script and no known cause. [X29](X29-late-reads-in-harsh-runs.md) is the nearest bug that has a script.
