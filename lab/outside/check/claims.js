// Invoices, months of rent and refunds, as docs/MEMBERS.md and the comment on protocol.claim give them. No record lasts 400 days, or has a rent with a long name.
import { fromHex, sha256, text } from '../protocol/encoding.js';
import { folded, openMonths } from './names.js';

export const CLAIM_VERDICTS = { 100: 'no such claim', 101: 'claim exists', 102: 'beyond claim', 103: 'too many claims', 106: 'unseen name', 107: 'cannot tell', 108: 'paid meanwhile' };
const [INVOICE, REFUND, FIRST_MONTH] = [0, 1, 2];
const [OFFERED, ACCEPTED, DECLINED] = [0, 1, 2];
const DAY_MILLIS = 86_400_000;

export const leftOf = ({ amount, paid, forgiven }) => amount - paid - forgiven;
export const codeIn = (made) => made >= 2 ** 52 && { debtorsPlace: (made % 2 ** 32) - 1, secret: Math.floor(made / 2 ** 32) % 2 ** 20 };
export const markOfName = (name) => sha256(text(folded(name))).slice(0, 16);
const isOpen = (claim) => leftOf(claim) > 0 && claim.consent !== DECLINED;
const nameOf = ({ creditor, debtor, name }) => [creditor, debtor, folded(name)].join();

export class Claims {
  /** By parties and name, and then by slot. */
  #written = new Map();
  /** The same slots, under each of their parties. */
  #byParty = new Map();
  #mandateOf;
  #settleMonth;
  #changed;

  /** The first gives the monthly payment of a debtor, a creditor and a name. The second is told of each month that is paid or forgiven, and the third of any claim that changes. */
  constructor(mandateOf, settleMonth, changed) {
    [this.#mandateOf, this.#settleMonth, this.#changed] = [mandateOf, settleMonth, changed];
  }

  /** As one of an account's lists must have them. */
  shown(list, account) {
    const isListed = ({ creditor, debtor, consent }) => (list === 'claims' ? creditor === account : debtor === account && (consent === ACCEPTED) === (list === 'debts'));
    return this.#of(account).filter(isOpen).filter(isListed).map(({ creditor, debtor, slot, name, amount, paid, forgiven, consent, day, secret }) =>
      [list === 'claims' ? debtor : creditor, slot, name, amount, paid, forgiven, consent, day, secret].join()).sort();
  }

