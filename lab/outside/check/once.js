// What has a name is done once: docs/PROTOCOL.md, section 3, and docs/MEMBERS.md, "Rent". This shares no rule with the model.
import { placeOfAccount } from '../protocol/shapes.js';
import { codeIn } from './claims.js';
import { folded, monthOf, openMonths } from './names.js';

const DONE = 0;

/** Yields each request, month's rent or enrolment in the order that had been done before. */
export function* repeats(order) {
  const positions = new Map();
  const coops = new Map();
  const mandates = new Map();
  const refunds = new Map();
  const rent = (payer, { name, recipient }, month) => `"${folded(name)}" from ${payer} to ${recipient} for month ${month}`;

  /** A transfer on a mandate's terms pays the earliest open month that is unpaid. */
  function rentByHand(payer, { recipient, amount, reference }, time) {
    const mandate = mandates.get(`${payer} ${folded(reference)}`);
    if (mandate?.recipient !== recipient || mandate.amount !== amount) return [];
    const payable = openMonths(time).filter((month) => month >= mandate.nextMonth).map((month) => rent(payer, mandate, month));
    return [...payable.filter((deed) => !positions.has(deed)), ...payable].slice(0, 1);
  }

  for (const { action: { signer, operation }, created, position, block } of order.filter(({ verdict }) => verdict === DONE)) {
    const { kind, account, motion, recipient, amount, reference } = operation;
    if (kind === 'appointSteward') coops.set(created - 1, signer);
    if (motion?.kind === 'grant' && account === signer) mandates.set(`${account} ${folded(motion.mandate.name)}`, motion.mandate);
    if (motion?.kind === 'cancel') mandates.delete(`${account} ${folded(motion.name)}`);
    if (operation.change?.deed === 'refund') refunds.set([account, operation.change.party, folded(operation.change.name)].join(), operation.change.amount);

    const deeds = kind === 'transfer' || kind === 'payRequest' ? rentByHand(signer, operation, block.time) : [];
    if (kind === 'payRequest' && !codeIn(operation.made)) deeds.push(`request "${folded(reference) || ` ${operation.made}`}" from ${signer} to ${recipient} for ${amount}`);
    // A refund that is raised can have as much left as it had before.
    if (kind === 'payFrom') deeds.push(`request "${folded(reference)}" from ${operation.payer} to ${recipient} for ${amount}${operation.left ? ` of ${operation.left} left of ${refunds.get([operation.payer, recipient, folded(reference)].join()) ?? 'all'}` : ''}`);
    if (kind === 'payDebt') {
      const { payer, paid, debt: { kind: what, creditor, debtor = payer, name, month, made } } = operation;
      deeds.push(`${what} "${folded(name)}" of ${debtor} to ${creditor} ${what === 'request' ? `for ${amount}, made at ${made}` : `${month ?? ''} with ${paid} paid`}`);
      const mandate = mandates.get(`${payer} ${folded(name)}`);
      if (what === 'month' && paid + amount === mandate?.amount && mandate.recipient === creditor) deeds.push(rent(payer, mandate, month));
    }
    if (kind === 'collect') deeds.push(rent(operation.payer, operation, operation.month ?? monthOf(block.time)));
    if (['enrol', 'offerWithBalance', 'appointSteward'].includes(kind)) deeds.push(`account of key ${operation.key} in co-op ${coops.get(signer) ?? signer}`);
    for (const deed of deeds) {
      if (positions.has(deed)) yield { deed, positions: [positions.get(deed), position] };
      positions.set(deed, position);
    }
  }
}

/** Yields each payment that takes an invoice beyond its amount. The recorder gives no invoice the name of a rent, and pays none that is declined. */
export function* overpayments(order) {
  const left = new Map();
  for (const { action: { signer, operation }, position, payments } of order.filter(({ verdict }) => verdict === DONE)) {
    const { kind, account, change, payer = signer, made, debt } = operation;
    if (change?.deed === 'bill') left.set([account, placeOfAccount(change.party), folded(change.name)].join(), change.amount);
    const paid = kind === 'payBatch' ? operation.rows.filter((_, row) => payments[row].verdict === DONE) : [operation];
    const named = kind === 'payDebt' && ['invoice', 'request'].includes(debt.kind) ? [{ recipient: debt.creditor, reference: debt.name, amount: operation.amount }] : [];
    for (const { recipient, reference, amount } of [...paid, ...named].filter(({ reference }) => reference)) {
      const invoice = [recipient, codeIn(made) ? codeIn(made).debtorsPlace : placeOfAccount(debt?.debtor ?? payer), folded(reference)].join();
      if (left.has(invoice) && left.set(invoice, left.get(invoice) - amount).get(invoice) < 0) yield { invoice, position };
    }
  }
}
