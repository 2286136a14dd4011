// Disks whose calls fail for a moment, at work or during a start, on the few or on all; disks that hang; and losses of power in the middle of a call.
// No disk forgets what it has synced. A node may halt or exit when a call fails, and is then started again, unless it was only told that there is no room.
// It must name that error, in English, and meanwhile give no wrong answer. Use it with `posts`, `recall` and an odd seed. It needs `cc`. In the control no call fails.
import { constants } from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { CALLS, equip } from '../faults/mishaps.js';
import { deck } from '../faults/schedule.js';
import { now } from '../record/log.js';
import { allServe, comesTrue } from '../trials.js';

const STRIKING_MILLIS = 5_000;
const POLL_MILLIS = 250;
const CHANGES = CALLS.write | CALLS.sync | CALLS.open | CALLS.relink;
const WORDS = { EIO: 'Input/output error', ENOSPC: 'No space left on device', EMFILE: 'Too many open files' };

/** `spared` is the most that are. */
const FAILURES = [
  { calls: CALLS.sync, pathPart: 'events', error: 'EIO' },
  { calls: CALLS.write, pathPart: 'events', error: 'ENOSPC', times: 1 },
  { calls: CALLS.sync, pathPart: 'ledger', error: 'EIO', times: 1 },
  { calls: CALLS.write, pathPart: 'ledger', error: 'EIO', times: 1 },
  { calls: CALLS.write, pathPart: 'ledger', error: 'ENOSPC', times: 1 },
  { calls: CALLS.read, error: 'EIO', times: 1, spared: 60, atStart: true },
  { calls: CALLS.open, error: 'EMFILE', times: 1, spared: 60, atStart: true },
  { calls: CHANGES, error: 'EIO', times: 1, spared: 150, atStart: true },
  { calls: CHANGES, stops: true, spared: 150, atStart: true },
  { calls: CALLS.relink, stops: true, spared: 6, atStart: true },
  { calls: CALLS.sync, pathPart: 'ledger', delayMillis: 60_000 },
  { calls: CALLS.sync, pathPart: 'events', delayMillis: 700 },
];

export async function trouble(scene) {
  const { machines, recorder, random, seconds, isControl } = scene;
  const { client, log } = recorder;
  const mishaps = await equip(scene);
  const strike = async (machine, { error, spared = 0, atStart, ...failure }) => {
    const [node, mishap, from] = [machine.id, mishaps[machine.id], now()];
    if (atStart) await machine.losePower();
    if (!isControl) mishap.order({ ...failure, error: constants.errno[error], spared: random.below(spared + 1) });
    machine.start();
    await comesTrue(STRIKING_MILLIS, async () => mishap.struck > 0).then(() => sleep(failure.delayMillis ? STRIKING_MILLIS : 1_500));
    if (!error) await machine.losePower();
    const struck = mishap.end();
    const { phase, reason } = await client.status(node);
    if (!error) machine.start();
    log.announce('mishap', { node, from, struck, error, phase, reason });
  };
  // Once only. A node may learn of a failed sync only at its next write.
  const restartIfItStops = async (machine, isMended) => {
    for (; !isMended(); await sleep(POLL_MILLIS)) {
      if (machine.isRunning && (await client.status(machine.id)).phase !== 'halted') continue;
      await (random.chance(0.5) ? machine.kill() : machine.losePower());
      return machine.start();
    }
  };
  const failures = deck(FAILURES, random);
  for (const end = now() + 1_000 * seconds; now() < end; ) {
    const failure = failures.next().value;
    const struck = random.chance(0.7) ? machines : [random.pick(machines)];
    log.announce('fault', { fault: 'a failing disk', ...failure, nodes: struck.map(({ id }) => id) });
    await Promise.all(struck.map((machine) => strike(machine, failure)));
    let isMended = false;
    const tending = struck.map((machine) => failure.error && failure.error !== 'ENOSPC' && restartIfItStops(machine, () => isMended));
    await allServe(scene).finally(() => (isMended = true));
    await Promise.all(tending);
    log.add('mended', {});
  }
}

const isMendedBetween = (history, from, until) => history.all('mended').some(({ at }) => at >= from && at < until);

/** The errors that the node had been given by then, since all last served. */
const errorsOf = (history, { node, at }) =>
  history.all('mishap').filter((each) => each.error && each.struck > 0 && each.node === node && each.from <= at && !isMendedBetween(history, each.at, at));

const isExcusedHalt = (history, halt) => errorsOf(history, halt).some(({ error }) => (halt.reason ?? halt.line).includes(WORDS[error]));

const isExcusedDeath = (history, death) =>
  errorsOf(history, death).some(({ error }) => history.all('lastWords').some(({ node, pid, line }) => node === death.node && pid === death.pid && line.includes(WORDS[error])));

export const checks = {
  *'P6 a fault costs only time'(history) {
    yield* history.all('expected').filter(({ isMet }) => !isMet);
    yield* [...history.all('status').filter(({ phase }) => phase === 'halted'), ...history.all('halted')].filter((halt) => !isExcusedHalt(history, halt));
    yield* history.all('brokenOff');
  },

  'P7 no node exits': (history) => [...history.all('died').filter((death) => !isExcusedDeath(history, death)), ...history.all('outOfMemory')],
};
