// A treasurer who trusts nothing: every batch of every run is signed twice, and each copy goes to two nodes.
import { batchesOf, changes, operations, paymentId } from '../protocol/actions.js';
import { BATCH_ROWS } from '../protocol/proofs.js';

const PAYEES = 5;
const MOST_ROWS = 2 * BATCH_ROWS;
const MOST_PER_ROW = 9;
const CREDITS = 1e9;
const DONE = 0;
/** Each copy that is refused counts against the payer's quota for failures, which lasts for about 200 runs. */
const RUNS_PER_PAYER = 100;

export class Treasury {
  #courier;
  #random;
  #crowd;
  #runs = 0;

  constructor(courier, random) {
    this.#courier = courier;
    this.#random = random;
  }

  async open(crowd, council) {
    this.#crowd = crowd;
    [this.bank, this.payer, ...this.payees] = await Promise.all(Array.from({ length: PAYEES + 2 }, () => crowd.enrol()));
    await council.decide(() => changes.issue(this.bank.account, CREDITS));
  }

  /** The funds race the batches, so some batches fall short at first and must stay payable. */
  async payRun() {
    if (this.#runs % RUNS_PER_PAYER === RUNS_PER_PAYER - 1) this.payer = (await this.#crowd.enrol()) ?? this.payer;
    const { payer, bank } = this;
    const name = `wages ${this.#runs++}`;
    const anyRow = (_, row) => [this.#random.pick(this.payees).account, this.#random.between(1, MOST_PER_ROW), row % 3 === 0 ? `payslip ${row}` : ''];
    const rows = Array.from({ length: this.#random.between(1, MOST_ROWS) }, anyRow);
    const row = this.#random.below(rows.length);
    const id = paymentId(payer.account, name, row, ...rows[row]);
    this.#courier.log.add('action', { id, account: payer.account });
    const funding = this.#courier.perform(bank, operations.transfer(payer.account, rows.reduce((sum, [, amount]) => sum + amount, 0)));
    const paid = await Promise.all(batchesOf(name, rows).map(async (batch) => (await this.#payTwice(name, batch)) ?? funding.then(() => this.#payTwice(name, batch))));
    const position = paid[Math.floor(row / BATCH_ROWS)].position + 1 + (row % BATCH_ROWS);
    await funding;
    this.#courier.log.add('runPaid', { payer: payer.account, name, rows });
    const otherRows = batchesOf(name, [...rows.slice(1), [bank.account, 1]])[0];
    await Promise.all([this.#courier.perform(payer, otherRows), this.#courier.fetchReceipt(id, (node) => this.#courier.client.entryAt(node, position))]);
    await Promise.all([bank, payer, ...this.payees].map(({ account }) => this.#courier.read('accounts', account)));
  }

  /** The receipt of the copy that paid the batch, if one did. */
  async #payTwice(name, batch) {
    const { client } = this.#courier;
    const receipts = await Promise.all([0, 1].map(async () => {
      const action = this.#courier.sign(this.payer, batch);
      const [receipt] = await Promise.all([this.#courier.receiptOf(action), this.#courier.deliver(action)]);
      client.readRun(this.#courier.anyNode(), this.payer.account, name);
      return receipt;
    }));
    return receipts.find(({ verdict }) => verdict === DONE);
  }
}
