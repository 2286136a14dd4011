// Beside the faults, the wall clocks of running nodes step: one's by up to a day either way, or all go back by up to a minute. It needs `cc`.
import { setTimeout as sleep } from 'node:timers/promises';
import { equip } from '../faults/mishaps.js';

let mishaps;

export async function prepare(scene) {
  mishaps = await equip(scene);
}

export async function beside({ recorder, random, isControl }, isOver) {
  const odd = random.below(mishaps.length);
  for (; !isOver() && !isControl; await sleep(random.between(2_000, 9_000))) {
    const common = random.chance(0.3) ? -random.between(1, 60) : 0;
    const offsets = mishaps.map((_, id) => (id === odd ? random.pick([-86_400, -30, 0, 30, 86_400]) : common));
    recorder.log.announce('fault', { fault: 'the clocks step', offsets });
    mishaps.forEach((each, id) => each.stepClock(offsets[id]));
  }
  mishaps.forEach((each) => each.stepClock(0));
}
