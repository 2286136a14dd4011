// As many nodes as may be faulty stay out, so that each of the others is needed. Those are then throttled, or their ledgers held, and one of them is struck as well.
// Every second time the absent come back on empty or old disks, and others leave as soon as all serve. It needs `cc`, and a seed without short epochs.
import { setTimeout as sleep } from 'node:timers/promises';
import { ofOne as known } from '../faults/faults.js';
import { equip } from '../faults/mishaps.js';
import { deck } from '../faults/schedule.js';
import { Random } from '../random.js';
import { now } from '../record/log.js';
import { allServe, countOf, tolerated } from '../trials.js';

const ABSENCES = [['kill', 'pause', 'cut off', 'deafen'], ['empty disk', 'old disk, unannounced']];
const HARDSHIPS = ['throttle', 'held ledger', 'slow links'];
const BLOWS = ['kill', 'pause', 'cut off', 'power loss'];
const PERIOD_MILLIS = 400;

export const ofOne = {
  /** As a host does whose quota is spent: the process runs for a part of each period. */
  throttle(machine, { random }) {
    const runningMillis = random.between(PERIOD_MILLIS / 8, PERIOD_MILLIS / 2);
    let isOver = false;
    const throttling = (async () => {
      for (; !isOver; await sleep(runningMillis)) {
        machine.pause();
        await sleep(PERIOD_MILLIS - runningMillis);
        machine.resume();
      }
    })();
    return () => ((isOver = true), throttling);
  },

  'slow links': ({ id }, { switchboard }) => switchboard.delay((from, to) => (from === id || to === id ? PERIOD_MILLIS : 0)),
};

export async function trouble(scene) {
  const { machines, recorder, seed, seconds } = scene;
  // Other trials draw from the scene's dice at times of their own.
  const random = new Random(seed, 'bare quorum');
  const mishaps = await equip(scene);
  const faults = { ...known, 'held ledger': ({ id }) => (mishaps[id].holdLedger(), () => mishaps[id].end()) };
  const [absences, hardships, blows] = [ABSENCES.map((names) => deck(names, random)), deck(HARDSHIPS, random), deck(BLOWS, random)];
  const strike = async (struck, names) => {
    const heals = await Promise.all(struck.map((machine) => {
      const fault = names.next().value;
      recorder.log.announce('fault', { fault, node: machine.id });
      return faults[fault](machine, { ...scene, random });
    }));
    return () => Promise.all(heals.map((heal) => heal()));
  };
  const expectReceipts = (what) => recorder.expect(what, sleep(random.between(2_000, 8_000)).then(() => recorder.crowd.probe()));

  for (let turn = 0, end = now() + 1_000 * seconds; now() < end; turn++) {
    const needed = random.shuffled(machines);
    const bringBack = await strike(needed.splice(0, tolerated(scene)), absences[turn % absences.length]);
    await expectReceipts('a bare supermajority gives a receipt');
    // More than half of all ledgers must keep up.
    const relieve = await strike(needed.slice(0, needed.length - (machines.length >> 1) - 1), hardships);
    await expectReceipts('it does so in hardship');
    const heal = await strike([needed[random.pick([0, needed.length - 1])]], blows);
    await sleep(random.between(500, 8_000)).then(heal);
    await expectReceipts('it goes on once the struck node is back');
    for (const what of ['blocks_countersigned', 'rounds_with_a_panel']) recorder.log.announce('counted', { what, count: await countOf(scene, needed, what) });
    await Promise.all([relieve(), bringBack()]);
    await allServe(scene);
  }
}
