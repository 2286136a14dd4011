// Nodes lose `data/ledger` or get an older one, and keep their events. First a third of them do, then all but one. They start while a sound node is slow to answer.
// Use a seed without the bit 2, or it takes a rescue. Without `posts` the event logs are hardly trimmed. In the control only as many are struck as may be faulty.
import { setTimeout as sleep } from 'node:timers/promises';
import { allServe, tolerated } from '../trials.js';
import { ofOne } from './parts.js';

const SLOW_MILLIS = 10_000;

export async function trouble(scene) {
  const { machines, recorder, random, seconds, isControl } = scene;
  for (const [fault, count] of [['lost ledger', tolerated(scene) + 1], ['old ledger', tolerated(scene) + 1], ['lost ledger', machines.length - 1]]) {
    const [slow, ...others] = random.shuffled(machines);
    const struck = others.slice(0, isControl ? tolerated(scene) : count);
    await Promise.all(struck.map((machine) => machine.backUp()));
    await sleep(1_000 * seconds);
    recorder.log.announce('fault', { fault, nodes: struck.map(({ id }) => id), slow: slow.id });
    const heals = await Promise.all(struck.map((machine) => ofOne[fault](machine, scene)));
    slow.pause();
    heals.forEach((heal) => heal());
    await sleep(SLOW_MILLIS);
    slow.resume();
    await allServe(scene);
  }
}
