// A node remembers good signatures, and answers copies cheaply. So it is sent each action's twins, altered in every byte, and true copies on several connections.
import { setTimeout as sleep } from 'node:timers/promises';
import { operations } from '../protocol/actions.js';
import { bytes, join, octet, sha256 } from '../protocol/encoding.js';
import { Random } from '../random.js';
import { Client } from '../record/client.js';
import { Connection } from '../record/connection.js';
import { within } from '../record/courier.js';

const [SUBMIT, REPEAT] = [1, 7];
const CONNECTIONS = 6;
const COPIES = 4;
const ACTIONS_AT_ONCE = 5;
/** A node answers within 30 s, and a paused one later. */
const ANSWER_MILLIS = 90_000;
const NOT_SENT = { reply: { code: 'not-sent' } };
const NO_SECOND_ANSWER = /an earlier request/;

const tally = {};
const count = (what) => (tally[what] = (tally[what] ?? 0) + 1);

/** They follow it closely, so that most are judged while its number is still free. */
async function sendTwins({ client, courier, log }, action, node, random) {
  const connection = new Connection(client.addresses[node], client.trust, { header() {}, unproved: (why) => log.add('unproved', { node, why }) });
  const send = (encoded) => (connection.isClosed ? NOT_SENT : within(ANSWER_MILLIS, connection.ask(join(octet(random.pick([SUBMIT, REPEAT])), bytes(encoded)))));
  const delivery = courier.deliver(action);
  send(action.encoded);
  await sleep(random.below(30));
  await Promise.all([...action.encoded.keys()].map(async (place) => {
    const encoded = Buffer.from(action.encoded);
    encoded[place] ^= 1 << random.below(8);
    // An altered form may cost its connection, so the envelope's twins have their own.
    const alone = place < action.encoded.length - 64 && new Connection(client.addresses[node], client.trust, { header() {}, unproved() {} });
    log.add('action', { id: sha256(encoded), account: action.account, flaw: 'a twin' });
    const answer = await (alone ? within(ANSWER_MILLIS, alone.ask(join(octet(SUBMIT), bytes(encoded)))) : send(encoded));
    const said = answer?.reply.code ?? answer?.reply.kind ?? 'nothing';
    count(`twin: ${said}`);
    if (['receipt', 'nothing'].includes(said)) log.announce('twinMisjudged', { node, place, said });
  }));
  await delivery;
}

/** All connections use the same tags, each for other actions. A client proves each receipt for the action that it has sent. */
function sendCopies({ courier, log }, clients, actions, node, random) {
  actions.forEach(({ id, account }) => log.add('action', { id, account }));
  const sendOne = async (client, action) => {
    const copy = () => sleep(random.below(600)).then(() => within(ANSWER_MILLIS, client.submit(node, action, random.chance(0.8))));
    const answers = await Promise.all(Array.from({ length: COPIES }, copy));
    const said = answers.map((answer) => (NO_SECOND_ANSWER.test(answer?.detail) ? 'left to the earlier' : (answer?.code ?? answer?.kind ?? 'nothing')));
    said.forEach((each) => count(`copy: ${each}`));
    if (said.includes('nothing') || said.every((each) => each === 'left to the earlier')) log.announce('copiesUnanswered', { node, id: action.id, said });
  };
  return Promise.all(clients.flatMap((client) => actions.map((action) => sendOne(client, action)))).then(() => Promise.all(actions.map((action) => courier.deliver(action))));
}

export async function beside({ recorder, seed }, isOver) {
  const { client, courier, crowd, log } = recorder;
  const random = new Random(seed, 'twins');
  // The record holds each header once. A receipt names its block, which is held against the final order.
  const withoutHeaders = { add: (kind, entry) => kind === 'header' || log.add(kind, entry) };
  const clients = Array.from({ length: CONNECTIONS }, () => new Client(client.addresses, client.trust, withoutHeaders));
  const payment = () => courier.sign(random.pick(crowd.members), operations.transfer(random.pick(crowd.members).account, 1));
  const rounds = [];
  for (; !isOver(); await sleep(3_000)) {
    rounds.push(sendTwins(recorder, payment(), courier.anyNode(), random));
    rounds.push(sendCopies(recorder, clients, Array.from({ length: ACTIONS_AT_ONCE }, payment), courier.anyNode(), random));
  }
  await Promise.all(rounds);
  log.announce('twinsAndCopies', tally);
}

export const checks = {
  'no altered twin gets a receipt': (history) => history.all('twinMisjudged'),
  'each connection gets a full answer for its copies': (history) => history.all('copiesUnanswered'),
};
