// Every account's lines, worked out from the final order alone.
import { BOUNCED, ISSUED, NONE, NO_LINES, PAID, RECEIVED, UNMOVED, extended } from '../protocol/lines.js';
import { rowsOf } from '../protocol/proofs.js';

const [DONE, PAYER_SHORT] = [0, 62];

export class Books {
  #entries = new Map();

  constructor(order) {
    for (const { action, verdict, created, position, payments, block: { time } } of order) {
      const { signer, number, operation } = action;
      this.#enter({ position, time }, creditOf(action, created) || (verdict === DONE && openingBalanceOf(action, created - 1)), verdict === DONE, { signer, numberPlusOne: number + 1, verdict });
      for (const [place, row] of (payments.length > 0 ? rowsOf(action) : []).entries()) {
        const [{ position, verdict }, reference] = [payments[place], row.reference ?? operation.name];
        this.#enter({ position, time }, row.hold ? { ...row, reference: `${reference} (held)`, only: row.payer } : { ...row, reference }, verdict === DONE, {});
      }
    }
  }

  /** The lines above the first position, up to the second. */
  lines(account, after, through) {
    return this.#of(account).slice(this.#countThrough(account, after), this.#countThrough(account, through)).map(({ line }) => line);
  }

  chainAt(account, position) {
    return this.#of(account)[this.#countThrough(account, position) - 1]?.chain ?? NO_LINES;
  }

  #countThrough(account, position) {
    const entries = this.#of(account);
    let [low, high] = [0, entries.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (entries[middle].line.position <= position) low = middle + 1;
      else high = middle;
    }
    return low;
  }

  #of(account) {
    return this.#entries.get(account) ?? this.#entries.set(account, []).get(account);
  }

  #enter(place, credit, isDone, { signer, ...signed }) {
    const parties = isDone && credit ? [signer, ...('only' in credit ? [credit.only] : [credit.payer, credit.recipient])] : signed.verdict === PAYER_SHORT ? [signer, credit?.payer] : [signer];
    for (const account of new Set(parties.filter((party) => party !== undefined))) {
      const line = { ...place, ...(account === signer ? signed : { numberPlusOne: 0 }), ...flowOf(account, credit, isDone, signer) };
      this.#of(account).push({ line, chain: extended(this.#of(account).at(-1)?.chain ?? NO_LINES, line) });
    }
  }
}

/** Issued credits have no payer. Those that go into escrow or come out of it concern `only` one of the two. */
function creditOf({ signer, operation }, created) {
  const { kind, payer, recipient, amount, reference, name, change } = operation;
  if (kind === 'transfer' || kind === 'payRequest') return { payer: signer, recipient, amount, reference };
  if (operation.fee) return { payer: signer, ...operation.fee, reference: '' };
  if (kind === 'sealedTransfer') return { payer: signer, recipient, amount, reference: created > 0 ? `sealed:${created - 1}:${operation.commitment}` : '' };
  if (kind === 'payFrom') return { payer, recipient, amount, reference };
  if (kind === 'payDebt') return { payer, recipient: operation.debt.creditor, amount, reference: operation.debt.name };
  if (kind === 'collect') return { payer, recipient, amount, reference: name };
  if (kind === 'settleEscrow') {
    const { escrow, releases, amount } = operation.payout;
    const [from, to] = releases ? [escrow.payer, escrow.recipient] : [escrow.recipient, escrow.payer];
    return { payer: from, recipient: to, only: to, amount, reference: `${escrow.reference || escrow.name} (${releases ? 'released' : 'returned'})` };
  }
  return kind === 'enact' && change.kind === 'issue' && { recipient: change.recipient, amount: change.amount, reference: '' };
}

function openingBalanceOf({ signer, operation: { kind, balance, reference } }, opened) {
  const [payer, recipient] = balance < 0 ? [opened, signer] : [signer, opened];
  return kind === 'offerWithBalance' && { payer, recipient, amount: Math.abs(balance), reference };
}

function flowOf(account, credit, isDone, signer) {
  if (!credit || (credit.only ?? account) !== account) return { flow: NONE };
  const { payer, recipient, amount, reference } = credit;
  if (payer === undefined) return isDone && account === recipient ? { flow: ISSUED, counterparty: signer, amount, reference } : { flow: NONE };
  if (account !== payer && account !== recipient) return { flow: NONE };
  const flow = !isDone && account !== signer ? BOUNCED : !isDone || payer === recipient ? UNMOVED : account === payer ? PAID : RECEIVED;
  return { flow, counterparty: account === payer ? recipient : payer, amount, reference };
}
