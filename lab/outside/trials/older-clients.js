// With `from-older` or `mixed-releases`. The command and the TypeScript library of the release that FOUNDED_BY names pay, verify and read, all through the upgrade
// and once more at the end. It needs `npm ci` in web/.
import { setTimeout as sleep } from 'node:timers/promises';
import { changes, seedOf } from '../protocol/actions.js';
import { Folder, nameOf } from '../record/folder.js';
import { loadLibrary } from './library.js';

const CREDITS = 1_000_000;
const PATIENCE_SECONDS = 120;
const PAUSE_MILLIS = 4_000;
const DONE = 0;

let payOnce;

export const install = ({ federation }) => federation.copyProgram(process.env.FOUNDED_BY, 'older-client');

async function commandOf(federation, payer, payee) {
  const folder = Object.assign(new Folder(federation, 'older-member', payer), { release: 'older-client' });
  const receipt = folder.path('last.receipt');
  const run = async (...words) => {
    const { code, said } = await folder.run(words);
    if (code !== 0) throw new Error(said);
  };
  return async (reference) => {
    await run('pay', nameOf(payee.account), 1, '--reference', reference, '--public', '--as', 'me', '--receipt', `${receipt}-${reference}`, '--timeout', PATIENCE_SECONDS);
    await run('verify', `${receipt}-${reference}`);
    await run('balance', 'me', '--timeout', PATIENCE_SECONDS);
  };
}

async function libraryOf(federation, payer, payee) {
  const { Client, Member, SigningKey, queries } = await loadLibrary(federation, `${process.env.FOUNDED_BY}/web`);
  const client = new Client({ network: federation.network, nodes: federation.access.addresses });
  const member = new Member(client, BigInt(payer.account), new SigningKey(seedOf(payer.keys)));
  const trying = { patienceMillis: 1_000 * PATIENCE_SECONDS };
  return async (reference) => {
    await member.act({ kind: 'transfer', recipient: BigInt(payee.account), amount: 1n, reference }, trying);
    await client.read(queries.account(BigInt(payer.account)), trying);
  };
}

export async function prepare({ federation, recorder: { crowd, council, log } }) {
  const [payee, ...payers] = await Promise.all([crowd.enrol(), crowd.enrol(), crowd.enrol()]);
  for (const { account } of payers) await council.decide(() => changes.issue(account, CREDITS));
  const clients = { command: await commandOf(federation, payers[0], payee), library: await libraryOf(federation, payers[1], payee) };
  let count = 0;
  payOnce = () => Promise.all(Object.entries(clients).map(([by, pay]) => {
    const reference = `older-${count++}`;
    return pay(reference).then(() => log.add('olderPaid', { by, reference }), (error) => log.announce('olderFailed', { by, reference, error: `${error}` }));
  }));
}

export async function beside(_, isOver) {
  for (; !isOver(); await sleep(PAUSE_MILLIS)) await payOnce();
}

export const afterwards = () => payOnce();

export const checks = {
  'P6 older clients pay, verify and read': (history) => history.all('olderFailed'),

  *'P3 what an older client has paid is paid once'(history) {
    for (const told of history.all('last').length > 0 ? history.all('olderPaid') : []) {
      const times = history.order.filter(({ action, verdict }) => verdict === DONE && action.operation.reference === told.reference).length;
      if (times !== 1) yield { ...told, times };
    }
  },
};
