// The recorder's part in a timetable: it tells the checker what is being done, votes the new keys in, and awaits what must follow.
import { setTimeout as sleep } from 'node:timers/promises';
import { now } from '../record/log.js';
import { seat, unseat } from './faults.js';

/** How early or late a step may take effect. */
const SLACK_SECONDS = 3;

export async function witness(bouts, startMillis, scene) {
  const at = (second) => sleep(Math.max(0, startMillis + 1_000 * second - now()));
  const generations = scene.recorder.client.nodes.map(() => 0);
  const nextCandidate = (node) => scene.federation.takeSpare(node, ++generations[node]);
  await Promise.all(bouts.map((bout) => witnessBout(bout, { ...scene, at, nextCandidate })));
}

async function witnessBout(bout, scene) {
  const { recorder, at } = scene;
  const { seconds, strikes } = bout;
  const meanwhile = at(seconds.strike + SLACK_SECONDS).then(() => recorder.expect('the others give a receipt', recorder.crowd.probe()));
  const healed = Promise.all([witnessBlow(bout, scene), ...strikes.map((strike) => witnessStrike(strike, seconds, scene))]);
  const allServe = () => healed.then(() => recorder.crowd.probe()).then(() => Promise.all(recorder.client.nodes.map((node) => recorder.untilWell(node))));
  await Promise.all([meanwhile, at(Math.max(seconds.heal, seconds.relent)).then(() => recorder.expect('every node serves', allServe()))]);
}

async function witnessStrike({ node, fault, order, isAfresh, isRemoved, isReseated }, seconds, scene) {
  const { recorder, at, nextCandidate } = scene;
  await at(seconds.strike - SLACK_SECONDS);
  const { position } = recorder.client.highest;
  if (order) recorder.log.add('honesty', { node, lies: true });
  await at(seconds.strike);
  recorder.log.announce('fault', { fault, node });
  if (isRemoved) await unseat(node, scene);
  await at(seconds.heal - SLACK_SECONDS);
  if (isAfresh) recorder.log.add('afresh', { node, position });
  await at(seconds.heal);
  if (isReseated) await seat(node, nextCandidate(node), scene);
  await at(seconds.heal + SLACK_SECONDS);
  if (order) recorder.log.add('honesty', { node, lies: false });
}

async function witnessBlow({ seconds, blow, halves }, { recorder, at }) {
  await at(seconds.blow);
  recorder.log.announce('fault', { fault: blow });
  await at(seconds.blow + SLACK_SECONDS);
  const { at: since } = recorder.log.add('apart', { sides: { split: halves, 'kill half': [halves[0]] }[blow] ?? [] });
  await at(seconds.relent - SLACK_SECONDS);
  recorder.log.add('together', { since });
}
