// All ledgers but a bare majority stand still, so that every receipt rests on a countersignature. Then power or disks are lost. Last of all comes
// a rescue with no other disks than the countersigners'. It needs seven nodes or more, `cc`, and a seed without short epochs.
import { setTimeout as sleep } from 'node:timers/promises';
import { ofOne } from '../faults/faults.js';
import { equip } from '../faults/mishaps.js';
import { now } from '../record/log.js';
import { allServe, comesTrue, countOf, tolerated } from '../trials.js';
import { rescue } from './rescue.js';

const PATIENCE_MILLIS = 60_000;

const losePower = (machines) => Promise.all(machines.map((machine) => machine.losePower()));
const emptyDisks = (machines, scene) => Promise.all(machines.map((machine) => ofOne['empty disk'](machine, scene)));

/** Holds the ledgers of the first of those machines, and gives them with the rest. */
export function holdAllButAMajority(machines, mishaps) {
  const count = Math.ceil(machines.length / 2) - 1;
  machines.slice(0, count).forEach(({ id }) => mishaps[id].holdLedger());
  return { laggards: machines.slice(0, count), executors: machines.slice(count) };
}

export async function expectCountersignatures(scene, laggards) {
  const { recorder } = scene;
  const before = await countOf(scene, laggards, 'blocks_countersigned');
  await recorder.expect('receipts go on', sleep(2_000).then(() => recorder.crowd.probe()));
  const hasGrown = async () => (await countOf(scene, laggards, 'blocks_countersigned')) > before;
  recorder.log.announce('expected', { what: 'the laggards countersign', isMet: await comesTrue(PATIENCE_MILLIS, hasGrown) });
}

const BLOWS = {
  async 'the laggards lose power, and come back with their ledgers still held'(scene, { laggards }) {
    await losePower(laggards);
    laggards.forEach((machine) => machine.start());
    await expectCountersignatures(scene, laggards);
  },

  async 'all lose power'({ machines }) {
    await losePower(machines);
  },

  async 'all lose power, and as many executors as may be faulty their disks'(scene, { executors }) {
    await losePower(scene.machines);
    (await emptyDisks(executors.slice(0, tolerated(scene)), scene)).forEach((heal) => heal());
  },

  async 'all lose power, and all executors their disks'(scene, { laggards, executors }, release) {
    await losePower(scene.machines);
    await emptyDisks(executors, scene);
    release();
    await rescue(scene, scene.machines, `rescue${now()}`, laggards[0]);
  },
};

export async function trouble(scene) {
  const { machines, recorder, random } = scene;
  const mishaps = await equip(scene);
  const release = () => mishaps.forEach((mishap) => mishap.end());
  for (const [fault, strike] of Object.entries(BLOWS)) {
    const sides = holdAllButAMajority(random.shuffled(machines), mishaps);
    recorder.log.announce('fault', { fault, laggards: sides.laggards.map(({ id }) => id) });
    await expectCountersignatures(scene, sides.laggards);
    await sleep(random.pick([0, 3_000, 12_000]));
    await strike(scene, sides, release);
    release();
    machines.forEach((machine) => machine.start());
    await allServe(scene);
  }
}
