// Promise 395. Tills pay at a mirror's port. Again and again their payments are held up in a stall, and the mirror's whole folder is lost or put
// back from an older copy. The new mirror starts before or after the stall ends, and the tills repeat every key, also those that got 402. Every other key names its run.
import { cpSync, rmSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { changes } from '../protocol/actions.js';
import { now } from '../record/log.js';
import { allServe, forEach } from '../trials.js';
import { Port, positionsByOrder } from './tills.js';

const [TILLS, CREDITS, DEADLINE_SECONDS] = [6, 1_000_000, 120];
const [SELLING_MILLIS, PAUSE_MILLIS] = [4_000, 200];

export async function trouble(scene) {
  const { machines, switchboard, federation, random, recorder: { crowd, council, log } } = scene;
  const [payer, payee] = await Promise.all([crowd.enrol(), crowd.enrol()]);
  await council.decide(() => changes.issue(payer.account, CREDITS));
  const port = new Port(scene, payer, payee);
  const copy = (from, to) => {
    rmSync(federation.path(to), { recursive: true, force: true });
    cpSync(federation.path(from), federation.path(to), { recursive: true });
  };
  copy('till', 'till-new');

  const runs = new Map();
  const pay = (key) => port.pay(key, DEADLINE_SECONDS, runs.get(key));
  let [orders, isOpen, kill] = [0, true, port.start()];
  const sell = async () => {
    for (; isOpen; await sleep(random.below(PAUSE_MILLIS))) {
      const order = orders++;
      const key = `order-${order}`;
      runs.set(key, order % 2 === 0 ? await port.run() : undefined);
      await pay(key);
    }
  };
  const selling = Promise.all(Array.from({ length: TILLS }, sell));
  const sellsAgain = async () => {
    for (const before = orders; orders < before + 2 * TILLS; ) await sleep(PAUSE_MILLIS);
    await sleep(random.below(SELLING_MILLIS));
  };

  for (const end = now() + 1_000 * scene.seconds; now() < end; ) {
    await scene.recorder.expect('the tills sell', sellsAgain());
    await kill();
    copy('till', 'till-old');
    kill = port.start();
    await scene.recorder.expect('the tills sell', sellsAgain());

    const [source, startsInTheStall] = [random.pick(['till-new', 'till-old']), random.chance(0.5)];
    log.announce('fault', { fault: 'a stall, and the folder is lost', source, startsInTheStall });
    const heal = switchboard.cut(() => true);
    await sleep(random.below(1_000));
    // One node keeps what it has taken until the new mirror has searched.
    const sleeper = random.pick(machines);
    sleeper.pause();
    await kill();
    copy(source, 'till');
    if (!startsInTheStall) heal();
    kill = port.start();
    if (startsInTheStall) await sleep(SELLING_MILLIS).then(heal);
    await scene.recorder.expect('the tills sell', sellsAgain());
    sleeper.resume();
    await allServe(scene);
  }
  isOpen = false;
  await scene.recorder.expect('every key is answered again', selling.then(() => forEach([...runs.keys()], TILLS, pay)));
  await kill();
}

export const checks = {
  *'P3 a key pays once whatever the mirror loses, and is called paid or unpaid only if it is'(history) {
    const paid = positionsByOrder(history);
    for (const told of history.all('last').length > 0 ? history.all('till') : []) {
      const positions = paid.get(told.reference) ?? [];
      const isTrue = told.ending === 'done' ? positions.length === 1 && positions[0] === told.position : positions.length <= (told.ending === 409 ? 1 : 0);
      if (!isTrue) yield { ...told, positions };
    }
  },

  *'some key was lost, and later ones were paid'(history) {
    const told = history.all('till');
    const lost = told.findIndex(({ ending }) => ending === 409);
    const earlier = new Set(told.slice(0, lost).map(({ reference }) => reference));
    if (lost < 0) yield 'none got 409';
    else if (!told.slice(lost).some(({ ending, reference }) => ending === 'done' && !earlier.has(reference))) yield 'none was paid after the first 409';
  },
};
