// Promises 80, 81, 99 and 366. Use it with `private`, and with faults that make nodes lag. A member and a treasury each name a reader and remove them, again and again.
// No node may show the reader a state in which they had no right, even while it is behind and passes requests on to a peer.
// Meanwhile the member shows passes that are for another node or have expired, and somebody else asks for their claims.
import { setTimeout as sleep } from 'node:timers/promises';
import { motions, operations, signPass } from '../protocol/actions.js';
import { Client } from '../record/client.js';
import { within } from '../record/courier.js';
import { now } from '../record/log.js';
import { UNLOGGED } from './private.js';

const GAP_MILLIS = 150;
const PATIENCE_MILLIS = 10_000;
const RIGHT_MILLIS = [500, 4_000];
const SHORT_PASS_MILLIS = 20_000;

export async function beside(scene, isOver) {
  const { courier, crowd } = scene.recorder;
  const [member, treasury, reader, ...officers] = await Promise.all(Array.from({ length: 6 }, () => crowd.enrol()));
  const vote = (voter, motion) => courier.perform(voter, operations.vote(treasury.account, motion));
  await vote(treasury, motions.appoint(officers, 2, 0));
  // It takes two officers to name a reader, and one to end that.
  const byOfficers = async (mayRead) => {
    const [first, second] = scene.random.shuffled(officers);
    if (!mayRead) return vote(first, motions.cancel(`reader ${reader.account}`));
    await vote(first, motions.grantReader(treasury.keys.key, reader.account));
    await sleep(RIGHT_MILLIS[0]);
    return vote(second, motions.grantReader(treasury.keys.key, reader.account));
  };
  await Promise.all([
    pryInto(member, reader, (mayRead) => courier.perform(member, operations.nameReader(reader.account, mayRead)), scene, isOver),
    pryInto(treasury, reader, byOfficers, scene, isOver),
  ]);
}

async function pryInto(owner, reader, setRight, { recorder: { client, courier, crowd, log }, random }, isOver) {
  const other = await crowd.enrol();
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
    if (answer) log.add('shown', { node, owner: owner.account, who, what, expiry, code: answer.code, position: answer.position, height: answer.height, askedAt: answer.askedAt, minPosition: answer.minPosition });
  };
  const changeRights = async () => {
    for (let mayRead = true; !isOver(); mayRead = !mayRead) {
      const { position } = await setRight(mayRead);
      log.add('right', { owner: owner.account, mayRead, position });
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
    yield* shownTo(history, 'reader').filter((shown) => !history.all('right').findLast(({ owner, position }) => owner === shown.owner && position <= shown.position)?.mayRead);
    if (new Set(shownTo(history, 'reader').map(({ owner }) => owner)).size < 2) yield 'the reader was not shown both accounts';
  },

  *'a pass opens one node, until it expires'(history) {
    yield* shownTo(history, "another node's pass");
    yield* shownTo(history, 'a short pass').filter(({ height, expiry }) => history.chain.find((block) => block.height === height)?.time > expiry);
    if (shownTo(history, 'a short pass').length === 0) yield 'the short pass opened nothing';
  },

  'claims are shown to nobody else': (history) => shownTo(history, 'somebody else'),
};
