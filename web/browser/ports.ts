/** Ports for networks that run side by side, in one run of the tests or in several. */
import { createServer, type Server } from "node:net";

// Below the ports that the system gives to outgoing connections.
const FIRST_PORT = 30_000;
/** `commons up` takes a run of ports for clients, and the run this much higher for peers and the archive. */
const PEER_OFFSET = 1_000;
const BLOCK_SIZE = 10;

/**
 * Gives the `--port` for a network of up to eight nodes. Listening on a block's first port is the lock on the block, so it stays
 * claimed while the nodes start or restart.
 */
export async function claimPorts(until: AbortSignal): Promise<number> {
  for (let lock = FIRST_PORT; lock < FIRST_PORT + PEER_OFFSET; lock += BLOCK_SIZE) {
    if (!(await listen(lock, until))) continue;
    const forClients = Array.from({ length: BLOCK_SIZE - 1 }, (_, index) => lock + 1 + index);
    const ports = forClients.flatMap((port) => [port, port + PEER_OFFSET]);
    if ((await Promise.all(ports.map(isFree))).every(Boolean)) return lock + 1;
  }
  throw new Error(`no block of ports from ${FIRST_PORT} is free`);
}

function listen(port: number, signal?: AbortSignal): Promise<Server | undefined> {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(undefined));
    server.unref().listen({ port, host: "127.0.0.1", signal }, () => resolve(server));
  });
}

async function isFree(port: number): Promise<boolean> {
  const server = await listen(port);
  return server !== undefined && new Promise((resolve) => server.close(() => resolve(true)));
}
