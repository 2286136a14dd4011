// Co-ops join, leave and join again while as many nodes as may be faulty are down, so that a newcomer is needed at once. No disk is lost.
// One that has left switches off as soon as it has the receipt. Use --nodes 6 or more: four found the network. In the control none is down.
import { setTimeout as sleep } from 'node:timers/promises';
import { seat, unseat } from '../faults/faults.js';
import { allServe, tolerated } from '../trials.js';

export const founders = 4;

export async function trouble(scene) {
  const { machines, federation, recorder, random, seconds, isControl } = scene;
  const { client, log } = recorder;
  let seated = machines.slice(0, founders);
  const running = () => seated.filter(({ isRunning }) => isRunning);
  const down = () => seated.filter(({ isRunning }) => !isRunning);
  const say = (fault, machine) => log.announce('fault', { fault, node: machine?.id, seated: seated.map(({ id }) => id), down: down().map(({ id }) => id) });
  const moves = {
    async join() {
      const newcomer = random.pick(machines.filter((machine) => !seated.includes(machine)));
      if (!newcomer) return;
      say('join', newcomer);
      await recorder.expect('it is admitted', seat(newcomer.id, federation.candidate(newcomer.id), scene));
      seated.push(newcomer);
      newcomer.start();
    },
    async leave() {
      const leaver = random.pick(seated);
      const rest = seated.filter((machine) => machine !== leaver);
      if (rest.length < founders || down().filter((machine) => machine !== leaver).length > tolerated({ machines: rest })) return;
      say('leave', leaver);
      await recorder.expect('it is removed', unseat(leaver.id, scene));
      seated = rest;
      await leaver.kill();
    },
    async 'hand over'() {
      if (isControl) return;
      const [back, next] = [down(), random.shuffled(running()).slice(0, tolerated({ machines: seated }))];
      await Promise.all(next.map((machine) => machine.kill()));
      back.forEach((machine) => machine.start());
      say('hand over');
    },
  };
  for (const end = Date.now() + 1_000 * seconds; Date.now() < end; await sleep(random.below(2_000))) {
    await moves[random.pick(Object.keys(moves))]();
    client.nodes = seated.map(({ id }) => id);
    if (random.chance(0.2)) {
      say('all lose power');
      await Promise.all(running().map((machine) => machine.losePower().then(() => machine.start())));
    }
    await allServe({ recorder, machines: running() });
  }
  seated.forEach((machine) => machine.start());
  await allServe({ recorder, machines: seated });
}
