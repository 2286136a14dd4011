// Each node in turn loses its disk, the next only once the last is wholly back. Then all lose power at once, and must go on with every receipt.
// In the control each is also restarted once, before the next is struck.
import { existsSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { ofAll, ofOne } from '../faults/faults.js';
import { allServe } from '../trials.js';

export async function trouble(scene) {
  const { machines, recorder: { log }, seconds, isControl } = scene;
  for (const machine of machines) {
    log.announce('fault', { fault: 'empty disk', node: machine.id });
    (await ofOne['empty disk'](machine, scene))();
    await allServe(scene);
    if (isControl) await machine.restartWith([]).then(() => allServe(scene));
  }
  await sleep(1_000 * seconds);
  log.announce('fault', { fault: 'power loss everywhere' });
  const heal = await ofAll['power loss everywhere'](scene);
  log.announce('ledgersGone', { nodes: machines.filter((machine) => !existsSync(machine.path('data/ledger'))).map(({ id }) => id) });
  await heal();
  await allServe(scene);
}

export const checks = { 'P1 a loss of power takes no ledger': (history) => history.all('ledgersGone').filter(({ nodes }) => nodes.length > 0) };
