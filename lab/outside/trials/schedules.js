// Promises 360 to 364. Every node's clock is set so that a day ends during the run. Groups of three swap and hold credits, while each of them
// races the others to send, cancel, release and return, with and without the right. The model judges every outcome, balance and line.
import { setTimeout as sleep } from 'node:timers/promises';
import { dayOf } from '../check/schedules.js';
import { operations, scheduleOf } from '../protocol/actions.js';

const SECONDS_LEFT = 70;
const GROUPS = 8;
const FUNDS = 200;
const DONE = 0;

export const settings = [];

let today;
let offsetMillis;

export function install() {
  today = dayOf(Date.now());
  offsetMillis = (today + 1) * 86_400_000 - Date.now() - 1_000 * SECONDS_LEFT;
  settings.push(`clock-offset-millis = ${offsetMillis}`);
}

function draw(group, name, random) {
  const [firstDay, lastDay] = random.pick([[0, today + 9], [0, today + 9], [0, today], [today + 1, today + 1], [today + 2, today + 2]]);
  const rows = Array.from({ length: random.between(1, 4) }, () => {
    const [payer, recipient, arbiter] = random.shuffled(group).map(({ account }) => account);
    const hold = random.chance(0.4) ? { lastDay, arbiter: random.pick([undefined, arbiter, recipient]) } : undefined;
    return { payer, recipient, amount: random.between(1, FUNDS / 3), hold };
  });
  return { owner: rows[0].payer, name, firstDay, lastDay, secret: random.below(2 ** 30), rows };
}

/** Gives what is then held. */
async function deal(courier, group, draft, random) {
  const { propose, approve, cancel, send } = scheduleOf(draft);
  const shareOf = ({ account }) => draft.rows.filter(({ payer }) => payer === account).reduce((sum, { amount }) => sum + amount, 0);
  const owner = group.find(({ account }) => account === draft.owner);
  await courier.perform(owner, propose);
  const sendings = await Promise.all(group.map(async (member) => {
    if (shareOf(member) > 0) await courier.perform(member, approve(member.account, shareOf(member)));
    if (random.chance(0.05)) await courier.perform(member, cancel(member.account));
    return courier.perform(member, send);
  }));
  if (!sendings.some(({ verdict }) => verdict === DONE)) return courier.perform(owner, cancel(owner.account)).then(() => []);
  return draft.rows.map((terms, row) => ({ ...terms, row, name: draft.name, secret: draft.secret })).filter(({ hold }) => hold);
}

/** Gives what is left of it. */
async function fightOver(courier, group, escrow, random) {
  const moved = await Promise.all(group.map(async (member) => {
    const amount = random.chance(0.7) ? escrow.amount : random.between(1, escrow.amount);
    const { verdict } = await courier.perform(member, operations.settleEscrow(member.account, escrow, random.chance(0.5), amount));
    return verdict === DONE ? amount : 0;
  }));
  return [{ ...escrow, amount: escrow.amount - Math.max(...moved) }].filter(({ amount }) => amount > 0);
}

export function beside({ recorder: { crowd, courier }, random }, isOver) {
  return Promise.all(Array.from({ length: GROUPS }, async (_, index) => {
    const group = await Promise.all([crowd.enrol(), crowd.enrol(), crowd.enrol()]);
    await Promise.all(group.map(({ account }, place) => courier.perform(crowd.members[100 + 3 * index + place], operations.transfer(account, FUNDS))));
    let held = [];
    for (let count = 0; !isOver(); count++) {
      held.push(...(await deal(courier, group, draw(group, `deal ${count}`, random), random)));
      const waits = ({ hold }) => hold.lastDay === today && dayOf(Date.now() + offsetMillis) === today;
      held = (await Promise.all(held.map((escrow) => (waits(escrow) ? [escrow] : fightOver(courier, group, escrow, random))))).flat();
      await Promise.all(group.map(({ account }) => courier.read('accounts', account)));
      await sleep(random.between(100, 1_000));
    }
  }));
}

export const checks = {
  *'schedules were sent and held credits paid out, on both days'(history) {
    for (const kind of ['sendSchedule', 'settleEscrow']) {
      const done = history.order.filter(({ action, verdict }) => action.operation.kind === kind && verdict === DONE);
      const days = new Set(done.map(({ block }) => dayOf(block.time)));
      if (days.size < 2) yield { kind, days: [...days] };
    }
  },
};
