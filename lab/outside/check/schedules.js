// Schedules and held credits as docs/MEMBERS.md gives them. The recorder's are short, their payers are members, and no row names a debt.
import { isDeepStrictEqual } from 'node:util';
import { sha256, text } from '../protocol/encoding.js';
import { rowsOf } from '../protocol/proofs.js';
import { folded } from './names.js';

export const SCHEDULE_VERDICTS = { 111: 'no such schedule', 112: 'too early', 113: 'lapsed', 114: 'not approved', 115: 'no such escrow' };

export const dayOf = (time) => Math.floor(time / 86_400_000);

const idOf = ({ encoded }) => sha256(text('commons/schedule/1'), encoded);
const keyOf = (account, name, row = 0) => [account, folded(name), row].join();
const payersOf = ({ legs }) => [...new Set(legs.map(({ payer }) => payer))];

export class Schedules {
  #model;
  #isShort;
  /** Each gives an id: by its owner and name, and by each payer and name. */
  #open = new Map();
  #paid = new Map();
  #held = new Map();

  constructor(model, isShort) {
    this.#model = model;
    this.#isShort = isShort;
  }

  proposeSchedule({ signer, schedule, block }) {
    const key = keyOf(schedule.owner, schedule.name);
    return {
      objections: {
        'no vote': signer !== schedule.owner,
        'already paid': this.#paid.get(key) === idOf(schedule),
        'run differs': [this.#open, this.#paid].some((ids) => ids.has(key) && ids.get(key) !== idOf(schedule)),
        lapsed: dayOf(block.time) > schedule.lastDay,
      },
      effect: () => this.#open.set(key, idOf(schedule)),
    };
  }

  approveSchedule({ signer, signedBy, account, schedule, credits, block }) {
    const mandate = { kind: 'forRun', key: signedBy, name: schedule.name, rowCount: schedule.rowCount, root: idOf(schedule), credits };
    return {
      objections: { 'no vote': signer !== account, ...this.#whyGone(schedule), lapsed: dayOf(block.time) > schedule.lastDay },
      effect: () => this.#approvalOf(account, schedule) ?? this.#model.account(account).access.carry({ kind: 'grant', mandate }),
    };
  }

  cancelSchedule({ signer, account, schedule, block }) {
    const hasSay = dayOf(block.time) > schedule.lastDay || (signer === account && payersOf(schedule).includes(account));
    return { objections: { 'no vote': !hasSay, ...this.#whyGone(schedule) }, effect: () => this.#end(schedule) };
  }

  sendSchedule(operation) {
    const { schedule, block } = operation;
    const [rows, payers, { name, secret }] = [rowsOf({ operation }), payersOf(schedule), schedule];
    const shareOf = (payer) => rows.filter((row) => row.payer === payer).reduce((sum, { amount }) => sum + amount, 0);
    const account = (number) => this.#model.account(number);
    return {
      objections: {
        ...this.#whyGone(schedule),
        'too early': dayOf(block.time) < schedule.firstDay,
        lapsed: dayOf(block.time) > schedule.lastDay,
        'not approved': payers.some((payer) => !(this.#approvalOf(payer, schedule)?.credits >= shareOf(payer))),
        'payer locked': payers.some((payer) => account(payer).isFrozen || this.#model.accessOf(payer, block.time).isLocked),
        'payer short': payers.some((payer) => this.#isShort(account(payer), shareOf(payer))),
      },
      effect: () => {
        for (const [row, { payer, recipient, amount, reference = '', hold }] of rows.entries()) {
          account(payer).balance -= amount;
          if (hold) this.#held.set(keyOf(payer, name, row), { name, row, payer, recipient, amount, reference, hold, secret });
          else account(recipient).balance += amount;
          this.#paid.set(keyOf(payer, name), idOf(schedule));
        }
        this.#end(schedule);
      },
    };
  }

  settleEscrow({ signer, account, payout: { escrow, releases, amount }, block }) {
    const [key, hasLapsed] = [keyOf(escrow.payer, escrow.name, escrow.row), dayOf(block.time) > escrow.hold.lastDay];
    const decides = signer === account && [releases ? escrow.payer : escrow.recipient, escrow.hold.arbiter].includes(account);
    return {
      objections: {
        'no such escrow': !isDeepStrictEqual(this.#held.get(key), escrow),
        'no vote': !hasLapsed && !decides,
        lapsed: hasLapsed && (releases || amount < escrow.amount),
      },
      effect: () => {
        this.#model.account(releases ? escrow.recipient : escrow.payer).balance += amount;
        if (amount < escrow.amount) this.#held.set(key, { ...escrow, amount: escrow.amount - amount });
        else this.#held.delete(key);
      },
    };
  }

  #whyGone(schedule) {
    const key = keyOf(schedule.owner, schedule.name);
    const isPaid = this.#paid.get(key) === idOf(schedule);
    return { 'already paid': isPaid, 'no such schedule': !isPaid && this.#open.get(key) !== idOf(schedule) };
  }

  #approvalOf(payer, schedule) {
    return this.#model.account(payer).access.mandates.find(({ root }) => root === idOf(schedule));
  }

  #end(schedule) {
    this.#open.delete(keyOf(schedule.owner, schedule.name));
    for (const payer of payersOf(schedule)) {
      if (this.#approvalOf(payer, schedule)) this.#model.account(payer).access.carry({ kind: 'cancel', name: schedule.name });
    }
  }
}
