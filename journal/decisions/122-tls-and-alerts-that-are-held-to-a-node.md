# TLS in the node, and deployment files that are held to one

**The problem.** A volunteer has to run this, and the members' page needs HTTPS before a browser will give it WebCrypto.

**TLS.** A reverse proxy would have cost no code, but it is a second thing to run, and it hides the clients' addresses, by which the
node shares out its connections. So the node takes two PEM files, and looks at their times whenever a client connects: a renewal
needs no restart, and so does not use up some of the third that may be down. It is the JDK's TLS, on the API's one I/O thread. What
that costs at the peak was not measured; every benchmark is of plain HTTP.

**The clock.** `commons doctor` has no time server to ask, and one node's word is worth nothing. It compares with the time in the
newest certified block, which is a median of many clocks. That block is always a little old (2.2 s on an idle network in the trial),
so it cannot see a clock that is less than ten seconds fast, nor tell a faster one from a network that stands still.

**What was checked.**

- `DeploymentTest` holds every metric's name in the alerts, the dashboard and the manual to a running node, and the commented
  configuration to the real settings and defaults.
- The trial in `docs/OPERATING.md` was cut out of the page and run on a fresh clone. The first time, the fifth co-op could not propose
  to leave, because the page had never connected it. The second time everything worked.
- Prometheus 2.42 scraped that trial. All ten rules evaluated and none fired; every query of the dashboard had data, except that for
  refusals. No alert was made to fire, and the dashboard was not opened in Grafana.
- `systemd-analyze security --offline=true deploy/commons.service` gives an exposure of 1.5. The unit was never started: the machine
  at hand does not run systemd.

**A wrong guess.** That a network of one node would make a quick fixture. It waits for a peer for ever, so `commons up` now refuses it.
