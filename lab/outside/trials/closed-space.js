// Promise 82. Beside the faults, two members post to a closed space through the TypeScript library, which needs `npm ci` in web/. A third is invited
// and expelled, again and again, and keeps all that their device has learnt. They must read what is posted while they are in, and nothing else.
// No node's or archive's file may hold a text.
import { execFile } from 'node:child_process';
import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { seedOf } from '../protocol/actions.js';
import { loadLibrary } from './library.js';

const PAUSE_MILLIS = 1_500;
const trying = { patienceMillis: 120_000 };
const secret = randomBytes(16).toString('hex');

export async function beside({ federation, recorder: { crowd, log }, random }, isOver) {
  const { Client, ClosedSpace, Member, SigningKey, queries } = await loadLibrary(federation);
  const client = new Client({ network: federation.network, nodes: federation.access.addresses });
  const enrol = async () => crowd.enrol().then(({ account, keys }) => new Member(client, BigInt(account), new SigningKey(seedOf(keys))));
  const [admin, author, guest] = await Promise.all([enrol(), enrol(), enrol()]);
  const act = async (member, operation) => (await member.act(operation, trying)).receipt.inclusion;
  await sleep(PAUSE_MILLIS);
  const space = (await act(admin, { kind: 'createClosedSpace', name: 'Board', showsPast: false })).outcome.created;
  const letIn = (member) => act(admin, { kind: 'invite', space, member: member.account }).then(() => act(member, { kind: 'join', space }));
  await letIn(author);
  const [authors, guests] = [author, guest].map((member) => new ClosedSpace(member, space, trying));
  const comeAndGo = async () => {
    for (let isIn = true; !isOver(); isIn = !isIn) {
      const { position } = await (isIn ? letIn(guest) : act(admin, { kind: 'expel', space, member: guest.account, bans: false }));
      log.add('guest', { isIn, position: Number(position) });
      await sleep(random.between(2 * PAUSE_MILLIS, 6 * PAUSE_MILLIS));
    }
  };
  const post = async () => {
    for (; !isOver(); await sleep(random.below(PAUSE_MILLIS))) {
      const { position, outcome } = (await authors.post(Buffer.from(secret))).receipt.inclusion;
      if (outcome.verdict !== 'done') continue;
      const { text } = await guests.open((await client.read(queries.post(outcome.created), trying)).value);
      log.add('sealedPost', { position: Number(position), isRead: text !== undefined && Buffer.from(text).toString() === secret });
    }
  };
  await Promise.all([comeAndGo(), post()]);
}

export async function afterwards({ federation, machines, archive, recorder: { log } }) {
  const folders = [archive.folder, ...machines.map(({ id }) => federation.path(`coop${id}`))];
  const { stdout } = await promisify(execFile)('grep', ['-rlF', secret, ...folders]).catch((nothingFound) => nothingFound);
  log.announce('sealedTextsSought', { foundIn: stdout });
}

export const checks = {
  *'only its members read a closed space'(history) {
    const wasIn = (post) => history.all('guest').findLast(({ position }) => position < post.position)?.isIn ?? false;
    yield* history.all('sealedPost').filter((post) => post.isRead !== wasIn(post));
    yield* history.all('sealedTextsSought').filter(({ foundIn }) => foundIn !== '');
    if (new Set(history.all('sealedPost').map(wasIn)).size < 2) yield 'the guest was always in, or always out';
  },
};
