// As `from-older`, from a release of version 3. While both releases run side by side, ledgers lag and then no seat is to spare, and no node may ask for
// countersignatures or elect a panel. After the vote both must happen. It needs seven nodes or more, `cc`, and a seed without short epochs.
import { setTimeout as sleep } from 'node:timers/promises';
import { equip } from '../faults/mishaps.js';
import { allServe, countOf, tolerated } from '../trials.js';
import { holdAllButAMajority } from './countersigners.js';
import { installThis } from './from-older.js';
import { trouble as upgrade } from './upgrade.js';

export { checks } from './upgrade.js';

const SPELL_MILLIS = 8_000;

async function provoke(scene, mishaps, isUpgraded) {
  const { machines, recorder } = scene;
  holdAllButAMajority(machines, mishaps);
  await sleep(SPELL_MILLIS).then(() => mishaps.forEach((mishap) => mishap.end()));
  await allServe(scene);
  const paused = machines.slice(0, tolerated(scene));
  paused.forEach((machine) => machine.pause());
  await recorder.expect('a bare supermajority gives a receipt', sleep(SPELL_MILLIS).then(() => recorder.crowd.probe()));
  paused.forEach((machine) => machine.resume());
  await allServe(scene);
  for (const what of ['majorities_shown', 'blocks_countersigned', 'rounds_with_a_panel']) {
    const count = await countOf(scene, machines, what);
    recorder.log.announce('expected', { what: `${what} only after the vote`, count, isMet: count > 0 === isUpgraded });
  }
}

export async function trouble(scene) {
  scene.recorder.log.announce('older release', {});
  const mishaps = await equip(scene);
  const version = await installThis(scene.federation);
  for (const machine of scene.machines.filter(({ id }) => id % 2 === 0)) await machine.restartWith([]).then(() => allServe(scene));
  await provoke(scene, mishaps, false);
  await upgrade(scene, () => version);
  await provoke(scene, mishaps, true);
}
