// A second co-op's archive attests truly, but lies to whoever reads it, in a way drawn by lot for each request. The first is honest, and runs all the time.
// Each node in turn comes back by a snapshot. Use it with `posts`, `recall` and a seed with the bits 1 and 4. In the control it tells the truth.
import { readFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { setTimeout as sleep } from 'node:timers/promises';
import { Archive } from '../faults/archive.js';
import { changes, keyPair, operations } from '../protocol/actions.js';
import { Random } from '../random.js';
import { allServe, comesTrue } from '../trials.js';

/** A node reads each archive every 30 s, and logs the second failure in a row. */
const NOTICING_MILLIS = 120_000;

const told = {};
const earlier = new Map();

export const give = (response, bytes) => response.writeHead(206, { 'Content-Length': bytes.length }).end(bytes);

/** Each function that it gives answers the request in its own way. */
function liesAbout(url, bytes, random) {
  const kind = url.replace(/\d/g, '');
  const other = earlier.get(kind) ?? bytes;
  earlier.set(kind, bytes);
  // An answer takes several reads, and a lie in the first would be the only one that is ever met.
  if (random.chance(0.5)) return {};
  return {
    'a flipped bit': (response, place = random.below(bytes.length)) => give(response, bytes.map((byte, index) => (index === place ? byte ^ (1 << random.below(8)) : byte))),
    'another object': (response) => give(response, other),
    'too little': (response) => give(response, bytes.subarray(0, random.below(bytes.length))),
    'too much': (response) => give(response, Buffer.concat([bytes, Buffer.alloc(1 << 20)])),
    'all ones': (response) => give(response, Buffer.alloc(bytes.length, 255)),
    'not found': (response) => response.writeHead(404).end(),
    'hanging up': (response) => response.destroy(),
    silence() {},
  };
}

function serveLies(address, trueAddress, random, choicesFor) {
  createServer(async ({ url, headers: { range } }, response) => {
    const truth = await fetch(`http://${trueAddress}${url}`, { headers: { range } }).then(async (answer) => ({ status: answer.status, bytes: Buffer.from(await answer.arrayBuffer()) })).catch(() => ({ status: 503 }));
    if (truth.status !== 206) return response.writeHead(truth.status).end();
    const [name, lie] = random.pick(Object.entries(choicesFor(url, truth.bytes, random))) ?? ['none', () => give(response, truth.bytes)];
    told[name] = (told[name] ?? 0) + 1;
    lie(response);
  }).listen(address.split(':')[1], '127.0.0.1');
}

export async function prepare({ federation, recorder: { council, courier, log }, archives, spareAddress, seed, isControl }, choicesFor = liesAbout) {
  const [stewardKeys, keys] = [keyPair(), keyPair()];
  const steward = { account: await council.appointSteward(stewardKeys, 1), keys: stewardKeys, nextNumber: 0 };
  const account = (await courier.perform(steward, operations.enrol(keys))).created - 1;
  archives.push(new Archive(federation, spareAddress(0), log, 'liar'));
  await archives.at(-1).list({ account, keys }, council);
  await council.decide(() => changes.requireArchives(2));
  if (isControl) return;
  serveLies(spareAddress(1), spareAddress(0), new Random(seed, 'lies'), choicesFor);
  await council.decide(() => changes.setArchive(account, `http://${spareAddress(1)}`));
}

export async function trouble(scene) {
  const { machines, recorder, seconds } = scene;
  await sleep(1_000 * seconds);
  for (const machine of machines) {
    recorder.log.announce('fault', { fault: 'empty disk', node: machine.id });
    await machine.kill().then(() => machine.wipe()).then(() => machine.start());
    await allServe(scene);
  }
}

export async function afterwards({ federation, machines, recorder: { log }, spareAddress, isControl }) {
  const isLogged = async () => machines.some(({ id }) => readFileSync(federation.path(`node${id}.log`), 'utf8').includes(`${spareAddress(1)} does not give`));
  if (!isControl) log.announce('liesTold', { told, isNoticed: await comesTrue(NOTICING_MILLIS, isLogged) });
}

export const checks = { 'P8 an archive that lies is noticed': (history) => history.all('liesTold').filter(({ isNoticed }) => !isNoticed) };
