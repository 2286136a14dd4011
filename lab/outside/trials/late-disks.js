// Rescues that give blocks up, among them the ends of epochs. Other clients make those blocks, out of the recorder's sight, so it must never be shown any of them.
// Then all machines go back to a backup, but for as many as may be faulty, whose disks turn up after the rescue. Those lose power while they go back, and are needed next.
// They must list every action that was given up. A member whose TypeScript library holds a lost receipt must learn that, and pay again.
// Use a seed without the bit 2, on Linux, after `npm ci` in web/. In the control the late disks keep their power.
import { readFileSync, readdirSync, writeFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { changes, operations, seedOf } from '../protocol/actions.js';
import { Trust } from '../protocol/trust.js';
import { Client } from '../record/client.js';
import { Council } from '../record/council.js';
import { Courier } from '../record/courier.js';
import { Log } from '../record/log.js';
import { allServe, tolerated } from '../trials.js';
import { loadLibrary } from './library.js';
import { rescue } from './rescue.js';

const [IN_SIGHT, OUT_OF_SIGHT] = ['127.0.0.1', '127.0.0.2'];
const PAYMENTS = 40;
const PATIENCE_MILLIS = 100_000;

const hidden = (address) => address.replace(IN_SIGHT, OUT_OF_SIGHT);

function moveClientPort(machine, from, to) {
  writeFileSync(machine.path('node.conf'), readFileSync(machine.path('node.conf'), 'utf8').replace(`api = ${from}`, `api = ${to}`));
}

const endEpochs = async (count, council, { federation, random, machines }) => {
  for (let left = count; left > 0; left--) await council.decide(() => changes.replace(federation.candidate(random.pick(machines).id)));
};

/** Gives the receipts, once every late disk holds them. */
async function makeDoomedBlocks(scene, late, payer, round) {
  const { federation, random } = scene;
  const { genesis, addresses, operatorKeys } = federation.access;
  const client = new Client(addresses.map(hidden), new Trust(genesis), new Log(federation.path(`doomed${round}.jsonl`)));
  const courier = new Courier(client, random);
  const pay = () => courier.perform(payer, operations.transfer(0, 1));
  const receipts = [await pay()];
  await endEpochs(random.between(1, 2), new Council(courier, operatorKeys), scene);
  while (receipts.length < PAYMENTS) receipts.push(await pay());
  for (const { id } of late) while (!((await client.status(id)).position >= receipts.at(-1).position)) await sleep(100);
  return receipts;
}

/** Its client reaches the nodes in both histories. */
async function libraryMember({ federation, recorder }) {
  const [library, { account, keys }, { addresses }] = [await loadLibrary(federation), await recorder.crowd.enrol(), federation.access];
  const client = new library.Client({ network: federation.network, nodes: [...addresses.map(hidden), ...addresses] });
  const member = new library.Member(client, BigInt(account), new library.SigningKey(seedOf(keys)));
  const pay = async () => (await member.act({ kind: 'transfer', recipient: 0n, amount: 1n, reference: '' }, { patienceMillis: PATIENCE_MILLIS })).receipt;
  return { client, pay };
}

async function listGivenUp(federation, machine) {
  const files = readdirSync(machine.path('data')).filter((name) => name.startsWith('given-up-'));
  return (await Promise.all(files.map((name) => federation.commons('rescue', 'given-up', machine.path(`data/${name}`), '--network', federation.network)))).join('');
}

export async function trouble(scene) {
  const { machines, federation, recorder, random, seconds, isControl } = scene;
  const killAll = () => Promise.all(machines.map((machine) => machine.kill()));
  for (let round = 0, end = Date.now() + 1_000 * seconds; Date.now() < end; round++) {
    await sleep(random.between(3_000, 8_000));
    const [payer, member] = await Promise.all([recorder.crowd.enrol(), libraryMember(scene)]);
    const shuffled = random.shuffled(machines);
    const [late, rescuers] = [shuffled.slice(0, tolerated(scene)), shuffled.slice(tolerated(scene))];
    recorder.log.announce('fault', { fault: 'late disks', nodes: late.map(({ id }) => id) });
    await killAll();
    await Promise.all(rescuers.map((machine) => machine.backUp()));
    for (const machine of machines) {
      moveClientPort(machine, IN_SIGHT, OUT_OF_SIGHT);
      machine.start();
      moveClientPort(machine, OUT_OF_SIGHT, IN_SIGHT);
    }
    const doomed = makeDoomedBlocks(scene, late, payer, round);
    await recorder.expect('the doomed blocks are made', doomed);
    const lost = await member.pay();
    await killAll();

    await Promise.all(rescuers.map((machine) => machine.rollBack()));
    await rescue(scene, rescuers, `rescue${round}`);
    // Every second time the late disks run from the first moment. Otherwise they meet other epochs of their own numbers.
    if (round % 2 === 1) late.forEach((machine) => machine.start());
    await allServe({ recorder, machines: rescuers });
    await recorder.expect('epochs end', endEpochs(random.between(0, 2), recorder.council, scene));
    await Promise.all(late.map(async (machine) => {
      machine.start();
      for (let left = isControl ? 0 : 3; left > 0; left--) await sleep(random.between(2_000, 7_000)).then(() => machine.losePower()).then(() => machine.start());
    }));
    await allServe(scene);

    const kept = await member.pay();
    recorder.log.announce('wentOver', { isRight: member.client.isGivenUp(lost.block) && !member.client.isGivenUp(kept.block) });

    const resting = rescuers.slice(0, late.length);
    await Promise.all(resting.map((machine) => machine.losePower()));
    await recorder.expect('the late disks help to give a receipt', recorder.crowd.probe());
    resting.forEach((machine) => machine.start());
    await allServe(scene);
    for (const machine of late) {
      const listed = await listGivenUp(federation, machine);
      const unlisted = (await doomed).map(({ position }) => position).filter((position) => !listed.includes(`Position ${position}: ${payer.account}-`));
      recorder.log.announce('givenUp', { node: machine.id, unlisted });
    }
  }
}

export const checks = {
  'P1 a late disk lists what a rescue gave up': (history) => history.all('givenUp').filter(({ unlisted }) => unlisted.length > 0),
  'P1 the library tells which receipts a rescue gave up': (history) => history.all('wentOver').filter(({ isRight }) => !isRight),
};
