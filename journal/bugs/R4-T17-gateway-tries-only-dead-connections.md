# Java's `Gateway` spends its 30 s on dead idle connections

**Found by** the independent test of clients and connectors, at c9991584. **State:** fixed.

**How it showed.** Call after call failed, while both gateways answered on new connections. By the code, 727 idle ones take a lone caller over ten minutes to use up. Seen
in 2 of 2 runs, three calls each; control, with resets, 0 of 1.

**To reproduce.** Fill the pool with a burst of some hundred calls at once. Drop all packets of the established connections, as a NAT does that has forgotten them, and
let new ones pass. Then make single calls. The server keeps idle connections for 10 minutes, longer than many such devices do.

**Cause, from reading.** `GatewayLink.send` always prefers an idle line. A timeout closes only that one, and idle lines have no age limit or keepalive.

**Fix.** A timeout also closes the link's connections that have been idle since before that request was sent. Closing all idle ones would make a slow gateway pay for new connections
in place of those that have just answered. An age limit would have to guess the device's.

**Cost.** Each of the client's threads loses 2 s once for each gateway.

**Test.** `GatewayTest.oneTimeoutEndsAllConnectionsThatWereIdleByThen`.
