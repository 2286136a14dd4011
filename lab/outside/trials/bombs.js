// As many nodes as may be faulty set off fork bombs just as the network is split in half, so that nobody can be suspended for --seconds.
// Every honest node's graph must stay as small as in any stall. With four nodes the bomb then goes on for as long again. In the control they only fork.
import { setTimeout as sleep } from 'node:timers/promises';
import { ofAll, ofOne } from '../faults/faults.js';
import { allServe, tolerated } from '../trials.js';

export { checks } from './long-pauses.js';

export async function trouble(scene) {
  const { machines, recorder, random, seconds, isControl } = scene;
  const liars = random.shuffled(machines).slice(0, tolerated(scene));
  const fault = isControl ? 'fork' : 'fork bomb';
  recorder.log.announce('fault', { fault, nodes: liars.map(({ id }) => id) });
  const reforms = await Promise.all(liars.map((liar) => ofOne[fault](liar, { ...scene, victims: liars.map(({ id }) => id) })));
  recorder.log.announce('fault', { fault: 'a long split' });
  const heal = ofAll.split(scene);
  await sleep(1_000 * seconds).then(heal);
  await recorder.expect('the others give a receipt meanwhile', recorder.crowd.probe());
  if (machines.length === 4) await sleep(1_000 * seconds);
  await recorder.expect('the faults are healed', Promise.all(reforms.map((reform) => reform())));
  await allServe(scene);
}
