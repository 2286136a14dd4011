# Devices, each with its own HTTPS connections

**Problem.** Every figure came from a few shared WebSockets. Members come with a browser each, which costs the node a handshake and a connection, and the member two more round trips.

**Choices.** None was measured against its alternative.

- *One POST for each request, as the page sends it,* and not a WebSocket for each device, whose upgrade would be a third round trip. A busy signer then needs several connections. A browser
  stops at six; the runner does not, since queueing in the client would show as the node's wait.
- *No resumed sessions, and no check of the chain.* The first is the harder case for the node. The second costs the node nothing, and the runner much.
- *The round trips are waited out, and the real handshake follows.* So what the node takes for it is part of the wait, without a relay for each device.
- *Short of sockets, a request fails and is counted.* At first the runner opened sockets until the system refused. In a run on a starved machine (load 110) retries then took every
  file that the process had, a million requests failed as "unreachable", and nothing in the report said that the runner was the cause.

**Figures,** each one run on a busy machine, so only a sign that it works. Both kept every promise and gave nothing up.

| | p50 / p99 ms |
|---|---|
| `phones.json` with its phases replaced by 20 s at 200/s and 15 s at 600/s; `--nodes 4 --wan --member-factor 0.1 --state-gb 0.01`; the last phase | 369 / 643 |
| `phones.json --nodes 31 --real-nodes 1 --wan --client library --member-factor 0.05 --rate-factor 0.02 --time-factor 0.15 --state-gb 0.01` | 533 / 803 |

The starved run was `--nodes 4 --wan --member-factor 0.1 --rate-factor 0.025 --time-factor 0.2 --state-gb 0.01`, with p99 37 s. The runner needs about a core for every thousand new connections
a second. `--rate-factor 0.1`, which would open about 7,000, has not been run.
