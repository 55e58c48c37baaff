# Java's `Gateway` spends its 30 s on dead idle connections

**Found by** the independent test of clients and connectors, at c9991584. **State:** open.

**How it showed.** Call after call failed, while both gateways answered on new connections. By the code, 727 idle ones take a lone caller over ten minutes to use up. Seen
in 2 of 2 runs, three calls each; control, with resets, 0 of 1.

**To reproduce.** Fill the pool with a burst of some hundred calls at once. Drop all packets of the established connections, as a NAT does that has forgotten them, and
let new ones pass. Then make single calls. The server keeps idle connections for 10 minutes, longer than many such devices do.

**Cause, from reading.** `GatewayLink.send` always prefers an idle line. A timeout closes only that one, and idle lines have no age limit or keepalive.

**A fix to consider.** When a reused line times out, close all idle lines of its link, so that the next try dials. None was tried.

**Test.** None yet.
