// A few members who live on credit. Their payments race the changes to their limits, and the limits race each other for the ceiling.
import { changes, keyPair, operations } from '../protocol/actions.js';

const BORROWERS = 4;
const CEILING = 300;
const STEWARDS_COOP = 0;
const ROUNDS_PER_VOTE = 8;
const LIFE_SECONDS = 86_400;

export class Borrowers {
  #courier;
  #random;
  #council;
  #steward;
  #members;
  #rounds = 0;

  constructor(courier, random) {
    this.#courier = courier;
    this.#random = random;
  }

  async open(crowd, council) {
    [this.#council, this.#steward] = [council, crowd.steward];
    this.#members = await Promise.all(Array.from({ length: BORROWERS }, () => crowd.enrol()));
    await this.#vote(CEILING);
    await this.#asSteward(operations.setCreditLimit(this.#members[0].account, CEILING + 1));
  }

  async borrow() {
    const [random, courier, members] = [this.#random, this.#courier, this.#members];
    await Promise.all([
      ...members.map(({ account }) => this.#asSteward(operations.setCreditLimit(account, random.pick([0, CEILING / 4, CEILING / 2])))),
      ...[...members, ...members].map((member) => courier.perform(member, operations.transfer(random.pick(members).account, random.between(1, CEILING / 3)))),
      this.#bringInTwice(),
      ++this.#rounds % ROUNDS_PER_VOTE === 0 && this.#vote(random.pick([CEILING / 2, CEILING])),
    ]);
    await Promise.all(members.map(({ account }) => courier.read('accounts', account)));
  }

  async #bringInTwice() {
    const offer = operations.offerWithBalance(keyPair(), LIFE_SECONDS, this.#random.between(-1, 2), 0, 'brought forward');
    const receipts = await Promise.all([offer, offer].map((copy) => this.#asSteward(copy)));
    const opened = receipts.find(({ created }) => created > 0);
    if (opened) await this.#courier.read('accounts', opened.created - 1);
  }

  #asSteward(operation) {
    return this.#courier.perform(this.#steward, operation);
  }

  #vote(ceiling) {
    return this.#council.decide(() => changes.setCeiling(STEWARDS_COOP, ceiling));
  }
}
