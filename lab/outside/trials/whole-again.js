// "Until it has every block and post that is not released, a node is not back." With the archive stopped, each node in turn needs a snapshot, and is
// struck again while it fills in, over slow links. Once /ready says 200 it must by itself give every such block and post, and their receipts and statements.
// Use an odd seed, and `posts`. In the control it is not struck again.
import { setTimeout as sleep } from 'node:timers/promises';
import { ofOne } from '../faults/faults.js';
import { now } from '../record/log.js';
import { comesTrue, forEach, insist } from '../trials.js';

const DELAY_MILLIS = 60;
const AWAY_MILLIS = 6_000;
const FILLING_MILLIS = 20_000;
const POSTS_PER_PAGE = 256;
const LINES_PER_PAGE = 3_000;
const [RECEIPTS, STATEMENTS] = [100, 5];
/** With a snapshot every 16 blocks, a node knows only the last 4,096 blocks' actions by their ids. */
const RECENT_ACTIONS = 3_000;

let archivedPosition;

const blows = {
  kill: (machine) => machine.kill().then(() => machine.start()),
  'power loss': (machine) => machine.losePower().then(() => machine.start()),
  'power loss, for long': (machine) => machine.losePower().then(() => sleep(AWAY_MILLIS)).then(() => machine.start()),
  'pause, for long': (machine) => (machine.pause(), sleep(2 * AWAY_MILLIS).then(() => machine.resume())),
};

async function untilReady(address) {
  while (!(await fetch(`http://${address}/ready`).then(({ ok }) => ok, () => false))) await sleep(50);
}

export async function stopArchive({ archive, recorder }) {
  await archive.kill().then(() => sleep(1_000));
  archivedPosition = recorder.client.highest.position;
}

async function search(node, { height, position }, { recorder: { client, courier, log }, random }) {
  const { released } = (await courier.read('governance')).archives;
  const demand = async (what, ask, isGood) => {
    const { answer, said } = await insist([node], 0, ask, isGood);
    if (!answer) log.add('lacking', { node, ...what, said });
    return answer;
  };
  const is = (wanted) => ({ kind }) => kind === wanted;
  const pages = Math.floor(((await client.page(node, 2 ** 20)).posts ?? 0) / POSTS_PER_PAGE) - 1;
  await forEach(Array(Math.max(0, pages)).keys(), 1, (page) => page < released.pages || demand({ page }, () => client.page(node, page), is('page')));
  for (let next = released.height + 1; next <= height; ) next += (await demand({ height: next }, () => client.blocks(node, next), ({ count }) => count > 0))?.count ?? 64;
  const settled = courier.settled.filter((each) => each.position <= position && each.position > archivedPosition).slice(-RECENT_ACTIONS);
  await forEach(Array.from({ length: RECEIPTS }, () => random.pick(settled)), 4, ({ action, position }) =>
    demand({ position }, () => client.fetchReceipt(node, action.id), is('receipt')));
  await forEach(Array.from({ length: STATEMENTS }, () => random.pick(settled)), 1, async ({ signer: account }) => {
    let chain = (await demand({ account }, () => client.read(node, 'accounts', account, position), is('read')))?.value.lines;
    while (chain?.position > archivedPosition) chain = (await demand({ account, upTo: chain.position }, () => client.lines(node, account, chain, LINES_PER_PAGE), is('lines')))?.before;
  });
  log.announce('searched', { node, height, pages, released });
}

export async function searchOnceReady({ id }, scene) {
  const { recorder } = scene;
  const { highest, addresses } = recorder.client;
  await recorder.expect('it is ready', recorder.untilWell(id).then(() => untilReady(addresses[id])));
  await search(id, highest, scene);
}

export async function trouble(scene) {
  const { machines, archive, switchboard, recorder, random, seconds, isControl } = scene;
  const { client, log } = recorder;
  await stopArchive(scene).then(() => sleep(15_000));
  for (let turn = 0, end = now() + 1_000 * seconds; now() < end; turn++) {
    const machine = machines[turn % machines.length];
    const fault = random.pick(['empty disk', 'old disk, unannounced', 'power loss']);
    log.announce('fault', { fault, node: machine.id });
    const [start, speedUp] = [await ofOne[fault](machine, scene), switchboard.delay((from, to) => ([from, to].includes(machine.id) ? DELAY_MILLIS : 0))];
    await sleep(AWAY_MILLIS).then(start);
    for (let left = isControl ? 0 : random.between(1, 2); left > 0; left--) {
      if (!(await comesTrue(FILLING_MILLIS, async () => (await client.status(machine.id)).phase === 'filling in'))) break;
      const blow = random.pick(Object.keys(blows));
      log.announce('fault', { fault: `${blow}, while it fills in`, node: machine.id });
      await blows[blow](machine);
      await sleep(500);
    }
    speedUp();
    await searchOnceReady(machine, scene);
  }
  archive.start();
}

export const checks = { 'P1 a node that is ready has all that is not released': (history) => history.all('lacking') };
