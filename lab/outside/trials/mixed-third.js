// As many nodes as may be faulty have different faults at once. The first time, the network is split while those last. The second time, all nodes
// lose power just as those come back. Meant for --nodes 16, which has room for every fault.
import { fight } from '../faults/schedule.js';
import { tolerated } from '../trials.js';

const FAULTS = ['fork', 'withhold', 'pause', 'old disk', 'forge'];
const BLOWS = [{ blow: 'split', isBlowLate: false }, { blow: 'power loss everywhere', isBlowLate: true }];

export async function trouble(scene) {
  const { machines, random } = scene;
  for (const [number, blow] of BLOWS.entries()) {
    const [spared, ...others] = random.shuffled(machines);
    const strikes = others.slice(0, tolerated(scene)).map(({ id }, index) => ({ node: id, fault: FAULTS[index % FAULTS.length], delayMillis: random.below(2_000) }));
    const timing = { holdMillis: random.between(8_000, 15_000), blowDelayMillis: random.below(4_000), blowMillis: random.between(1_000, 9_000) };
    await fight({ number, strikes, backedUp: spared.id, ...blow, ...timing }, scene);
  }
}
