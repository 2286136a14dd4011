// A member pays and reads through the TypeScript library, which needs `npm ci` in web/. It is given a false node first, which passes requests on to a true one and spoils
// the answers, or gives earlier ones again. What the library returns is held against the final order. Use it with liars among the faults too. In the control there is no false node.
import { execFile } from 'node:child_process';
import { mkdtempSync } from 'node:fs';
import { createServer } from 'node:http';
import { join } from 'node:path';
import { buffer } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { changes, seedOf } from '../protocol/actions.js';
import { Random } from '../random.js';
import { now } from '../record/log.js';

const WEB = fileURLToPath(new URL('../../../web', import.meta.url));
const CREDITS = 1_000_000;
const DUE_MILLIS = 120_000;
/** A client soon leaves a liar, so new ones are made. Each is told the last one's position. */
const ACTIONS_PER_CLIENT = 2;

const told = {};

function serveLies(address, trueAddresses, random) {
  const earlier = [];
  const lies = {
    'a flipped bit': (response, bytes, place = bytes.length - 1 - random.below(Math.min(bytes.length, 600))) => response.end(bytes.map((byte, index) => (index === place ? byte ^ (1 << random.below(8)) : byte))),
    'an earlier answer': (response) => response.end(random.pick(earlier)),
    'half an answer': (response, bytes) => response.write(bytes.subarray(0, bytes.length >> 1)),
    'a refusal': (response) => response.writeHead(400).end('{"code":"bad-signature","refused":true}'),
    silence() {},
  };
  createServer(async (request, response) => {
    const passOn = async () => fetch(`http://${random.pick(trueAddresses)}${request.url}`, { method: request.method, body: request.method === 'POST' ? await buffer(request) : undefined });
    const bytes = await passOn().then(async (answer) => Buffer.from(await answer.arrayBuffer())).catch(() => Buffer.of());
    earlier.push(bytes);
    if (random.chance(0.4)) return response.end(bytes);
    const lie = random.pick(Object.keys(lies));
    told[lie] = (told[lie] ?? 0) + 1;
    lies[lie](response, bytes);
  }).listen(address.split(':')[1], '127.0.0.1');
}

/** Another release's sources are bundled with this one's dependencies. */
export async function loadLibrary(federation, sources = WEB) {
  const bundle = join(mkdtempSync(federation.path('library-')), 'index.mjs');
  const env = { ...process.env, NODE_PATH: `${WEB}/node_modules` };
  await promisify(execFile)(`${WEB}/node_modules/.bin/esbuild`, ['src/index.ts', '--bundle', '--format=esm', `--outfile=${bundle}`], { cwd: sources, env });
  return import(bundle);
}

export async function beside({ federation, recorder: { crowd, council, log }, spareAddress, seed, isControl }, isOver) {
  const { Client, Member, SigningKey, queries, toHex } = await loadLibrary(federation);
  const [random, { addresses }] = [new Random(seed, 'library'), federation.access];
  if (!isControl) serveLies(spareAddress(3), addresses, random);
  const [payer, payee] = await Promise.all([crowd.enrol(), crowd.enrol()]);
  await council.decide(() => changes.issue(payer.account, CREDITS));
  const key = new SigningKey(seedOf(payer.keys));
  const trying = { patienceMillis: DUE_MILLIS };
  for (let position = 0n; !isOver(); await sleep(100)) {
    const client = new Client({ network: federation.network, nodes: [...(isControl ? [] : [spareAddress(3)]), ...random.shuffled(addresses)], position });
    const member = new Member(client, BigInt(payer.account), key);
    for (let left = ACTIONS_PER_CLIENT, started = now(); left > 0; left--, started = now()) {
      try {
        const { inclusion } = (await member.act({ kind: 'transfer', recipient: BigInt(payee.account), amount: 1n, reference: '' }, trying)).receipt;
        const read = await client.read(queries.account(BigInt(payee.account)), trying);
        log.add('library', { payer: payer.account, id: toHex(inclusion.actionId), position: Number(inclusion.position), readAt: Number(read.position), balance: Number(read.value.balance), millis: now() - started });
      } catch (error) {
        log.announce('libraryFailed', { error: `${error}`, millis: now() - started });
      }
    }
    position = client.position;
  }
  log.announce('libraryLiedTo', told);
}

export const checks = {
  *'P4 the library returns only what is true'(history) {
    let highest = 0;
    for (const said of history.all('last').length > 0 ? history.all('library') : []) {
      const paid = history.order.filter(({ action, position, verdict }) => action.signer === said.payer && verdict === 0 && position <= said.readAt).length;
      if (history.placeOf.get(said.id)?.position !== said.position || said.position <= highest || said.readAt < said.position || said.balance !== paid) yield said;
      highest = said.readAt;
    }
  },
  'P6 the library gets past liars': (history) => history.all('libraryFailed'),
};
