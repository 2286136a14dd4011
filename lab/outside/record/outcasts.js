// Members whom the ledger must stop: one who floods it beyond a quota, and one who is frozen.
import { setTimeout as sleep } from 'node:timers/promises';
import { changes, operations } from '../protocol/actions.js';

/** Half as much again as the quota for failures and its overdraft hold. */
const FLOOD_POSTS = 192;
const LONGEST_POST = Buffer.alloc(16_384, 'flood');
const STRAGGLERS = 10;
const STRAGGLER_MILLIS = 100;

export class Outcasts {
  #courier;
  #crowd;
  #council;

  constructor(courier, crowd, council) {
    this.#courier = courier;
    this.#crowd = crowd;
    this.#council = council;
  }

  /** A new member posts where it may not. So much is on its way at once that the entry nodes cannot stop it all. */
  async flood() {
    const member = await this.#crowd.enrol();
    if (!member) return;
    const post = () => this.#sendOnce(member, operations.post(this.#crowd.spaces[0], LONGEST_POST));
    await Promise.all(Array.from({ length: FLOOD_POSTS }, post));
    await this.#straggle(post);
  }

  /** Payments race the freezing and the thawing. */
  async freeze() {
    const member = await this.#crowd.enrol();
    if (!member) return;
    const pay = () => this.#sendOnce(member, operations.transfer(member.account, 1));
    for (const isFrozen of [true, false]) {
      await Promise.all([this.#council.decide(() => changes.setFrozen(member.account, isFrozen)), this.#straggle(pay)]);
      await Promise.all([this.#courier.read('accounts', member.account), this.#straggle(pay)]);
    }
  }

  #sendOnce(member, operation) {
    return this.#courier.sendOnce(this.#courier.sign(member, operation));
  }

  #straggle(send) {
    return Promise.all(Array.from({ length: STRAGGLERS }, (_, turn) => sleep(turn * STRAGGLER_MILLIS).then(send)));
  }
}
