// Beside the faults, every node that does not serve is sent actions that are applied, have lost their numbers or have expired.
// While one on an old or empty disk is below what the clients had seen, it must neither say that it serves, nor say anything else that rests on its state.
import { setTimeout as sleep } from 'node:timers/promises';
import { isOfProcessSince } from '../check/history.js';
import { operations } from '../protocol/actions.js';
import { within } from '../record/courier.js';
import { now } from '../record/log.js';

const GAP_MILLIS = 40;
const PATIENCE_MILLIS = 1_000;
const SERVING = ['serving', 'filling in', 'stalled'];
const STATELESS = ['not-ready', 'outcome-unknown', 'overloaded', 'too-many', 'bad-signature', 'malformed', 'wrong-network', 'connection-lost', 'not-sent'];

export async function beside({ recorder, random }, isOver) {
  const { client, courier, crowd, log } = recorder;
  const stock = [];
  const makeStock = async () => {
    for (; !isOver(); await sleep(GAP_MILLIS)) {
      const member = random.pick(crowd.members);
      const number = member.nextNumber++;
      const [winner, loser] = [1, 2].map((amount) => courier.sign(member, operations.transfer(crowd.rotator.account, amount), { number }));
      const expired = courier.sign(member, operations.transfer(crowd.rotator.account, 3), { expiry: now() });
      await courier.deliver(winner);
      for (const { id, account } of [loser, expired]) log.add('action', { id, account });
      stock.push(winner, loser, expired);
    }
  };
  const pester = async (node) => {
    for (; !isOver(); await sleep(GAP_MILLIS)) {
      const askedAt = now();
      const { phase, position } = (await within(PATIENCE_MILLIS, client.status(node))) ?? {};
      if (!phase) continue;
      log.add('stood', { node, askedAt, phase, position });
      if (!SERVING.includes(phase) && stock.length > 0) client.submit(node, random.pick(stock), random.chance(0.5));
    }
  };
  await Promise.all([makeStock(), ...client.nodes.map(pester)]);
}

export const checks = {
  *'P6 no word from an old state'(history) {
    for (const { node, at: since, position } of history.all('afresh')) {
      const stood = history.honest('stood').filter((each) => each.node === node && each.askedAt > since);
      const caughtUp = stood.findIndex((each) => each.position >= position);
      const behind = caughtUp < 0 ? stood : stood.slice(0, caughtUp);
      yield* behind.filter(({ phase }) => SERVING.includes(phase));
      const words = ['problem', 'closed', 'stateHash', 'entry'].flatMap((kind) => history.honest(kind));
      yield* words.filter((word) => word.node === node && isOfProcessSince(since, word) && word.at < behind.at(-1)?.askedAt && !STATELESS.includes(word.code));
    }
  },
};
