// History on the seats alone, with no whole copies left. As many nodes as may be faulty forge what they serve or lie wiped, and each of the others
// must give all of the past. Then every disk is replaced, a third at a time, and a second mishap falls in each recovery. Meant for --nodes 16.
import { readFileSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { ofAll, ofOne as faults } from '../faults/faults.js';
import { deck } from '../faults/schedule.js';
import { Random } from '../random.js';
import { allServe, comesTrue, tolerated } from '../trials.js';
import { awaitRelease, checks as ofNoArchive } from './no-archive.js';
import { recall } from './recall.js';

export { afterwards, prepare } from './no-archive.js';

export const settings = ['snapshot-blocks = 16', 'history = 0 MB'];

const MISHAPS = ['power loss everywhere', 'split', 'kill half'];
const MISHAP_MILLIS = 3_000;
const REPAIR_BEGINS_MILLIS = 60_000;

export const ofOne = {
  async 'false answers'(machine, { recorder }) {
    await machine.kill();
    writeFileSync(machine.path('false-answers'), '');
    await machine.becomeLiar();
    await recorder.untilWell(machine.id);
    return async () => {
      await machine.reform();
      (await faults['empty disk'](machine, { recorder }))();
    };
  },
};

export async function trouble(scene) {
  const { machines, random, seconds, seed } = scene;
  const waiting = random.shuffled(machines);
  const mishaps = deck(MISHAPS, new Random(seed, 'mishaps'));
  const nextThird = () => waiting.splice(0, tolerated(scene));
  await sleep(1_000 * seconds);
  await recallPastLiars(scene, nextThird(), mishaps.next().value);
  while (waiting.length > 0) {
    const struck = nextThird();
    const heals = await strike(scene, struck, () => (waiting.length > 0 ? 'empty disk' : 'remove and admit'));
    await recover(scene, struck, heals, waiting.length > 0 && mishaps.next().value);
  }
}

async function recallPastLiars(scene, struck, mishap) {
  const { client } = scene.recorder;
  const everyone = client.nodes;
  const { isReleased, height } = await awaitRelease(scene);
  client.nodes = everyone.filter((node) => !struck.some(({ id }) => id === node));
  const heals = await strike(scene, struck, (index) => (index % 2 === 0 ? 'false answers' : 'empty disk'));
  await recall(scene, isReleased, height);
  await noteHardship(scene, struck.filter(({ isRunning }) => isRunning));
  client.nodes = everyone;
  await recover(scene, struck, heals, mishap);
}

async function strike(scene, struck, faultOf) {
  const striking = Promise.all(struck.map((machine, index) => {
    scene.recorder.log.announce('fault', { fault: faultOf(index), node: machine.id });
    return faults[faultOf(index)](machine, scene);
  }));
  await scene.recorder.expect('the faults take hold', striking);
  return striking;
}

async function recover(scene, struck, heals, mishap) {
  const { recorder } = scene;
  await recorder.expect('the faults are healed', Promise.all(heals.map((heal) => heal())));
  if (mishap) {
    let phases;
    await comesTrue(REPAIR_BEGINS_MILLIS, async () => {
      phases = await Promise.all(struck.map(async ({ id }) => (await recorder.client.status(id)).phase));
      return phases.some((phase) => ['filling in', 'serving'].includes(phase));
    });
    recorder.log.announce('fault', { fault: mishap, phases });
    const heal = await ofAll[mishap](scene);
    await sleep(MISHAP_MILLIS);
    await heal();
  }
  await allServe(scene);
}

/** A node knows an action by its id only while it keeps the block. */
export async function noteHardship({ recorder: { client, courier, log } }, liars) {
  const { seats } = await courier.read('governance');
  const answers = await Promise.all(client.nodes.map((node) => client.fetchReceipt(node, courier.settled[0].action.id)));
  log.announce('hardship', {
    seats: seats.length,
    unpruned: answers.filter(({ code }) => code !== 'not-found').map(({ node }) => node),
    forged: liars.map((liar) => Number(readFileSync(liar.path('false-answers.count'), 'utf8'))),
  });
}

export const checks = {
  ...ofNoArchive,
  'the trial met pruned history and false shards': (history) => history.all('hardship').filter(({ unpruned, forged }) => unpruned.length > 0 || forged.includes(0)),
};
