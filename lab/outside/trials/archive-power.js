// Beside the faults the archive loses power, mostly in the middle of a call that changes its folder, or its calls fail for a moment. The nodes prune on its word.
// Use it with `posts`, `recall`, `audit` and a seed with the bits 1 and 4. It needs `cc`. In the control it is only killed.
import { constants } from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { CALLS, Mishaps } from '../faults/mishaps.js';
import { Power } from '../faults/power.js';
import { comesTrue } from '../trials.js';

const STRIKING_MILLIS = 10_000;

export async function beside({ federation, archive, recorder, random, isControl }, isOver) {
  const [power] = await Promise.all([Power.install(federation), Mishaps.build(federation)]);
  const [mishaps, noting] = [new Mishaps(federation, 'archive', archive.folder), power.environmentFor(archive.folder)];
  await archive.kill().then(() => power.syncAll(archive.folder));
  archive.further.env = { ...noting, ...mishaps.environment, LD_PRELOAD: `${mishaps.environment.LD_PRELOAD} ${noting.LD_PRELOAD}` };
  for (archive.start(); !isOver(); archive.start()) {
    await sleep(random.between(4_000, 9_000));
    const [call, error] = [random.pick(Object.keys(CALLS)), random.pick([undefined, 'EIO'])];
    if (!isControl) mishaps.order({ calls: CALLS[call], spared: random.below(10), times: error && random.between(1, 3), error: constants.errno[error], stops: !error });
    await comesTrue(STRIKING_MILLIS, async () => mishaps.struck > 0);
    if (error) await sleep(4_000);
    await archive.kill();
    recorder.log.announce('fault', { fault: 'the archive loses power', call, error, struck: mishaps.end(), unsyncedBytes: isControl ? 0 : await power.lose(archive.folder) });
  }
}
