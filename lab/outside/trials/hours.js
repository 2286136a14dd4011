// A long life, of --seconds: an older release is upgraded early on, and later the network is split for half an hour, or a quarter of a shorter run.
// Each minute, the record gets what every node holds, and how long steady payments took. The command is ../hours.
import { execFile } from 'node:child_process';
import { readFile, readdir } from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { ofAll } from '../faults/faults.js';
import { changes, operations } from '../protocol/actions.js';
import { now } from '../record/log.js';
import { allServe } from '../trials.js';
import { checks as ofUpgrade, trouble as upgrade } from './from-older.js';

const [UPGRADE_SHARE, SPLIT_SHARE, LONGEST_SPLIT_MILLIS] = [1 / 24, 7 / 12, 1_800_000];
const MINUTE_MILLIS = 60_000;
const [PAYERS, CREDITS_EACH, PAYMENT_MILLIS, MOST_WAITING] = [20, 1_000, 200, 50];
const [GOOD_P99_MILLIS, RECOVERY_MILLIS] = [2_000, 60_000];
const GROWTH = 1.25;

export const settings = ['history = 1 MB'];

let payers;

export async function prepare({ recorder: { crowd, council, courier }, machines }) {
  payers = await Promise.all(Array.from({ length: PAYERS }, () => crowd.enrol()));
  await council.decide(() => changes.issue(payers[0].account, PAYERS * CREDITS_EACH));
  await Promise.all(payers.slice(1).map(({ account }) => courier.perform(payers[0], operations.transfer(account, CREDITS_EACH))));
  for (const machine of machines) machine.furtherEnvironment = { JAVA_TOOL_OPTIONS: `-Xlog:gc:file=${machine.path('gc.log')}` };
}

export const beside = (scene, isOver) => Promise.all([pay(scene, isOver), watch(scene, isOver)]);

export async function trouble(scene) {
  const [began, millis] = [now(), 1_000 * scene.seconds];
  const untilShare = (share) => sleep(Math.max(0, began + share * millis - now()));
  await untilShare(UPGRADE_SHARE);
  await upgrade({ ...scene, isControl: true, seconds: 5 });
  await untilShare(SPLIT_SHARE);
  scene.recorder.log.announce('fault', { fault: 'split' });
  const heal = ofAll.split({ ...scene, victims: [] });
  await sleep(Math.min(LONGEST_SPLIT_MILLIS, millis / 4));
  await (await heal)();
  await allServe(scene);
  await untilShare(1);
}

async function pay({ recorder: { courier, log } }, isOver) {
  const waiting = new Set();
  for (let turn = 0; !isOver(); turn++, await sleep(PAYMENT_MILLIS)) {
    if (waiting.size >= MOST_WAITING) continue;
    const sentAt = now();
    const paid = courier.perform(payers[turn % PAYERS], operations.transfer(payers[(turn + 1) % PAYERS].account, 1));
    waiting.add(paid);
    paid.then(() => waiting.delete(paid) && log.add('timed', { sentAt, millis: now() - sentAt }));
  }
  await Promise.all(waiting);
}

async function watch({ machines, recorder: { log } }, isOver) {
  for (let due = now(); !isOver(); await sleep(500)) {
    if (now() < due) continue;
    due += MINUTE_MILLIS;
    // A node may be restarting.
    await Promise.all(machines.map((machine) => holdingsOf(machine).then((held) => log.add('held', held), () => {})));
  }
}

async function holdingsOf(machine) {
  const [status, descriptors] = await Promise.all([readFile(`/proc/${machine.pid}/status`, 'utf8'), readdir(`/proc/${machine.pid}/fd`)]);
  const field = (name) => Number(status.match(new RegExp(`${name}:\\s+(\\d+)`))[1]);
  // A file that is pruned meanwhile makes it fail, with the right sum.
  const { stdout } = await promisify(execFile)('du', ['-sm', machine.path('data')]).catch((failure) => failure);
  const collections = await readFile(machine.path('gc.log'), 'utf8').catch(() => '');
  const heapMB = Number([...collections.slice(-2_000).matchAll(/->(\d+)M/g)].at(-1)?.[1] ?? 0);
  return { node: machine.id, memoryMB: field('VmRSS') >> 10, heapMB, threads: field('Threads'), descriptors: descriptors.length, diskMB: parseInt(stdout) };
}

const quantile = (values, share) => values.toSorted((a, b) => a - b)[Math.ceil(share * values.length) - 1];
const p99Between = (history, from, until) => quantile(history.all('timed').filter(({ sentAt }) => sentAt >= from && sentAt < until).map(({ millis }) => millis), 0.99);
const heldBetween = (history, from, until) => history.all('held').filter(({ at }) => at >= from && at < until);

/** The last third of the time between the upgrade and the split, and the last third of the time after it. */
function calmSpans(history) {
  const [upgraded, apart, together, last] = ['upgraded', 'apart', 'together', 'timed'].map((kind) => history.all(kind).at(-1)?.at);
  return [[upgraded, apart], [together, last]].map(([from, until]) => [until - (until - from) / 3, until - GOOD_P99_MILLIS]);
}

function printMinutes(history) {
  const fields = ['memoryMB', 'heapMB', 'threads', 'descriptors', 'diskMB'];
  console.log(['minute', 'p99', ...fields].join('\t'), '(of the node that has most)');
  const began = history.all('held')[0]?.at;
  for (let minute = 0, from = began; from <= history.all('held').at(-1)?.at; minute++, from += MINUTE_MILLIS) {
    const held = heldBetween(history, from - MINUTE_MILLIS / 2, from + MINUTE_MILLIS / 2);
    console.log([minute, p99Between(history, from, from + MINUTE_MILLIS) ?? '-', ...fields.map((field) => Math.max(...held.map((each) => each[field])))].join('\t'));
  }
}

export const checks = {
  ...ofUpgrade,

  *'P7 memory, descriptors and the p99 do not grow'(history) {
    printMinutes(history);
    const spans = calmSpans(history);
    for (const field of ['memoryMB', 'threads', 'descriptors']) {
      const [before, after] = spans.map((span) => quantile(heldBetween(history, ...span).map((each) => each[field]), 0.5));
      if (after > GROWTH * before) yield { field, before, after };
    }
    const [before, after] = spans.map((span) => p99Between(history, ...span));
    if (!(after <= Math.max(GOOD_P99_MILLIS, GROWTH * before))) yield { field: 'p99', before, after };
  },

  *"P6 the p99 is back at 2 s within a minute of the quorum's return"(history) {
    for (const { at } of history.all('together')) {
      const p99 = p99Between(history, at + RECOVERY_MILLIS, at + RECOVERY_MILLIS + MINUTE_MILLIS);
      if (!(p99 <= GOOD_P99_MILLIS)) yield { p99 };
    }
  },

  *'P7 history is released as the network goes'(history) {
    yield* history.all('released').filter(({ height }) => height < history.height / 2);
  },
};
