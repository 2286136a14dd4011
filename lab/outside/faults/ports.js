// Free ports on loopback, from below the range of outgoing connections: none of those can take the port of a node that is down.
import { randomInt } from 'node:crypto';
import { createServer } from 'node:net';

/** Above those of the Java tests and the browser's. */
const [LOWEST, HIGHEST] = [32_000, 32_700];
const ATTEMPTS = 100;

const isFree = (port) =>
  new Promise((resolve) => {
    const server = createServer().on('error', () => resolve(false));
    server.listen(port, '127.0.0.1', () => server.close(() => resolve(true)));
  });

/** The first of `count` free ports in a row. It is not drawn from the seed, so that two runs of one seed do not collide. */
export async function firstOfFreePorts(count) {
  for (let attempt = 0; attempt < ATTEMPTS; attempt++) {
    const first = randomInt(LOWEST, HIGHEST - count);
    const free = await Promise.all(Array.from({ length: count }, (_, offset) => isFree(first + offset)));
    if (free.every(Boolean)) return first;
  }
  throw new Error(`found no ${count} free ports in a row; name the first with --port`);
}
