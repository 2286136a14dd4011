// Promises 422 and 265. A node's ledger stands still and it drops out of the graph. Then all spare nodes are killed, so its graph must skip ahead
// of its ledger. Just then it loses power, or the others do, or the epoch ends. It needs five nodes or more, and `cc`.
import { setTimeout as sleep } from 'node:timers/promises';
import { equip } from '../faults/mishaps.js';
import { deck } from '../faults/schedule.js';
import { changes } from '../protocol/actions.js';
import { now } from '../record/log.js';
import { allServe, tolerated } from '../trials.js';

/** Far more rounds than a graph is deep. */
const AWAY_MILLIS = 10_000;

const blackOut = (machines) => Promise.all(machines.map((machine) => machine.losePower().then(() => machine.start())));

const BLOWS = {
  'the others lose power': (_, others) => blackOut(others),
  'it loses power': (laggard) => blackOut([laggard]),
  'all lose power': (laggard, others) => blackOut([laggard, ...others]),
  'the epoch ends': (_, [other], { recorder, federation }) => recorder.council.decide(() => changes.replace(federation.candidate(other.id))),
};

export async function trouble(scene) {
  const { machines, recorder, random, seconds } = scene;
  const [mishaps, blows] = [await equip(scene), deck(Object.keys(BLOWS), random)];
  for (let turn = 0, end = now() + 1_000 * seconds; now() < end || turn < Object.keys(BLOWS).length; turn++) {
    const [laggard, ...others] = random.shuffled(machines);
    const [spare, blow] = [others.splice(0, tolerated(scene)), blows.next().value];
    recorder.log.announce('fault', { fault: `a laggard is needed, and ${blow}`, node: laggard.id });
    mishaps[laggard.id].holdLedger();
    await sleep(random.below(3_000));
    laggard.pause();
    await sleep(AWAY_MILLIS);
    await Promise.all(spare.map((machine) => machine.kill()));
    await sleep(random.below(2_000));
    laggard.resume();
    await recorder.expect('a receipt comes while its ledger stands still', recorder.crowd.probe());
    const struck = BLOWS[blow](laggard, others, scene);
    await sleep(random.below(4_000));
    mishaps[laggard.id].end();
    await recorder.expect('the same nodes go on', struck.then(() => recorder.crowd.probe()));
    spare.forEach((machine) => machine.start());
    await allServe(scene);
  }
}
