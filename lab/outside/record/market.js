// A seller and two customers, who bill, pay, collect, forgive and refund all at once, so the order decides.
import { markOfName } from '../check/claims.js';
import { monthOf } from '../check/names.js';
import { batchesOf, debts, motions, operations } from '../protocol/actions.js';
import { placeOfAccount } from '../protocol/shapes.js';

const ROUNDS = 6;
const [PRICE, RENT, CREDITS] = [6, 8, 34];
const MAX_OFFERS = 64;
const FIRST_VERSION_WITH_DEBTS = 4;
const ANYBODY = -1;

export class Market {
  #courier;
  #crowd;
  #random;
  #bank;
  #hasFlooded = false;

  constructor(courier, crowd, random, bank) {
    [this.#courier, this.#crowd, this.#random, this.#bank] = [courier, crowd, random, bank];
  }

  async trade() {
    const members = await Promise.all([0, 1, 2].map(() => this.#crowd.enrol()));
    if (members.includes(null)) return;
    const [seller, buyer, friend] = members;
    const race = (deeds) => Promise.all(deeds.map(([member, deed]) => this.#courier.perform(member, deed)));
    const selling = (deed, name, amount, slot, party = buyer.account) => [seller, operations.changeClaim(seller.account, deed, party, name, amount, slot)];
    const answering = (deed, name) => [buyer, operations.changeClaim(buyer.account, deed, seller.account, name, PRICE)];
    const month = monthOf(Date.now());
    await race([
      ...[buyer, friend].map(({ account }) => [this.#bank, operations.transfer(account, CREDITS)]),
      ...['No. 1', 'no.1', 'No. 2', 'No. 3', 'No. 4'].map((name) => selling('bill', name, PRICE)), selling('bill', 'Open', PRICE, 0, ANYBODY),
      [buyer, operations.vote(buyer.account, motions.grantMonthly(buyer.keys.key, 'Stall', seller.account, RENT, month))],
    ]);
    const { claims } = await this.#courier.read('claims', seller.account);
    const secretOf = (name) => Number(claims.find((claim) => claim.includes(name))?.split(',').at(-1) ?? 0);
    const paying = (member, amount, name, debtor = buyer.account, secret = secretOf(name)) => [member, operations.payRequest(seller.account, amount, name, 2 ** 52 + secret * 2 ** 32 + placeOfAccount(debtor) + 1)];
    const sealing = (...names) => [buyer, operations.sealedTransfer(seller.account, 1, Buffer.alloc(234), names.map(markOfName))];
    const collecting = (amount) => [seller, operations.collectMonth(buyer.account, 'stall', seller.account, amount, month)];
    const naming = (member, debt, paid, amount) => [member, operations.payDebt(member.account, debt, paid, amount)];
    const [invoice, rentOf] = [debts.invoice(seller.account, 'No. 4', buyer.account, secretOf('No. 4')), (later) => debts.month(seller.account, 'Stall', month + later)];
    const made = Math.floor(Date.now() / 1_000);
    const link = (earlier) => naming(buyer, debts.request(seller.account, 'Eggs', 1, made - earlier), 0, 1);
    const ifNew = (deeds) => (this.#courier.client.trust.rosters.at(-1).version < FIRST_VERSION_WITH_DEBTS ? [] : deeds);
    await race([
      ...ifNew([naming(buyer, invoice, 0, 2), naming(friend, invoice, 0, 2), link(0), link(0), link(1)]),
      paying(buyer, 4, 'No. 2'), paying(friend, 4, 'No. 2'), paying(friend, 1, 'No. 2', buyer.account, 0), answering('accept', 'No. 3'), answering('decline', 'No. 3'),
      sealing('No. 1', 'No. 2', 'No. 3', 'No. 4'), sealing('Stall', 'No. 1', 'No. 3', 'No. 4'),
      ...(this.#hasFlooded ? [] : Array.from({ length: MAX_OFFERS + 1 }, (_, count) => selling('bill', `Junk ${count}`, 1, 0, friend.account))),
    ]);
    this.#hasFlooded = true;
    const isTreasury = this.#random.chance(0.3);
    if (isTreasury) await race([[seller, operations.vote(seller.account, motions.appoint([buyer, friend], 2, 0))]]);
    const conceding = (...terms) => (isTreasury ? members : [seller]).map((member) => [member, selling(...terms)[1]]);
    const deeds = [
      [paying(buyer, PRICE, 'Open', ANYBODY), paying(friend, PRICE, 'Open', ANYBODY)], [paying(buyer, 2, 'No. 1', buyer.account, 0), [buyer, operations.transfer(seller.account, 3, 'NO. 1')]],
      [[buyer, operations.transfer(seller.account, RENT / 2, 'Stall')], collecting(RENT)], [collecting(RENT / 2)], [[buyer, operations.transfer(friend.account, CREDITS / 2)], collecting(RENT)],
      [[buyer, batchesOf('bills', [[seller.account, 2, 'No. 2'], [seller.account, 5, 'Stall']])[0]]], [[buyer, operations.vote(buyer.account, motions.cancel('Stall'))]], [answering('accept', 'No. 1')],
      conceding('forgive', 'No. 1', 2), conceding('forgive', 'Stall', RENT / 2, month + 2), conceding('refund', 'No. 2', 3), conceding('refund', 'No. 2', 5),
      isTreasury ? [buyer, friend].map((officer) => [officer, operations.payFrom(seller.account, buyer.account, 2, 'No. 2')]) : [[seller, operations.transfer(buyer.account, 2, 'No. 2')]],
      ...(isTreasury ? [3, 2, 5] : []).map((left) => [buyer, friend].map((officer) => [officer, operations.payFrom(seller.account, buyer.account, 1, 'No. 2', left)])),
      ...ifNew([
        [naming(buyer, invoice, 2, 2), naming(friend, invoice, 2, 4), [buyer, operations.transfer(seller.account, 1, 'No. 4')]],
        [naming(buyer, rentOf(0), 0, RENT / 2), naming(buyer, rentOf(0), 0, RENT / 2), collecting(RENT)],
        [naming(buyer, rentOf(1), 0, RENT), naming(buyer, rentOf(1), 0, RENT), naming(buyer, rentOf(2), 0, 1)],
        [link(2), [buyer, operations.payRequest(seller.account, 1, 'Eggs', made)], [buyer, batchesOf('eggs and more', [[seller.account, 1, 'Eggs']])[0]]],
        (isTreasury ? members : [seller]).map((member) => [member, operations.payDebt(seller.account, debts.refund(buyer.account, 'No. 2'), 0, 1)]),
      ]),
    ];
    for (let round = 0; round < ROUNDS; round++) {
      await race([0, 1, 2].flatMap(() => this.#random.pick(deeds)));
      await Promise.all([['claims', seller], ['acceptedTenants', seller], ['debts', buyer], ['offers', buyer], ['debts', seller], ['accounts', buyer]].map(([list, { account }]) => this.#courier.read(list, account)));
    }
    await race([sealing('No. 1', 'No. 2'), sealing('Stall', 'No. 1', 'No. 2', 'No. 3', 'No. 4')]);
  }
}
