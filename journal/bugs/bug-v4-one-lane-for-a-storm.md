# The generator had one lane for a storm

**Seen** among 300 real nodes in `crashes.json`: a client machine's only lane had no rest in the storm of retries, on a machine of eight cores.

**Cause.** Lanes were counted by the offered requests, and an eighth of the peak needs half a lane. In a profile of such a storm among 300 nodes, two thirds of a lane's time went on refusals
and the retries after them. Half of that is the library's choice of the next node, which looks at every node that the gateway has asked.

**Fix.** A workload with faults counts each request twelve times. Such a machine then has six lanes: two groups of home nodes, each in three slices of accounts, which are even where homes are not.
The gateways' windows and connections stay as they were. `LaneLayoutTest` has the case. The run among 300 was not repeated for this.
