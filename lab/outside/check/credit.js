// Mutual credit as docs/MEMBERS.md gives it. A co-op is known here by its first operator's account, which has its seat's number.
export const CREDIT_VERDICTS = { 120: 'over ceiling' };

export class Credit {
  #ceilings = new Map();
  #borrowers = new Set();
  /** By co-op, the last vote on its seat. That counts at once, though the block's own roster does not show it. */
  #seatVotes = new Map();

  enact(change, { height }) {
    if (change?.kind === 'setCeiling') for (const coop of change.coops) this.#ceilings.set(coop, change.ceiling);
    if (change?.kind === 'remove') this.#seatVotes.set(change.seatId, { height, isSeated: false });
    if (change?.kind === 'admit') this.#seatVotes.set(change.seat.id, { height, isSeated: true });
  }

  isShort({ balance, creditLine, coop }, amount, block) {
    const mayBorrow = creditLine && this.#room(coop) >= 0 && this.#isSeated(coop, block);
    return amount > 0 && balance - amount < (mayBorrow ? -creditLine.limit : 0);
  }

  /** Whether that limit is refused, and what it does otherwise. */
  limit(account, limit, steward) {
    const backed = Math.max(limit, -account.balance);
    const growth = backed - (account.creditLine?.backed ?? 0);
    return {
      isOverCeiling: growth > 0 && growth > this.#room(account.coop),
      set: () => this.#borrowers.add(Object.assign(account, { creditLine: backed > 0 ? { limit, backed, steward } : null })),
    };
  }

  #room(coop) {
    const lines = [...this.#borrowers].filter((account) => account.coop === coop && account.creditLine);
    return lines.reduce((left, { creditLine }) => left - creditLine.backed, this.#ceilings.get(coop) ?? 0);
  }

  #isSeated(coop, { height, seats }) {
    const vote = this.#seatVotes.get(coop);
    return vote?.height === height ? vote.isSeated : seats.includes(coop);
  }
}
