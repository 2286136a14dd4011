// History without an archive. The archive is destroyed, and every node in turn loses its disk, as many at once as may be faulty. Then a node is convicted and
// seated again. At the end as many as may be faulty lose their shards, and every node must still give all of the past. Seed 5 makes the nodes prune.
import { mkdirSync, rmSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { ofOne } from '../faults/faults.js';
import { changes } from '../protocol/actions.js';
import { allServe, comesTrue, tolerated } from '../trials.js';
import { checks as ofRecall, recall } from './recall.js';

const SEALING_MILLIS = 120_000;
const HOLD_MILLIS = 8_000;

export async function prepare({ archive, recorder: { council } }) {
  await council.decide(() => changes.requireArchives(0));
  await council.decide(() => changes.setArchive(archive.account, ''));
  await archive.kill();
  empty(archive.folder);
}

function empty(folder) {
  rmSync(folder, { recursive: true, force: true, maxRetries: 10 });
  mkdirSync(folder, { recursive: true });
}

export async function trouble(scene) {
  const { machines, recorder, seconds } = scene;
  const strike = async (fault, struck) => {
    recorder.log.announce('fault', { fault, nodes: struck.map(({ id }) => id) });
    const heals = await Promise.all(struck.map((machine) => ofOne[fault](machine, { ...scene, victims: [] })));
    await sleep(HOLD_MILLIS);
    await Promise.all(heals.map((heal) => heal()));
    await allServe(scene);
  };
  await sleep(1_000 * seconds);
  for (let first = 0; first < machines.length; first += tolerated(scene)) await strike('empty disk', machines.slice(first, first + tolerated(scene)));
  await strike('forge', machines.slice(-1));
}

export async function awaitRelease({ recorder: { client, courier, crowd, log } }) {
  const { height } = client.highest;
  const isReleased = await comesTrue(SEALING_MILLIS, async () => (await crowd.probe()) && (await courier.read('governance')).archives.released.height >= height);
  return log.announce('sealAwaited', { isReleased, height });
}

export async function afterwards(scene) {
  const { isReleased, height } = await awaitRelease(scene);
  for (const machine of scene.machines.slice(0, tolerated(scene))) empty(machine.path('data/shards'));
  await recall(scene, isReleased, height);
}

export const checks = { ...ofRecall, 'P8 history is sealed and released': (history) => history.all('sealAwaited').filter(({ isReleased }) => !isReleased) };
