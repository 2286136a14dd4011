// As many nodes as may be faulty are always down. As they come back, on their own disks, others go, so that the network needs those that return.
// Meanwhile nodes get new keys, or all that run lose power. In the control the next go only once the last serve again.
import { setTimeout as sleep } from 'node:timers/promises';
import { seat } from '../faults/faults.js';
import { allServe, tolerated } from '../trials.js';

const idsOf = (machines) => machines.map(({ id }) => id);

export async function trouble(scene) {
  const { machines, federation, recorder, random, seconds, isControl } = scene;
  const strike = (fault, struck, how) => {
    recorder.log.announce('fault', { fault, nodes: idsOf(struck) });
    return Promise.all(struck.map(how));
  };
  const running = () => machines.filter(({ isRunning }) => isRunning);
  const goOn = () => allServe({ recorder, machines: running() });
  let away = [];
  for (const end = Date.now() + 1_000 * seconds; Date.now() < end; ) {
    const next = random.shuffled(running()).slice(0, tolerated(scene));
    const leave = () => strike('go', next, (machine) => (random.chance(0.5) ? machine.kill() : machine.losePower()));
    const isEarly = !isControl && random.chance(0.5);
    if (isEarly) await leave();
    await strike('come back', away, (machine) => machine.start());
    await (isControl ? goOn() : sleep(isEarly ? 0 : random.below(5_000)));
    if (!isEarly) await leave();
    away = next;
    if (random.chance(0.3)) {
      await sleep(random.below(5_000));
      await strike('power loss', running(), (machine) => machine.losePower().then(() => machine.start()));
    }
    await goOn();
    if (random.chance(0.3)) {
      await strike('new keys on the old disk', [random.pick(running())], async (machine) => {
        await federation.rekey(machine.id);
        await recorder.expect('the new keys are voted in', seat(machine.id, federation.candidate(machine.id), scene));
        await machine.restartWith([]);
      });
      await goOn();
    }
    await sleep(random.below(8_000));
  }
  away.forEach((machine) => machine.start());
  await allServe(scene);
}
