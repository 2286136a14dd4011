// Promise 85. Beside the faults a steward sends invitations that soon lapse. Their keys try to pay, and then to take the account, early or late.
import { setTimeout as sleep } from 'node:timers/promises';
import { checks as usual } from '../check/checks.js';
import { changes, keyPair, operations } from '../protocol/actions.js';
import { within } from '../record/courier.js';

const LIFE_SECONDS = 2;
const PATIENCE_MILLIS = 3_000;

export async function beside({ recorder: { courier, council, crowd, log }, random }, isOver) {
  await council.decide(() => changes.issue(crowd.steward.account, 10_000));
  while (!isOver()) {
    const keys = keyPair();
    const { id, verdict, created } = await courier.perform(crowd.steward, operations.offerWithBalance(keys, LIFE_SECONDS, 1, 0, 'brought forward'));
    if (verdict !== 0) continue;
    const guest = { account: created - 1, keys, nextNumber: 0 };
    const [payment, taking] = [operations.transfer(crowd.steward.account, 1), operations.rotateKey(keyPair(), guest.account)].map((operation) => courier.sign(guest, operation));
    log.add('invited', { offer: id, payment: payment.id, taking: taking.id });
    courier.sendOnce(payment);
    await sleep(random.pick([0, random.below(1_500 * LIFE_SECONDS)]));
    await within(PATIENCE_MILLIS, courier.sendOnce(taking));
  }
}

export const checks = {
  *"P3 an invitation's key can only take the account, and only in time"(history) {
    const timeIfDone = (id) => (history.placeOf.get(id)?.verdict === 0 ? history.placeOf.get(id).block.time : undefined);
    yield* history.all('invited').filter(({ offer, payment, taking }) => timeIfDone(payment) || timeIfDone(taking) >= timeIfDone(offer) + 1_000 * LIFE_SECONDS);
    if (!history.all('invited').some(({ taking }) => timeIfDone(taking))) yield 'no invitation was taken';
  },

  /** A payment by an invitation's key is refused as `frozen`. */
  *'P7 nobody else is shut out'(history) {
    const payments = history.all('invited').map(({ payment }) => payment);
    for (const problem of usual['P7 nobody else is shut out'](history)) if (!payments.includes(problem.submitted)) yield problem;
  },
};
