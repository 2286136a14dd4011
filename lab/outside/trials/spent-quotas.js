// A vote leaves another co-op no room in any quota. Its members must still rotate keys, vote and halt, its operator govern, and its archive attest.
import { Archive } from '../faults/archive.js';
import { checks as usual } from '../check/checks.js';
import { changes, keyPair, motions, operations } from '../protocol/actions.js';
import { join, octet, varint } from '../protocol/encoding.js';
import { within } from '../record/courier.js';
import { comesTrue } from '../trials.js';

/** The recorder's own members are in the co-ops of seats 0 and 1. */
const SEAT = 2;
const DUE_MILLIS = 110_000;
/** A weight of 1, and nothing else. */
const NO_BUDGET = join(octet(6), varint(SEAT), varint(1), ...Array(7).fill(varint(0)));

let members;

export async function prepare({ federation, recorder: { council, courier, crowd, log }, archives, spareAddress }) {
  const stewardKeys = keyPair();
  const steward = { account: await council.appointSteward(stewardKeys, SEAT), keys: stewardKeys, nextNumber: 0 };
  const enrol = async (keys) => ({ account: (await courier.perform(steward, operations.enrol(keys))).created - 1, keys, nextNumber: 0 });
  members = await Promise.all(Array.from({ length: 5 }, () => enrol(keyPair())));
  const [archivist, , , ward, guardian] = members;
  await courier.perform(ward, operations.vote(ward.account, motions.appoint([guardian, crowd.members[150]], 2, 3_600)));
  archives.push(new Archive(federation, spareAddress(0), log, 'pauper'));
  await archives.at(-1).list(archivist, council);
  await council.decide(() => NO_BUDGET);
  log.add('pauper', { account: members[2].account });
}

export async function beside({ recorder: { client, council, courier, crowd, log } }) {
  const [archivist, rotator, founder, ward, guardian] = members;
  const attested = async () => (await courier.read('governance')).archives.listed.find(({ account }) => account === archivist.account).attested.height;
  const isDone = async (member, operation) => (await courier.perform(member, operation)).verdict === 0;
  const { height } = client.highest;
  const deeds = {
    'a new space is refused': () => comesTrue(DUE_MILLIS, async () => (await courier.sendOnce(courier.sign({ ...founder, nextNumber: 0 }, operations.createSpace('None', true)))).code === 'over-quota'),
    'a key is rotated': () => isDone(rotator, operations.rotateKey(keyPair(), rotator.account)),
    'a guardian votes, and a key halts': async () => (await isDone(guardian, operations.recover(ward.account, keyPair()))) && isDone(ward, operations.vote(ward.account, motions.halt())),
    'the operator governs': () => council.decide(() => changes.issue(crowd.members[0].account, 1)).then(() => true),
    'the archive attests': () => comesTrue(DUE_MILLIS, async () => (await attested()) > height),
  };
  await Promise.all(Object.entries(deeds).map(async ([deed, perform]) => log.announce('whileSpent', { deed, isDone: await within(DUE_MILLIS, perform()) })));
}

export const checks = {
  'P7 the reserve works when all is spent': (history) => history.all('whileSpent').filter(({ isDone }) => !isDone),

  *'P7 nobody else is shut out'(history) {
    for (const problem of usual['P7 nobody else is shut out'](history)) if (history.sent.get(problem.submitted).account !== history.all('pauper')[0].account) yield problem;
  },
};
