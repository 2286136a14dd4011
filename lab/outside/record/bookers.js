// An admin, two members and a stranger race for a few slots, with and without payments, while some of the records expire.
import { operations } from '../protocol/actions.js';
import { now } from './log.js';

const KEYS = ['hall/1', 'hall/10', 'hall/2', 'küche/1', 'prices'];
const [PRICE, CREDITS] = [3, 10];
const ROUNDS = 5;

export class Bookers {
  #courier;
  #crowd;
  #random;
  #bank;

  constructor(courier, crowd, random, bank) {
    [this.#courier, this.#crowd, this.#random, this.#bank] = [courier, crowd, random, bank];
  }

  async book() {
    const enrolled = await Promise.all([0, 1, 2, 3].map(() => this.#crowd.enrol()));
    if (enrolled.includes(null)) return;
    const [admin, stranger, ...members] = enrolled;
    const random = this.#random;
    const space = (await this.#courier.perform(admin, operations.createSpace('Rooms', true))).created - 1;
    let versions;
    const race = async (...deeds) => {
      await Promise.all(deeds.map(([signer, deed]) => this.#courier.perform(signer, deed)));
      const [{ rows }] = await Promise.all([this.#courier.read('records', space), ...enrolled.map(({ account }) => this.#courier.read('accounts', account))]);
      versions = new Map(rows.map(([key, { version }]) => [key, version]));
    };
    const step = (kind, key, more) => ({ kind, key, expected: versions.get(key) ?? 0, value: `No. ${random.below(99)}`, ...more });
    const writing = (member, writes, price) => [member, operations.writeRecords(space, writes, ...(price ? [admin.account, price] : []))];
    const anyStep = (key) => step(random.pick(['put', 'put', 'delete', 'expect']), key, { isShared: random.chance(0.3), expires: random.chance(0.4) ? Math.round(now()) + random.between(0, 1_500) : 0 });

    await race(...members.flatMap((member) => [[member, operations.join(space)], [this.#bank, operations.transfer(member.account, CREDITS)]]));
    await race(...[...members, stranger].map((member) => writing(member, [step('put', 'hall/1'), step('put', 'hall/2')], PRICE)), writing(admin, [step('put', 'prices')]));
    await race(writing(members[0], [step('put', 'prices')]), writing(members[1], [step('put', 'hall/10')], CREDITS + 1), writing(members[0], [step('put', 'hall/10', { expires: 1 })], PRICE));
    for (let round = 0; round < ROUNDS; round++) {
      await race(...[admin, ...members, ...members].map((member) => writing(member, random.shuffled(KEYS).slice(0, random.between(1, 2)).map(anyStep), random.chance(0.4) && PRICE)));
    }
  }
}
