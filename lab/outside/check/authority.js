// Who may spend, as docs/MEMBERS.md promises it. It knows less than the model and shares no rule with it: only what must have happened first.
import { folded, monthOf, openMonths } from './names.js';

const DONE = 0;
const LEAST_QUORUM = 2;

/** Yields each payment or new key in the order that nobody with the right to do so had allowed. */
export function* unauthorised(order) {
  const [accounts, ayes] = [new Map(), []];
  const of = (account) => accounts.get(account) ?? accounts.set(account, { keys: new Set(), trustees: new Set(), recoveries: [], grants: [] }).get(account);
  const backers = (votes) => new Set(votes.map(({ signer }) => signer)).size;

  for (const { action: { signer, key, operation }, verdict, created, position, block } of order) {
    const own = of(signer);
    const { kind, account, motion = kind === 'recover' ? { kind: 'keepOnly', key: operation.key } : {} } = operation;
    // An operator's key comes with the roster, so its account has none here.
    if (own.keys.size > 0 && !own.keys.has(key)) {
      const votes = own.recoveries.filter((vote) => vote.key === key);
      if (!votes.some((vote) => vote.signer === signer) && backers(votes) < LEAST_QUORUM) yield { position, why: 'neither the owner nor two trustees chose the key' };
    }
    if (verdict !== DONE) continue;

    if (kind === 'enrol' || kind === 'appointSteward') of(created - 1).keys.add(operation.key);
    if (kind === 'addKey' || kind === 'rotateKey') own.keys.add(operation.key);
    if (motion.kind && account !== signer && !of(account).trustees.has(signer)) yield { position, why: 'a stranger has voted' };
    if (motion.kind === 'keepOnly') of(account).recoveries.push({ signer, key: motion.key });
    if (motion.kind === 'grant') of(account).grants.push({ signer, ...motion.mandate, since: openMonths(block.time)[0], paidMonths: new Set() });
    if (motion.kind === 'cancel') of(account).grants.filter(({ name }) => folded(name) === folded(motion.name)).forEach((grant) => (grant.isCancelled = true));
    if (kind === 'castBallot' && operation.choices[0] === 0) ayes.push({ signer, ...operation });
    if (kind === 'seatBoard') {
      const treasury = of(operation.slate.treasury);
      if (backers(ayes.filter(({ space, poll }) => space === operation.space && poll === operation.poll)) < LEAST_QUORUM) yield { position, why: 'fewer than two members elected the board' };
      Object.assign(treasury, { grants: [], trustees: new Set(operation.slate.board.trustees.map((trustee) => trustee.account)) });
    }
    if (motion.kind === 'appoint') {
      motion.board.trustees.forEach((trustee) => of(account).trustees.add(trustee.account));
      // Only an account's first board takes effect at once, and only if it has one key.
      of(account).isTreasury = motion.board.areOfficers && of(account).keys.size === 1 && of(account).isTreasury === undefined;
    }

    if ((['transfer', 'sealedTransfer', 'payRequest'].includes(kind) || operation.fee) && own.isTreasury) yield { position, why: 'a treasury has paid without a mandate' };
    if (kind === 'payDebt' && (operation.payer === signer ? own.isTreasury : !of(operation.payer).trustees.has(signer) && !of(operation.payer).grants.some(({ bookkeeper }) => bookkeeper === signer))) {
      yield { position, why: 'a debt was paid by somebody who may not spend for its payer' };
    }
    if (kind === 'payBatch' && own.isTreasury && backers(own.grants.filter(({ root, name }) => root === operation.root && folded(name) === folded(operation.name))) < LEAST_QUORUM) {
      yield { position, why: 'fewer than two officers approved the run' };
    }
    if (kind === 'collect') {
      const month = operation.month ?? monthOf(block.time);
      if (month > openMonths(block.time).at(-1)) yield { position, why: 'that month has begun nowhere on earth' };
      const payer = of(operation.payer);
      const grants = payer.grants.filter((grant) => folded(grant.name) === folded(operation.name) && grant.recipient === operation.recipient && grant.amount >= operation.amount && grant.since <= month);
      // An officer's vote may wait for the others' while an earlier mandate is cancelled.
      const unspent = grants.find((grant) => (!grant.isCancelled || grant.signer !== operation.payer) && !grant.paidMonths.has(month));
      unspent?.paidMonths.add(month);
      if (!unspent || (payer.isTreasury && backers(grants) < LEAST_QUORUM)) yield { position, why: 'no mandate was granted for it, or that is cancelled or spent' };
    }
  }
}
