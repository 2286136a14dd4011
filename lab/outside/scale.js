#!/usr/bin/env node
// Promises 59 to 61, as far as one machine goes: scale.js NEW-FOLDER [RATE] [SECONDS-AWAY] [MEMBERS]
// Four nodes hold a workload's population, and `commons fleet drive` is only the load. One more member pays and reads, and verifies all that it gets.
// After a minute one node is killed, and later started again. It exits with 1 if a row is broken.
import { execFileSync, spawn } from 'node:child_process';
import { mkdirSync, openSync, readFileSync, writeFileSync } from 'node:fs';
import { resolve } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { checks } from './check/checks.js';
import { History } from './check/history.js';
import { keyPair, operations } from './protocol/actions.js';
import { fromHex, sha256, text, varint } from './protocol/encoding.js';
import { Trust } from './protocol/trust.js';
import { Random } from './random.js';
import { Client } from './record/client.js';
import { Courier, within } from './record/courier.js';
import { Log, now } from './record/log.js';
import { comesTrue } from './trials.js';

const REPOSITORY = fileURLToPath(new URL('../..', import.meta.url));
const [STARTING_SECONDS, WARMING_SECONDS, STEADY_SECONDS, RETURNING_SECONDS] = [40, 20, 40, 120];
const [AWAY, PAUSE_MILLIS, CARRIED_SHARE] = [3, 200, 0.95];
const TARGET_MILLIS = { steady: 2_000, away: 5_000 };
/** The most that a node replays: see replica.sync. */
const REPLAYED_ACTIONS = 2_500_000;
/** Above all that the load uses. */
const FIRST_NUMBER = 1_000_000;

const [folder, rate = 8_000, awaySeconds = 1_200, members = 2_000_000] = process.argv.slice(2).map((word, index) => (index ? Number(word) : resolve(word)));
const path = (name) => resolve(folder, name);
const seconds = WARMING_SECONDS + STEADY_SECONDS + awaySeconds + RETURNING_SECONDS;
const workload = { ...JSON.parse(readFileSync(resolve(REPOSITORY, 'workloads/steady.json'))), members, senders: members, state_gb: 0.05, phases: [{ seconds, rate }] };
mkdirSync(folder);
writeFileSync(path('workload.json'), JSON.stringify(workload));

const fleet = (verb, ...words) => [resolve(REPOSITORY, 'commons'), ['fleet', verb, path('workload.json'), '--nodes', 4, '--hosts', '127.0.0.1', ...words].map(String)];
const nodeCommand = (index, ...words) => fleet('node', '--index', index, '--dir', folder, '--node-heap-mb', 1_536, ...words);

/** Gives the function that kills it, with its children. */
function start(name, command, heap) {
  const output = openSync(path(`${name}.log`), 'a');
  const env = { ...process.env, COMMONS_JAVA_OPTIONS: `-Xmx${heap} -XX:ActiveProcessorCount=4` };
  const child = spawn(...command, { stdio: ['ignore', output, output], detached: true, env });
  const kill = () => child.exitCode === null && child.signalCode === null && process.kill(-child.pid, 'SIGKILL');
  process.on('exit', kill);
  return kill;
}

function keysOf(account) {
  const seed = Buffer.alloc(8);
  seed.writeBigInt64BE(BigInt(workload.seed));
  return keyPair(fromHex(sha256(text('account'), seed, varint(account))));
}

for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(2));
execFileSync(...nodeCommand(0, '--found-only'));
const log = new Log(path('record.jsonl'));
const client = new Client([0, 1, 2, 3].map((node) => `127.0.0.1:${8_700 + 2 * node}`), new Trust(readFileSync(path('genesis'))), log);
const courier = new Courier(client, new Random(1, 'scale'));
const kills = client.nodes.map((node) => start(`node${node}`, nodeCommand(node), '128m'));
const startAt = Math.ceil(now() / 1_000) + STARTING_SECONDS;
const stopLoad = start('load', fleet('drive', '--share', 0, '--shares', 1, '--start-at', startAt, '--record', path('load.json')), '3g');
const member = { account: members - 1, keys: keysOf(members - 1), nextNumber: FIRST_NUMBER };
const rows = {};

async function pay(waits) {
  const started = now();
  const receipt = await within(1_000 * RETURNING_SECONDS, courier.perform(member, operations.transfer(0, 1)));
  waits.push(receipt ? now() - started : Infinity);
  client.read(courier.anyNode(), 'accounts', member.account);
  if (receipt) client.nodes.forEach((node) => client.stateHash(node, receipt.position));
}

async function watch(stage, stageSeconds) {
  const [waits, payments, before, started] = [[], [], client.highest.position, now()];
  for (; now() < started + 1_000 * stageSeconds; await sleep(PAUSE_MILLIS)) payments.push(pay(waits));
  const perSecond = Math.round((1_000 * (client.highest.position - before)) / (now() - started));
  await Promise.all(payments);
  const [p50, p99] = [0.5, 0.99].map((share) => waits.sort((a, b) => a - b)[Math.floor(share * waits.length)]);
  log.announce(stage, { perSecond, payments: waits.length, p50, p99 });
  if (!TARGET_MILLIS[stage]) return;
  rows[`59 the load is carried, ${stage}`] = perSecond >= CARRIED_SHARE * rate;
  rows[`60 99% of receipts come in time, ${stage}`] = p99 <= TARGET_MILLIS[stage];
}

await sleep(1_000 * startAt - now());
await watch('warming', WARMING_SECONDS);
await watch('steady', STEADY_SECONDS);
kills[AWAY]();
const left = client.highest.position;
await watch('away', awaySeconds);
const [missed, returned, reasons] = [client.highest.position - left, now(), new Set()];
start(`node${AWAY}`, nodeCommand(AWAY), '128m');
const isBack = await comesTrue(1_000 * RETURNING_SECONDS, async () => {
  await pay([]);
  const [{ position }, status] = [client.highest, await client.status(AWAY)];
  reasons.add(status.reason?.replace(/\d+|:.*/g, ''));
  return ['serving', 'filling in'].includes(status.phase) && status.position >= position && (await client.read(AWAY, 'accounts', member.account, position)).kind === 'read';
});
log.announce('returned', { missed, isBack, millis: now() - returned, reasons: [...reasons] });
rows['61 it comes back'] = isBack;
if (missed > REPLAYED_ACTIONS) rows['61 it takes a snapshot'] = readFileSync(path(`node${AWAY}.log`), 'utf8').includes('snapshot');
stopLoad();
await log.close();
const history = new History(await Log.read(path('record.jsonl')));
for (const row of ['P2 one state hash', 'P4 reads never go back', 'P6 every answer is proved']) rows[row] = [...checks[row](history)].length === 0;
for (const [row, isKept] of Object.entries(rows)) console.log(isKept ? 'kept   ' : 'BROKEN ', row);
process.exit(Object.values(rows).every(Boolean) ? 0 : 1);
