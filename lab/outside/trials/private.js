// The nodes are private, as they are shipped, and the recorder reads as a trusted reader. Beside the faults a stranger, a false claimant and another member ask every node
// for what is not theirs, and must never get it: not from one that starts, lags or catches up either. In the control the nodes are open.
import { setTimeout as sleep } from 'node:timers/promises';
import { keyPair } from '../protocol/actions.js';
import { Client } from '../record/client.js';
import { within } from '../record/courier.js';

const GAP_MILLIS = 300;
const PATIENCE_MILLIS = 2_000;
export const UNLOGGED = { add: (kind, fields) => ({ kind, ...fields }) };

const reader = { account: 0, keys: keyPair() };

export const settings = [`reading = ${process.argv.includes('--control') ? 'open' : 'private'}`, `trusted-readers = ${reader.keys.key.toString('hex')}`];

export function install({ federation }) {
  federation.reader = reader;
}

export async function beside({ recorder: { client, courier, crowd, log }, random }, isOver) {
  const { account } = crowd.members[100];
  const { lines } = await courier.read('accounts', account);
  const askers = { stranger: undefined, claimant: { account, keys: keyPair() }, member: await crowd.enrol() };
  const questions = {
    account: (asker, node) => asker.read(node, 'accounts', account, random.pick([0, client.highest.position])),
    statement: (asker, node) => asker.lines(node, account, lines, 10),
    position: (asker, node) => asker.entryAt(node, lines.position),
    number: (asker, node) => asker.entryOf(node, account, 0),
    blocks: (asker, node) => asker.blocks(node, random.between(1, client.highest.height)),
    stateHash: (asker, node) => asker.stateHash(node, client.highest.position),
  };
  await Promise.all(Object.entries(askers).flatMap(([who, identity]) => {
    const asker = new Client(client.addresses, client.trust, UNLOGGED, identity);
    return client.nodes.map(async (node) => {
      for (; !isOver(); await sleep(GAP_MILLIS)) {
        const [what, ask] = random.pick(Object.entries(questions));
        const answer = await within(PATIENCE_MILLIS, ask(asker, node));
        if (answer) log.add('pried', { node, who, what, got: answer.kind, code: answer.code });
      }
    });
  }));
}

export const checks = {
  *"a private node shows nobody another's affairs"(history) {
    yield* history.honest('pried').filter(({ got }) => got !== 'problem');
    if (!history.all('pried').some(({ code }) => code === 'forbidden')) yield 'nobody was ever refused';
  },
};
