// Each node in turn loses its disk. While it catches up it is sent actions whose numbers others have used, and must say nothing of them from its old state.
// Use it with an even seed, so that it replays. In the control they are sent only once it serves.
import { setTimeout as sleep } from 'node:timers/promises';
import { ofOne } from '../faults/faults.js';
import { operations } from '../protocol/actions.js';
import { now } from '../record/log.js';
import { allServe } from '../trials.js';

const GAP_MILLIS = 50;

export async function trouble(scene) {
  const { machines, recorder, random, seconds, isControl } = scene;
  const { client, courier, crowd, log } = recorder;
  const losers = [];
  for (const end = now() + 1_000 * seconds; now() < end; ) {
    const member = random.pick(crowd.members);
    const number = member.nextNumber++;
    const [winner, loser] = [1, 2].map((amount) => courier.sign(member, operations.transfer(crowd.rotator.account, amount), { number }));
    await courier.deliver(winner);
    log.add('action', { id: loser.id, account: loser.account });
    losers.push(loser);
  }
  for (const machine of machines) {
    log.announce('fault', { fault: 'empty disk', node: machine.id });
    (await ofOne['empty disk'](machine, scene))();
    let serves = false;
    const serving = allServe(scene).finally(() => (serves = true));
    if (isControl) await serving;
    do client.submit(machine.id, random.pick(losers));
    while (await sleep(GAP_MILLIS, !serves));
    await serving;
  }
}
