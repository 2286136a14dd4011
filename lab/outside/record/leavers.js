// A member who moves to another co-op, runs into debt there, and closes the account. Each step races whatever would stop it.
import { setTimeout as sleep } from 'node:timers/promises';
import { changes, keyPair, motions, operations } from '../protocol/actions.js';

const CLOSING = -1;
const DELAY_SECONDS = 1;
const [CEILING, DEBT] = [1_000, 2];

export class Leavers {
  #courier;
  #random;
  #crowd;
  #steward;
  #coop;

  constructor(courier, crowd, random) {
    [this.#courier, this.#crowd, this.#random] = [courier, crowd, random];
  }

  async open(council) {
    const keys = keyPair();
    this.#steward = { account: await council.appointSteward(keys, 1), keys, nextNumber: 0 };
    this.#coop = (await this.#courier.read('accounts', this.#steward.account)).coop;
    await council.decide(() => changes.setCeiling(this.#coop, CEILING));
  }

  async leave() {
    const member = await this.#crowd.enrol();
    if (!member) return;
    const [{ account, keys }, steward] = [member, this.#steward];
    const race = async (...deeds) => {
      await Promise.all(deeds.map(([signer, deed]) => this.#courier.perform(signer, deed)));
      await this.#courier.read('accounts', account);
    };
    const voting = (motion) => [member, operations.vote(account, motion)];
    const [admission, closing] = [[steward, operations.depart(account, this.#coop)], [member, operations.depart(account, CLOSING)]];
    const [spending, paying] = [[member, operations.transfer(steward.account, DEBT)], [steward, operations.transfer(account, DEBT)]];
    const mustWait = this.#random.chance(0.3);
    const wish = async (coop, rival) => {
      await race(voting(motions.grantDeparture(keys.key, coop)), rival);
      if (mustWait) await sleep(1_000 * DELAY_SECONDS);
    };
    if (mustWait) for (const deed of [voting(motions.appoint([], 0, DELAY_SECONDS)), [member, operations.addKey(keyPair(), account)]]) await race(deed);
    await wish(this.#coop, admission);
    await race(admission, admission, closing, ...(this.#random.chance(0.2) ? [voting(motions.cancel('departure'))] : []));
    await race([steward, operations.setCreditLimit(account, DEBT)]);
    await wish(CLOSING, spending);
    await race(closing);
    await race(paying, closing);
    await race(closing, ...(this.#random.chance(0.3) ? [spending] : []));
    await race(paying, [member, operations.createSpace('Too late', true)], [steward, operations.changeClaim(steward.account, 'bill', account, 'Farewell', 1)]);
  }
}
