// Beside the faults, connections between nodes are reset, garbled, or forgotten by a router, so that one end or both go on waiting. New ones work.
import { setTimeout as sleep } from 'node:timers/promises';
import { LINK_HARMS } from '../faults/switchboard.js';

export async function beside({ switchboard, recorder, random, isControl }, isOver) {
  for (; !isOver() && !isControl; await sleep(random.between(2_000, 12_000))) {
    const [how, share] = [random.pick(LINK_HARMS), random.pick([0.3, 0.6, 1])];
    recorder.log.announce('fault', { fault: `links: ${how}`, share });
    switchboard.harm(how, () => random.chance(share));
  }
}
