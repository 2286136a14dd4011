// At the end, what must be refused: a roster of three, the key of a convicted node, data folders that are not this node's to use, and altered receipts.
// Use four nodes, and a fault that leaves proof.
import { execFile } from 'node:child_process';
import { readFileSync, renameSync, rmSync, writeFileSync } from 'node:fs';
import { promisify } from 'node:util';
import { changes, keyPair, operations } from '../protocol/actions.js';

const [TOO_FEW_SEATS, KEY_DISGRACED] = [20, 25];
const STARTING_MILLIS = 30_000;
const ALTERED_RECEIPTS = 12;

let founders;

export function prepare({ federation, machines }) {
  founders = machines.map(({ id }) => federation.candidate(id));
}

async function proposals({ federation, recorder: { courier, log } }) {
  const { operators, convictions } = await courier.read('governance');
  const { seatId, account } = operators[0];
  const operator = { account, keys: federation.access.operatorKeys[seatId], nextNumber: (await courier.read('accounts', account)).used.at(-1) ?? 0 };
  const propose = async (what, change, refusal) => {
    const { verdict } = await courier.perform(operator, operations.propose(change));
    log.announce('tried', { what, isRefused: verdict === refusal, verdict });
  };
  await propose('a roster of three', changes.remove(1), TOO_FEW_SEATS);
  for (const candidate of founders.filter((each) => convictions.some(({ nodeKey }) => each.includes(nodeKey, 'hex')))) {
    await propose('a convicted key', changes.replace(candidate), KEY_DISGRACED);
  }
}

async function folders({ federation, machines: [machine, other], recorder }) {
  const start = async (what, complaint, data = 'data') => {
    writeFileSync(machine.path('tried.conf'), readFileSync(machine.path('relayed.conf'), 'utf8').replace(/^data = .*/m, `data = ${data}`));
    const { stderr } = await promisify(execFile)(federation.path('program/commons'), ['node', machine.path('tried.conf')], { timeout: STARTING_MILLIS }).catch((failure) => failure);
    recorder.log.announce('tried', { what, isRefused: complaint.test(stderr), said: stderr.slice(-200) });
  };
  await start('a folder in use', /is locked/);
  await Promise.all([machine.kill(), other.kill()]);
  await start("another seat's folder", /belongs to/, other.path('data'));
  const owner = machine.path('data/owner');
  renameSync(owner, `${owner}.true`);
  await start("nobody's folder", /no owner/);
  writeFileSync(owner, `node ${machine.id} of network ${'0'.repeat(64)}\n`);
  await start("another network's folder", /belongs to/);
  renameSync(`${owner}.true`, owner);
  writeFileSync(machine.path('data/version'), '999\n');
  await start("a later version's folder", /version 999/);
  rmSync(machine.path('data/version'));
  [machine, other].forEach((each) => each.start());
  await recorder.expect('they serve again', Promise.all([machine, other].map(({ id }) => recorder.untilWell(id))));
}

async function receipts({ federation, recorder: { log }, random }) {
  const code = (await federation.commons('key', 'new', 'clerk', '--dir', 'coop0')).match(/[0-9a-f]{200}/)[0];
  await federation.commons('roster', 'appoint-steward', code, '--as', 'operator', '--receipt', 'true.receipt', '--dir', 'coop0');
  const verify = (file, network = federation.network) => federation.commons('verify', file, '--network', network).catch(() => null);
  const truth = await verify('true.receipt');
  log.announce('verified', { truth });
  log.announce('tried', { what: "another network's receipt", isRefused: !(await verify('true.receipt', keyPair().key.toString('hex'))) });
  for (let left = ALTERED_RECEIPTS; left > 0; left--) {
    const bytes = readFileSync(federation.path('true.receipt'));
    const place = random.below(bytes.length);
    bytes[place] ^= 1;
    writeFileSync(federation.path('false.receipt'), bytes);
    const said = await verify('false.receipt');
    log.add('tried', { what: 'an altered receipt', place, isRefused: !said || said === truth, said });
  }
}

export async function afterwards(scene) {
  for (const step of [proposals, folders, receipts]) await step(scene);
}

export const checks = {
  'P2 what must be refused is': (history) => history.all('tried').filter(({ isRefused }) => !isRefused),
  'P1 a true receipt verifies offline': (history) => history.all('verified').filter(({ truth }) => !truth),
};
