// Promises 110, 111 and 113. Beside the faults a co-op's mirror is killed again and again, and its webhook's receiver fails one call in four.
// Whenever it lies dead, the lines that it has from the feed must be those of the final order, and so must its balances. At the end all lines must,
// and the receiver must have heard of each payment. It needs `sqlite3`, and goes well with `late-disks`.
import { execFile } from 'node:child_process';
import { createServer } from 'node:http';
import { json } from 'node:stream/consumers';
import { setTimeout as sleep } from 'node:timers/promises';
import { isDeepStrictEqual, promisify } from 'node:util';
import { Books } from '../check/books.js';
import { ISSUED, PAID, RECEIVED } from '../protocol/lines.js';
import { Random } from '../random.js';
import { Folder } from '../record/folder.js';
import { comesTrue } from '../trials.js';

const LIFE_MILLIS = [8_000, 40_000];
const CATCHING_UP_MILLIS = 120_000;
const FAILING_SHARE = 0.25;

let folder;
let words;
let events = [];
let isReceiverFailing = true;

const query = async (sql) => JSON.parse((await promisify(execFile)('sqlite3', ['-json', '-cmd', '.timeout 4000', folder.path('mirror.db'), sql], { maxBuffer: 1e9 })).stdout || '[]');

/** Gives the function that kills it. */
function start(log) {
  let command;
  const ended = folder.run(words, (started) => (command = started)).then(({ code, said }) => code !== null && log.announce('died', { node: 'mirror', code, said }));
  const kill = () => command.kill('SIGKILL');
  process.on('exit', kill);
  return () => (kill(), ended);
}

async function noteBooks(log, isWhole) {
  const [{ position }] = await query('select position from mirror');
  const accounts = await query('select account, balance, since_position as since, left_position as until from accounts');
  log.add('mirrored', { position, isWhole, accounts, lines: await query('select account, position, change from lines order by position') });
}

export async function beside({ federation, recorder: { crowd, log }, spareAddress, seed }, isOver) {
  const [random, lives] = [new Random(seed, 'receiver'), new Random(seed, 'mirror')];
  createServer(async (request, response) => {
    const call = await json(request).catch(() => null);
    if (!call || (isReceiverFailing && random.chance(FAILING_SHARE))) return response.writeHead(500).end();
    for (const event of call.events) {
      if (event.type === 'rescue') events = events.filter(({ position }) => position <= event.position);
      if (event.type === 'line') events.push({ account: parseInt(event.account), position: Number(event.position), change: Number(event.change) });
    }
    response.end();
  }).listen(spareAddress(2).split(':')[1], '127.0.0.1');
  folder = new Folder(federation, 'mirror', crowd.steward);
  words = ['mirror', '--coop', 0, '--webhook', `http://${spareAddress(2)}`];
  while (!isOver()) {
    const kill = start(log);
    for (const due = Date.now() + lives.between(...LIFE_MILLIS); Date.now() < due && !isOver(); ) await sleep(100);
    await kill();
    if ((await query("select name from sqlite_master where name = 'mirror'")).length > 0) await noteBooks(log, false);
  }
}

export async function afterwards({ recorder: { crowd, log } }) {
  isReceiverFailing = false;
  const kill = start(log);
  const { position } = await crowd.probe();
  const isLevel = await comesTrue(CATCHING_UP_MILLIS, async () => events.at(-1)?.position >= position && (await query('select 1 from pending')).length === 0);
  await kill();
  await noteBooks(log, true);
  const keptTexts = await query(`select post from posts where post in (${crowd.erased.map(({ post }) => post)}) and text <> ''`);
  log.announce('mirrorEnded', { isLevel, keptTexts, heard: events.length });
  log.add('heard', { position, events });
}

const changeOf = ({ flow, amount }) => ({ [PAID]: -amount, [RECEIVED]: amount, [ISSUED]: amount })[flow] || 0;

export const checks = {
  *"a mirror's lines and balances are those of its position"(history) {
    const books = new Books(history.order);
    const restarts = history.chain.filter(({ nextRoster, rulingId, ruledAgainst }) => nextRoster && rulingId && ruledAgainst.length === 0);
    for (const { at, position, isWhole, accounts, lines } of history.isWhole ? history.all('mirrored') : []) {
      // Until it has heard of a rescue, it may hold what that gave up.
      if (position > history.position || (!isWhole && restarts.some((restart) => position >= restart.position))) continue;
      for (const { account, balance, since, until } of accounts) {
        const truth = books.lines(account, 0, until ?? position).map((line) => ({ account, position: line.position, change: changeOf(line) }));
        const isDue = (line) => line.account === account && (isWhole || line.position > since);
        if (!isDeepStrictEqual(lines.filter(isDue), truth.filter(isDue))) yield { at, position, account, lines: lines.filter(isDue).length, expected: truth.filter(isDue).length };
        if ((isWhole || balance !== null) && balance !== truth.reduce((sum, { change }) => sum + change, 0)) yield { at, position, account, balance };
      }
    }
  },

  'a mirror catches up, and keeps no erased text': (history) => history.all('mirrorEnded').filter(({ isLevel, keptTexts }) => !isLevel || keptTexts.length > 0),

  *'a webhook hears of every payment, and of no other'(history) {
    const books = new Books(history.order);
    for (const { position, events } of history.all('last').length > 0 ? history.all('heard') : []) {
      const heard = new Set(events.map((event) => `${event.account} ${event.position}`));
      yield* events.filter((event) => !books.lines(event.account, event.position - 1, event.position).some((line) => changeOf(line) === event.change));
      for (const { account, since, until } of history.all('mirrored').at(-1).accounts) {
        const due = books.lines(account, Math.max(since, events[0]?.position ?? 0), Math.min(until ?? position, position));
        yield* due.filter((line) => changeOf(line) !== 0 && !heard.has(`${account} ${line.position}`)).map((unheard) => ({ account, unheard }));
      }
    }
  },
};