  /** The open ones, with the months that nobody has touched, in the order in which they are paid. */
  open(named, time) {
    const [mandate, months] = [this.#mandateOf(named), openMonths(time)];
    const untouched = mandate ? this.#monthsOf(named.debtor, mandate, months.at(-1)) : [];
    return [...this.#slots(named).values(), ...untouched].filter(isOpen).sort((one, other) => one.slot - other.slot);
  }

  hasMonthOwed(creditor, debtor) {
    return this.#of(debtor).some((claim) => isOpen(claim) && claim.creditor === creditor && claim.debtor === debtor && claim.slot >= FIRST_MONTH);
  }

  month(named, month, time) {
    return month <= openMonths(time).at(-1) ? this.open(named, time).find(({ slot }) => slot === FIRST_MONTH + month) : undefined;
  }

  /** The same for a payment that names an invoice, a refund or a month, and what is paid of it. */
  paymentOf({ payer, debt, paid, amount }, time, isSettled) {
    const named = { creditor: debt.creditor, debtor: debt.debtor ?? payer, name: debt.name };
    const mandate = debt.kind === 'month' ? this.#mandateOf(named) : undefined;
    const slot = { invoice: INVOICE, refund: REFUND, month: FIRST_MONTH + debt.month }[debt.kind];
    const mayPay = (claim) => debt.kind !== 'invoice' || (claim.consent !== DECLINED && (claim.secret === debt.secret || (debt.secret === 0 && debt.debtor === payer)));
    const found = [this.#slots(named).get(slot) ?? (mandate && this.#monthsOf(payer, mandate, debt.month).find((month) => month.slot === slot))].filter((claim) => claim && mayPay(claim));
    const { isUnclaimed, objections, effect } = this.#paying(found.filter(isOpen), amount, found.some((claim) => !isOpen(claim)) || (debt.kind === 'month' && isSettled(debt.month)));
    const isOutOfTurn = mandate && debt.month > Math.max(mandate.nextMonth, openMonths(time).at(-1) + 1);
    return {
      paidSoFar: found[0]?.paid,
      objections: { ...objections, 'paid meanwhile': found.some((claim) => isOpen(claim) && claim.paid !== paid), 'no such claim': isUnclaimed && !mandate, 'not due': (isUnclaimed && mandate) || isOutOfTurn },
      effect,
    };
  }

  /** What stands against a payment under that name, and what it does to the claims. */
  payment(named, amount, time, isPaidUp) {
    const [owed, hasMandate] = [this.#payable(named, time), this.#mandateOf(named) !== undefined];
    const isPaid = owed.length === 0 && (isPaidUp || (!hasMandate && [...this.#slots(named).values()].some((claim) => claim.slot < FIRST_MONTH && claim.consent !== DECLINED)));
    const { isUnclaimed, objections, effect } = this.#paying(owed, amount, isPaid);
    return { isUnclaimed: isUnclaimed && !hasMandate, objections: { ...objections, 'not due': isUnclaimed && hasMandate }, effect };
  }

  /** Whether the two have a claim that a sealed transfer with those marks does not rule out. */
  hasBesides(creditor, debtor, marks) {
    const all = this.#of(debtor).filter((claim) => claim.creditor === creditor && claim.debtor === debtor);
    const open = all.filter(isOpen).length;
    return open > 64 || all.length - open > 256 || all.some(({ name, consent }) => consent !== DECLINED && !marks.includes(markOfName(name)));
  }

  left(named, time) {
    return this.#payable(named, time).reduce((sum, claim) => sum + leftOf(claim), 0);
  }

  leftInAll(named, time) {
    return this.#begun(named, time).reduce((sum, claim) => sum + leftOf(claim), 0);
  }

  #begun(named, time) {
    return this.open(named, time).filter(({ slot }) => slot <= FIRST_MONTH + openMonths(time).at(-1));
  }

  #payable(named, time) {
    const open = this.#begun(named, time);
    const [months, accepted] = [open.filter(({ slot }) => slot >= FIRST_MONTH), open.filter(({ consent }) => consent === ACCEPTED)];
    if (this.#mandateOf(named) !== undefined || months.length > 0) return months;
    return accepted.length > 0 ? accepted : open;
  }

  paymentByLink(named, secret, amount) {
    const found = [this.#slots(named).get(INVOICE)].filter((invoice) => invoice?.secret === secret && invoice.consent !== DECLINED);
    return this.#paying(found.filter(isOpen), amount, found.some((invoice) => !isOpen(invoice)));
  }

  #paying(owed, amount, isPaid) {
    return {
      isUnclaimed: owed.length === 0 && !isPaid,
      objections: { 'already paid': isPaid, 'beyond claim': owed.length > 0 && amount > owed.reduce((sum, claim) => sum + leftOf(claim), 0) },
      effect: () => owed.reduce((rest, claim) => {
        const part = Math.min(rest, leftOf(claim));
        if (part > 0) this.write({ ...claim, paid: claim.paid + part });
        return rest - part;
      }, amount),
    };
  }

  change(own, { deed, party, name, slot, amount, dueDay }, actionId, time) {
    const [asCreditor, asDebtor] = [{ creditor: own, debtor: party, name }, { creditor: party, debtor: own, name }];
    const today = Math.floor(time / DAY_MILLIS);
    const writing = (objections, claim, isMade) => ({ objections, isMade, effect: () => claim && this.write(claim) });
    if (deed === 'bill') {
      const offers = this.#of(own).filter(isOpen).filter(({ creditor, debtor, consent }) => creditor === own && debtor === party && consent === OFFERED);
      const secret = 1 + (parseInt(sha256(fromHex(actionId)).slice(0, 8), 16) % (2 ** 20 - 1));
      return writing(
        { 'claim exists': this.#slots(asCreditor).has(INVOICE), 'too many claims': party >= 0 && offers.length >= 64, 'unfit change': party === own },
        { ...asCreditor, slot, amount, paid: 0, forgiven: 0, consent: OFFERED, day: dueDay || today, secret },
      );
    }
    if (deed === 'forgive') {
      const claim = this.open(asCreditor, time).find((each) => each.slot === slot);
      const isUnconfirmed = claim && this.#mandateOf(asCreditor)?.isHeld && !this.#slots(asCreditor).has(slot);
      return writing({ 'no such claim': !claim, 'mandate held': isUnconfirmed, 'beyond claim': amount > claim?.amount - claim?.paid, 'unfit change': amount < claim?.forgiven }, claim && { ...claim, forgiven: amount }, amount === claim?.forgiven);
    }
    const known = this.#slots(asDebtor).get(slot);
    if (deed === 'refund') {
      const invoice = this.#slots(asCreditor).get(INVOICE);
      return writing(
        { 'no such claim': !invoice, 'beyond claim': amount > invoice?.paid, 'claim exists': known?.amount >= amount },
        { paid: 0, forgiven: 0, ...known, ...asDebtor, name: invoice?.name ?? name, slot: REFUND, amount, consent: ACCEPTED, day: today, secret: 0 },
      );
    }
    const consent = deed === 'accept' ? ACCEPTED : DECLINED;
    return writing({ 'no such claim': !(known?.amount === amount && isOpen(known) && [OFFERED, consent].includes(known.consent)) }, known && { ...known, consent }, known?.consent === consent);
  }

  write(claim) {
    this.#slots(claim).set(claim.slot, claim);
    for (const party of [claim.creditor, claim.debtor]) this.#byParty.set(party, (this.#byParty.get(party) ?? new Set()).add(this.#slots(claim)));
    this.#changed({ ...claim, isOpen: isOpen(claim) });
    if (claim.slot < FIRST_MONTH || isOpen(claim)) return;
    const mandate = this.#mandateOf(claim);
    // The recorder holds no mandate over the turn of a month.
    if (mandate) this.accrue(claim.debtor, mandate, claim.slot - FIRST_MONTH);
    this.#slots(claim).delete(claim.slot);
    this.#settleMonth(claim, claim.slot - FIRST_MONTH);
  }

  accrue(debtor, mandate, lastMonth) {
    this.#monthsOf(debtor, mandate, lastMonth).forEach((claim) => this.write(claim));
  }

  #monthsOf(debtor, { recipient: creditor, name, amount, nextMonth }, lastMonth) {
    const first = Math.max(nextMonth, lastMonth - 119);
    return Array.from({ length: Math.max(0, lastMonth + 1 - first) }, (_, index) => first + index)
      .map((month) => ({ creditor, debtor, name, slot: FIRST_MONTH + month, amount, paid: 0, forgiven: 0, consent: ACCEPTED, day: Date.UTC(1970, month) / DAY_MILLIS, secret: 0 }))
      .filter((claim) => !this.#slots(claim).has(claim.slot));
  }

  #slots(named) {
    return this.#written.get(nameOf(named)) ?? this.#written.set(nameOf(named), new Map()).get(nameOf(named));
  }

  #of(party) {
    return [...(this.#byParty.get(party) ?? [])].flatMap((slots) => [...slots.values()]);
  }
}
