// All nodes lose power at once, and as many as may be faulty lose a part of their data folder with it, each kind in turn. In the control the others keep running.
import { setTimeout as sleep } from 'node:timers/promises';
import { deck } from '../faults/schedule.js';
import { now } from '../record/log.js';
import { allServe, tolerated } from '../trials.js';
import { ofOne } from './parts.js';

export { checks } from './parts.js';

const LOADING_MILLIS = 3_000;

export async function trouble(scene) {
  const { machines, recorder, random, seconds, isControl } = scene;
  const kinds = deck(Object.keys(ofOne), random);
  for (let fault = 'lost ledger', end = now() + 1_000 * seconds; now() < end; fault = kinds.next().value) {
    const shuffled = random.shuffled(machines);
    const [struck, others] = [shuffled.slice(0, tolerated(scene)), shuffled.slice(tolerated(scene))];
    await Promise.all(struck.map((machine) => machine.backUp()));
    await sleep(LOADING_MILLIS);
    recorder.log.announce('fault', { fault, nodes: struck.map(({ id }) => id) });
    await Promise.all((isControl ? struck : machines).map((machine) => machine.losePower()));
    const heals = await Promise.all(struck.map((machine) => ofOne[fault](machine, scene)));
    heals.forEach((heal) => heal());
    others.forEach((machine) => machine.start());
    await allServe(scene);
  }
}
