// Members who ask about the past: for a statement, or for an old receipt, of which they know only the number or the position.
import { setTimeout as sleep } from 'node:timers/promises';
import { within } from './courier.js';
import { now } from './log.js';

const LINES_PER_STATEMENT = 300;
const PATIENCE_MILLIS = 5_000;
const RETRY_MILLIS = 500;
/** At the end, each node is asked for so many whole statements and so many receipts. */
const [FINAL_STATEMENTS, FINAL_RECEIPTS] = [2, 10];
const FINAL_MILLIS = 100_000;

export class Bookkeeper {
  #courier;
  #client;
  #random;

  constructor(courier, random) {
    this.#courier = courier;
    this.#client = courier.client;
    this.#random = random;
  }

  /** While nodes fail, each page comes from any node, and the statement ends with the first that does not come. */
  async lookBack() {
    const ask = (request) => within(PATIENCE_MILLIS, request(this.#courier.anyNode()));
    const { signer, number } = this.#random.pick(this.#courier.settled);
    await Promise.all([
      this.#statement(signer, LINES_PER_STATEMENT, ask),
      ask((node) => this.#client.entryOf(node, signer, number)),
      ask((node) => this.#client.entryAt(node, this.#random.between(1, this.#client.highest.position))),
    ]);
  }

  /** With every fault healed, each node by itself must give whatever it is asked for, the very first receipt and a bounced payment's too. */
  recallEverywhere() {
    const first = this.#courier.givenUp.position + 1;
    const settled = this.#courier.settled.filter(({ position }) => position >= first);
    const dueMillis = now() + FINAL_MILLIS;
    const some = (count, draw) => Array.from({ length: count }, draw);
    return Promise.all(this.#client.nodes.map(async (node) => {
      const insist = async (request) => {
        for (; ; await sleep(RETRY_MILLIS)) {
          const answer = await within(PATIENCE_MILLIS, request(node));
          if (answer && answer.kind !== 'problem') return answer;
          if (now() > dueMillis) return this.#client.log.add('forgotten', { node, code: answer?.code, detail: answer?.detail });
        }
      };
      const actions = [settled[0], settled.find(({ verdict }) => verdict !== 0), ...some(FINAL_RECEIPTS, () => this.#random.pick(settled))];
      for (const { signer, number } of actions) await insist(() => this.#client.entryOf(node, signer, number));
      for (const position of [first, ...some(FINAL_RECEIPTS, () => this.#random.between(first, this.#client.highest.position))]) {
        await insist(() => this.#client.entryAt(node, position));
      }
      for (const { signer } of some(FINAL_STATEMENTS, () => this.#random.pick(settled))) await this.#statement(signer, Infinity, insist);
    }));
  }

  async #statement(account, mostLines, ask) {
    const read = await ask((node) => this.#client.read(node, 'accounts', account));
    if (read?.kind !== 'read') return;
    let [chain, lines] = [read.value.lines, []];
    while (chain.position > this.#courier.givenUp.position && lines.length < mostLines) {
      const page = await ask((node) => this.#client.lines(node, account, chain, Math.min(mostLines, 10 * LINES_PER_STATEMENT)));
      if (page?.kind !== 'lines') break;
      [chain, lines] = [page.before, [...page.lines, ...lines]];
    }
    this.#client.log.add('statement', { account, after: chain.position, through: read.position, lines });
  }
}
