// Strangers flood every node, each kind for --seconds and then all at once, from many loopback prefixes (so Linux only) and a process of their own. Meanwhile
// a member on the recorder's connections, and a newcomer on a new one each time, must be served. In the control nobody floods.
import { fork } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { connect } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { operations } from '../protocol/actions.js';
import { bytes, join, octet, varint } from '../protocol/encoding.js';
import { within } from '../record/courier.js';
import { now } from '../record/log.js';

const SERVING_MILLIS = 10_000;
const PREFIXES = 200;
const PAUSE_MILLIS = 250;
/** The metrics that show whether a flood has reached a node. */
const FELT = /(?<=^commons_api_)(connections|evictions|memory|sent|problems.*bad-signature).*/gm;

const post = (requests, body = join(...requests.map((request, tag) => join(varint(tag), request)))) =>
  join(Buffer.from(`POST /v1/batch?rosters=0 HTTP/1.1\r\nHost: node\r\nContent-Length: ${body.length}\r\n\r\n`), body);

/** For each node, so many connections are kept. Each sends that, and is made again when it is closed or has lived so long. */
const FLOODS = {
  'half-sent requests': { connections: 1_000, millis: 20_000, message: () => post([Buffer.alloc(200_000)]).subarray(0, 100_000) },
  'unread answers': { connections: 200, millis: 10_000, message: () => post(Array(500).fill(join(octet(5), varint(1)))) },
  'bad signatures': { connections: 20, millis: 500, reads: true, message: (forgery) => post(Array.from({ length: 1_000 }, () => join(octet(1), bytes(join(forgery.subarray(0, -32), randomBytes(31), octet(0)))))) },
  'old receipts and statements': { connections: 20, millis: 1_000, reads: true, message: () => post(Array.from({ length: 1_000 }, (_, each) => join(octet(each % 2 ? 22 : 4), varint(1 + each)))) },
  "junk at the peers' port": { connections: 400, millis: 2_000, port: 'peer', message: () => join(Buffer.of(22, 3, 3, 16, 0), randomBytes(1_000)) },
};

function flood({ kinds, places, forgery }) {
  let calls = 0;
  const keep = async ({ millis, reads, port = 'api' }, place, message) => {
    for (await sleep(Math.random() * 2_000); ; await sleep(PAUSE_MILLIS)) {
      const socket = connect({ host: '127.0.0.1', port: place[port].split(':')[1], localAddress: `127.1.${calls++ % PREFIXES}.1` }).on('error', () => {});
      socket.write(message);
      if (reads) socket.resume();
      await within(millis, new Promise((resolve) => socket.on('close', resolve)));
      socket.destroy();
    }
  };
  for (const kind of kinds) {
    const message = FLOODS[kind].message(Buffer.from(forgery, 'hex'));
    for (const place of places) for (let left = FLOODS[kind].connections; left > 0; left--) keep(FLOODS[kind], place, message);
  }
}

if (process.argv[1] === fileURLToPath(import.meta.url)) process.on('message', flood).on('disconnect', () => process.exit());

export async function trouble({ federation, recorder: { client, courier, crowd, log }, seconds, isControl }) {
  const [member, victim] = await Promise.all([crowd.enrol(), crowd.enrol()]);
  await courier.perform(crowd.members[0], operations.transfer(member.account, 1));
  const forgery = courier.sign(victim, operations.transfer(member.account, 1)).encoded.toString('hex');
  const askers = {
    member(node, action = courier.sign(member, operations.transfer(member.account, 1))) {
      log.add('action', { id: action.id, account: action.account });
      return client.submit(node, action).then(({ kind, code }) => code ?? kind);
    },
    newcomer: (node) => fetch(`http://${client.addresses[node]}/v1/status`, { headers: { Connection: 'close' } }).then(({ status }) => (status === 200 ? 'value' : status), () => 'connection-lost'),
  };
  for (const kinds of [...Object.keys(FLOODS).map((kind) => [kind]), Object.keys(FLOODS)]) {
    log.announce('fault', { fault: `a flood of ${kinds.join(', ')}` });
    const strangers = fork(fileURLToPath(import.meta.url));
    strangers.send({ kinds: isControl ? [] : kinds, places: federation.places, forgery });
    const asked = [];
    for (const end = now() + 1_000 * seconds; now() < end; await sleep(PAUSE_MILLIS)) {
      for (const [who, ask] of Object.entries(askers)) {
        const [node, started] = [courier.anyNode(), now()];
        asked.push(within(SERVING_MILLIS, ask(node)).then((got) => log.add('inAFlood', { kinds, who, node, got, millis: now() - started })));
      }
    }
    const waits = (await Promise.all(asked)).map(({ millis }) => millis).sort((a, b) => a - b);
    const metrics = await fetch(`http://${client.addresses[0]}/metrics`).then((answer) => answer.text()).catch(() => '');
    strangers.kill('SIGKILL');
    log.announce('flooded', { medianMillis: waits[waits.length >> 1], mostMillis: waits.at(-1), felt: metrics.match(FELT) });
  }
}

export const checks = { 'P7 others are served during a flood': (history) => history.all('inAFlood').filter(({ got }) => !['receipt', 'value'].includes(got)) };
