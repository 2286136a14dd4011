// Nodes come back while they are needed, or while they vote first and so fetch outlines of blocks. Last, a declared rollback meets a stall,
// and its data folder is put back once more. It needs seven nodes or more.
import { setTimeout as sleep } from 'node:timers/promises';
import { ofOne, startAfresh } from '../faults/faults.js';
import { allServe, countOf, tolerated } from '../trials.js';

/** Far more rounds than a graph is deep. */
const AWAY_MILLIS = 10_000;

/** Longer than a node with its original disk waits before it goes on from it. */
const STALL_MILLIS = 20_000;

const kill = (machines) => Promise.all(machines.map((machine) => machine.kill()));

const BLOWS = {
  async 'a paused node is suddenly needed'({ recorder }, victim, spare) {
    victim.pause();
    await sleep(AWAY_MILLIS);
    await kill(spare);
    victim.resume();
    await recorder.expect('a bare supermajority gives a receipt', recorder.crowd.probe());
  },

  async 'it is killed again and again as it returns, and then needed'({ recorder, random }, victim, spare) {
    await victim.kill();
    await sleep(AWAY_MILLIS);
    for (let left = 3; left > 0; left--) {
      victim.start();
      await sleep(random.between(3_000, 9_000));
      await victim.losePower();
    }
    await kill(spare);
    victim.start();
    await recorder.expect('a bare supermajority gives a receipt', recorder.crowd.probe());
  },

  async 'it is killed and paused as it fills an empty disk'(scene, victim) {
    (await ofOne['empty disk'](victim, scene))();
    await sleep(scene.random.between(4_000, 12_000));
    await victim.losePower();
    victim.start();
    await sleep(scene.random.between(4_000, 12_000));
    victim.pause();
    await sleep(AWAY_MILLIS);
    victim.resume();
  },

  async 'a declared rollback in a stall, and then its data folder again'(scene, victim, spare) {
    await victim.backUp();
    await sleep(3_000);
    await kill([victim, ...spare]);
    (await startAfresh(victim, scene, () => victim.rollBack(), '--restored'))();
    const restored = victim.signed;
    await sleep(STALL_MILLIS);
    (await startAfresh(victim, scene, () => victim.restore()))();
    await sleep(STALL_MILLIS);
    scene.recorder.log.announce('expected', { what: 'a restored node signs nothing in a stall', isMet: victim.signed === restored });
  },
};

export async function trouble(scene) {
  const { machines, recorder, random } = scene;
  for (const [fault, strike] of Object.entries(BLOWS)) {
    const [victim, ...others] = random.shuffled(machines);
    recorder.log.announce('fault', { fault, node: victim.id });
    await strike(scene, victim, others.slice(0, tolerated(scene)));
    machines.forEach((machine) => machine.start());
    await allServe(scene);
    const [filled, unfilled] = await Promise.all(['outlines_filled', 'outlines_unfilled'].map((what) => countOf(scene, machines, what)));
    recorder.log.announce('outlines', { filled, unfilled });
  }
}
