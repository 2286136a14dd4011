// A client that never gives up on a request: on a connection that stays open each must get one reply, and a submission within 30 s.
// Use it with faults that pause no node. It adds a stall that outlasts those 30 s.
import { setTimeout as sleep } from 'node:timers/promises';
import { ofAll as known } from '../faults/faults.js';
import { operations } from '../protocol/actions.js';
import { within } from '../record/courier.js';
import { now } from '../record/log.js';

/** With a second for the node's round of review, and one for the recorder, which is busy. */
const DUE_MILLIS = 32_000;
const GIVING_UP_MILLIS = 45_000;
const STALL_MILLIS = 35_000;
const PAUSE_MILLIS = 100;

export const ofAll = {
  async 'a long split'(scene) {
    const heal = known.split(scene);
    await sleep(STALL_MILLIS);
    return heal;
  },
};

export async function beside({ recorder: { client, courier, crowd, log }, random }, isOver) {
  const member = await crowd.enrol();
  const old = () => random.pick(courier.settled);
  const requests = {
    submit(node, action = courier.sign(member, operations.transfer(crowd.members[0].account, 1))) {
      log.add('action', { id: action.id, account: action.account });
      return client.submit(node, action, random.chance(0.3));
    },
    resubmit: (node) => client.submit(node, old().action, true),
    receipt: (node) => client.fetchReceipt(node, old().action.id),
    read: (node) => client.read(node, 'accounts', member.account, client.highest.position + random.below(100)),
    stateHash: (node) => client.stateHash(node, client.highest.position + random.below(100)),
    entryAt: (node) => client.entryAt(node, old().position),
    entryOf: (node, { signer, number } = old()) => client.entryOf(node, signer, number),
  };
  const asked = [];
  for (; !isOver(); await sleep(PAUSE_MILLIS)) {
    const [request, node, started] = [random.pick(Object.keys(requests)), courier.anyNode(), now()];
    asked.push(within(GIVING_UP_MILLIS, requests[request](node)).then((answer) => log.add('timed', { node, request, millis: now() - started, got: answer?.code ?? answer?.kind })));
  }
  await Promise.all(asked);
}

export const checks = {
  'P6 each request gets its reply in time': (history) => history.honest('timed').filter(({ millis, got }) => millis > DUE_MILLIS && got !== 'connection-lost'),
};
