// Promises 80, 81 and 99. Use it with `private`, and with faults that make nodes lag. A member names a reader and removes them, again and again.
// No node may show the reader a state in which they had no right, even while it is behind and passes requests on to a peer.
// Meanwhile the member shows passes that are for another node or have expired, and somebody else asks for their claims.
import { setTimeout as sleep } from 'node:timers/promises';
import { operations, signPass } from '../protocol/actions.js';
import { Client } from '../record/client.js';
import { within } from '../record/courier.js';
import { now } from '../record/log.js';
import { UNLOGGED } from './private.js';

const GAP_MILLIS = 150;
const PATIENCE_MILLIS = 10_000;
const RIGHT_MILLIS = [500, 4_000];
const SHORT_PASS_MILLIS = 20_000;

export async function beside({ recorder: { client, courier, crowd, log }, random }, isOver) {
  const [owner, reader, other] = await Promise.all([crowd.enrol(), crowd.enrol(), crowd.enrol()]);
  const as = (member) => new Client(client.addresses, client.trust, UNLOGGED, member);
  const withPass = (addressOf, expiry) => Object.assign(as(owner), { passFor: (node) => signPass(client.trust.network, addressOf(node), owner, expiry) });
  const expiry = now() + SHORT_PASS_MILLIS;
  const askers = {
    reader: as(reader),
    'somebody else': as(other),
    "another node's pass": withPass((node) => client.addresses.at(node - 1), now() + 3_000_000),
    'a short pass': withPass((node) => client.addresses[node], expiry),
  };
  const ask = async (who, node) => {
    const what = random.pick(['accounts', 'accounts', 'claims', 'debts', 'offers']);
    const answer = await within(PATIENCE_MILLIS, askers[who].read(node, what, owner.account, random.pick([0, client.highest.position, client.highest.position + 100])));
    if (answer) log.add('shown', { node, who, what, expiry, code: answer.code, position: answer.position, height: answer.height, askedAt: answer.askedAt, minPosition: answer.minPosition });
  };
  const changeRights = async () => {
    for (let mayRead = true; !isOver(); mayRead = !mayRead) {
      const { position } = await courier.perform(owner, operations.nameReader(reader.account, mayRead));
      log.add('right', { mayRead, position });
      await sleep(random.between(...RIGHT_MILLIS));
    }
  };
  const asked = [changeRights()];
  for (; !isOver(); await sleep(GAP_MILLIS)) asked.push(ask('reader', courier.anyNode()), ask(random.pick(Object.keys(askers)), courier.anyNode()));
  await Promise.all(asked);
}

const shownTo = (history, asker) => history.honest('shown').filter(({ who, position }) => who === asker && position !== undefined);

export const checks = {
  *'a right ends with the block that takes it away'(history) {
    yield* shownTo(history, 'reader').filter((shown) => !history.all('right').findLast(({ position }) => position <= shown.position)?.mayRead);
    if (shownTo(history, 'reader').length === 0) yield 'the reader was never shown anything';
  },

  *'a pass opens one node, until it expires'(history) {
    yield* shownTo(history, "another node's pass");
    yield* shownTo(history, 'a short pass').filter(({ height, expiry }) => history.chain.find((block) => block.height === height)?.time > expiry);
    if (shownTo(history, 'a short pass').length === 0) yield 'the short pass opened nothing';
  },

  'claims are shown to nobody else': (history) => shownTo(history, 'somebody else'),
};
