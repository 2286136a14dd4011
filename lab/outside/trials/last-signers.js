// As many honest nodes as may be faulty are left behind, so that receipts rest on a bare supermajority. All of those lose power at once, and as many as may
// be faulty lose their disks or stay away. The rest must go on with those that were left behind. In the control none was left behind.
import { setTimeout as sleep } from 'node:timers/promises';
import { ofOne } from '../faults/faults.js';
import { now } from '../record/log.js';
import { allServe, tolerated } from '../trials.js';

export async function trouble(scene) {
  const { machines, recorder, random, seconds, isControl } = scene;
  for (const end = now() + 1_000 * seconds; now() < end; await allServe(scene)) {
    const shuffled = random.shuffled(machines);
    const [behind, signers] = [shuffled.slice(0, tolerated(scene)), shuffled.slice(tolerated(scene))];
    const [lag, loss, millis] = [random.pick(['cut off', 'deafen', 'pause', 'power loss']), random.pick(['kill', 'kill', 'empty disk']), random.pick([300, 1_000, 3_000, 9_000])];
    const lost = signers.slice(0, tolerated(scene));
    recorder.log.announce('fault', { fault: 'the last signers lose power', lag, millis, behind: behind.map(({ id }) => id), loss, lost: lost.map(({ id }) => id) });
    const rejoin = await Promise.all(behind.map((machine) => !isControl && ofOne[lag](machine, scene)));
    await recorder.expect('the others give a receipt meanwhile', sleep(millis).then(() => recorder.crowd.probe()));
    await Promise.all(signers.map((machine) => machine.losePower()));
    const comeBack = await Promise.all(lost.map((machine) => ofOne[loss](machine, scene)));
    rejoin.forEach((heal) => heal && heal());
    if (loss === 'empty disk') comeBack.forEach((heal) => heal());
    for (const machine of signers.slice(lost.length)) await sleep(random.below(2_000)).then(() => machine.start());
    await recorder.expect('the rest go on', recorder.crowd.probe());
    lost.forEach((machine) => machine.start());
  }
}
