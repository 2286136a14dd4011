// The members, and all that they get up to.
import { batchesOf, changes, keyPair, operations } from '../protocol/actions.js';
import { fromHex, join, sha256 } from '../protocol/encoding.js';
import { within } from './courier.js';
import { now } from './log.js';

const MEMBERS = 200;
const SPACES = 6;
/** So few are in each space, and so little is in each purse, that the outcome often hangs on the order. */
const MEMBERS_OF_SPACES = 8;
const CREDITS_EACH = 1_000;
const ADMIN = 3;
const READ_MILLIS = 3_000;
const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;

export class Crowd {
  /** The posts whose erasure has its receipt, each with its salt. */
  erased = [];
  #courier;
  #random;
  #replayable = [];
  #posts = [];
  #isRotating = false;
  #steward;

  constructor(courier, random) {
    this.#courier = courier;
    this.#random = random;
  }

  async gather(council) {
    const perform = (member, operation) => this.#courier.perform(member, operation);
    const stewardKeys = keyPair();
    const steward = (this.#steward = { account: await council.appointSteward(stewardKeys), keys: stewardKeys, nextNumber: 0 });
    await council.decide(() => changes.issue(steward.account, (MEMBERS + 1) * CREDITS_EACH));
    const enrol = async () => {
      const member = await this.enrol();
      await perform(steward, operations.transfer(member.account, CREDITS_EACH));
      return member;
    };
    [this.rotator, ...this.members] = await Promise.all(Array.from({ length: MEMBERS + 1 }, enrol));
    const create = async (_, index) => (await perform(this.members[index], operations.createSpace(`Space ${index}`, index % 3 > 0))).created - 1;
    this.spaces = await Promise.all(Array.from({ length: SPACES }, create));
    this.moves = Object.entries({
      pay: 50, payThroughSeveralNodes: 5, payWithoutRetrying: 5, payInHaste: 4, spendOneNumberTwice: 4, spendOnePurseTwice: 3,
      replay: 5, forge: 4, raceForRoles: 3, comeAndGo: 6, post: 4, erase: 2, rotateKey: 1, payRunTwice: 2, paySealed: 4,
    }).flatMap(([move, weight]) => Array(weight).fill(move));
  }

  /** Gives null while the steward's co-op has no seat, or if the key has its account. */
  async enrol(keys = keyPair()) {
    const { verdict, created } = await this.#courier.perform(this.#steward, operations.enrol(keys));
    return verdict === 0 ? { account: created - 1, keys, nextNumber: 0 } : null;
  }

  get steward() {
    return this.#steward;
  }

  act() {
    this[this.#random.pick(this.moves)]();
  }

  /** Gives the receipt of an action that is signed now. */
  probe() {
    return this.#courier.perform(this.#anyone(), this.#anyTransfer());
  }

  anyRecord() {
    if (this.#random.chance(0.8)) return ['accounts', (this.#random.chance(0.5) ? this.#anyone() : this.#sociable()).account];
    return this.#random.chance(0.5) ? ['spaces', this.#anySpace()] : ['posts', this.#random.below(this.#posts.length + 10)];
  }

  anyOldAction() {
    return this.#random.pick(this.#replayable);
  }

  async pay() {
    const action = this.#payment();
    await this.#courier.deliver(action);
    if (this.#random.chance(0.1)) this.#replayable.push(action);
  }

  payThroughSeveralNodes() {
    const action = this.#payment();
    for (let copy = 0; copy < 3; copy++) this.#courier.deliver(action);
  }

  payWithoutRetrying() {
    this.#courier.sendOnce(this.#payment());
  }

  payInHaste() {
    this.#courier.deliver(this.#payment({ expiry: now() + this.#random.between(-200, 800) }));
  }

  spendOneNumberTwice() {
    const member = this.#anyone();
    const number = member.nextNumber++;
    for (let rival = 0; rival < 2; rival++) this.#courier.deliver(this.#courier.sign(member, this.#anyTransfer(), { number }));
  }

  spendOnePurseTwice() {
    const member = this.#anyone();
    for (let rival = 0; rival < 2; rival++) this.#deliver(member, operations.transfer(this.#anyone().account, 0.7 * CREDITS_EACH));
  }

  /** Each batch races a copy under another number. A member has only two names, so most come again later, some with other rows. */
  payRunTwice() {
    const member = this.#anyone();
    const first = this.#random.below(2);
    const rows = Array.from({ length: member.account % 5 === 0 ? 300 : 3 }, (_, row) => [this.members[(first + row) % MEMBERS].account, 1]);
    for (const batch of batchesOf(this.#random.pick(['May', 'June']), rows)) {
      for (let rival = 0; rival < 2; rival++) this.#deliver(member, batch);
    }
  }

  replay() {
    const action = this.anyOldAction();
    if (action) this.#courier.client.submit(this.#courier.anyNode(), action, this.#random.chance(0.5));
  }

  /** Each has a free number, so that only its flaw stands in its way. */
  forge() {
    const altered = (action, encoded) => ({ ...action, encoded, id: sha256(encoded) });
    const forgeries = {
      'a flipped bit': (action = this.#payment()) => altered(action, withBitFlipped(action.encoded, this.#random.below(512))),
      'another amount': (action = this.#payment()) => altered(action, withBitFlipped(action.encoded, 512 + 1)),
      'S + L': (action = this.#payment()) => altered(action, withGroupOrderAdded(action.encoded)),
      "another member's key": () => this.#payment({ keys: this.rotator.keys }),
      'another network with the same tag': () => this.#payment({ network: this.#courier.client.trust.network.slice(0, 8).padEnd(64, '0') }),
    };
    const [flaw, forgery] = this.#random.pick(Object.entries(forgeries));
    this.#courier.sendOnce(forgery(), flaw);
  }

  raceForRoles() {
    const [space, one, other] = [this.#anySpace(), this.#sociable(), this.#sociable()];
    const role = this.#random.between(1, ADMIN);
    this.#deliver(one, operations.setRole(space, other.account, role));
    this.#deliver(other, operations.setRole(space, one.account, role));
  }

  comeAndGo() {
    const space = this.#anySpace();
    const invite = operations.invite(space, this.#sociable().account);
    // A last admin can leave, and cannot be expelled. So half of the spaces keep an admin, and their races for roles.
    const departure = space % 2 === 0 ? operations.leave(space) : operations.expel(space, this.#sociable().account, false);
    this.#deliver(this.#sociable(), this.#random.pick([invite, operations.join(space), operations.join(space), departure]));
  }

  async post() {
    const author = this.#sociable();
    const body = Buffer.alloc(this.#random.chance(0.02) ? 16_384 : this.#random.between(1, 300), `${now()}`);
    const operation = operations.post(this.#anySpace(), body);
    const { created } = await this.#deliver(author, operation);
    if (created > 0) this.#posts.push({ post: created - 1, author, salt: operation.salt });
  }

  /** No node looks into an envelope, so any bytes will do. The payee may erase it as its author may. */
  async paySealed() {
    const [payer, payee, envelope] = [this.#anyone(), this.#anyone(), Buffer.alloc(234, `${now()}`)];
    const amount = this.#random.chance(0.2) ? 2 ** 40 : this.#random.between(1, CREDITS_EACH / 4);
    const operation = operations.sealedTransfer(payee.account, amount, envelope);
    if (this.#random.chance(0.2)) this.#deliver(this.#sociable(), operations.shareReferences(this.members[0].account, envelope));
    const { created } = await this.#deliver(payer, operation);
    if (created > 0) this.#posts.push({ post: created - 1, author: this.#random.pick([payer, payee]), salt: operation.salt });
  }

  /** If the post cannot be read, the erasure goes without a proof. */
  async erase() {
    const { post = 0, author = this.#anyone(), salt } = this.#random.pick(this.#posts) ?? {};
    const signer = this.#random.chance(0.8) ? author : this.#sociable();
    const read = await within(READ_MILLIS, this.#courier.client.authorship(this.#courier.anyNode(), post));
    const { verdict } = await this.#deliver(signer, operations.erase(post, read?.proof));
    if (verdict === 0 && salt) this.erased.push({ post, salt });
  }

  /** A payment by the old key races the rotation, and another follows it. */
  async rotateKey() {
    if (this.#isRotating) return;
    this.#isRotating = true;
    const [oldKeys, newKeys] = [this.rotator.keys, keyPair()];
    const rotation = this.#courier.perform(this.rotator, operations.rotateKey(newKeys, this.rotator.account));
    this.#courier.sendOnce(this.#courier.sign(this.rotator, this.#anyTransfer()));
    await rotation;
    this.rotator.keys = newKeys;
    this.#courier.sendOnce(this.#courier.sign(this.rotator, this.#anyTransfer(), { keys: oldKeys }), 'a retired key');
    this.#isRotating = false;
  }

  #deliver(member, operation) {
    return this.#courier.deliver(this.#courier.sign(member, operation));
  }

  #payment(otherwise) {
    return this.#courier.sign(this.#anyone(), this.#anyTransfer(), otherwise);
  }

  #anyTransfer() {
    return operations.transfer(this.#anyone().account, this.#random.between(1, CREDITS_EACH / 4));
  }

  #anyone() {
    return this.#random.pick(this.members);
  }

  #sociable() {
    return this.members[this.#random.below(MEMBERS_OF_SPACES)];
  }

  #anySpace() {
    return this.#random.pick(this.spaces);
  }
}

/** Bits count from the end, where the signature is. */
function withBitFlipped(encoded, bit) {
  const copy = Buffer.from(encoded);
  copy[copy.length - 1 - (bit >> 3)] ^= 1 << bit % 8;
  return copy;
}

/** The same signature in a second form, which a careless verifier would take. */
function withGroupOrderAdded(encoded) {
  const scalar = BigInt('0x' + Buffer.from(encoded.subarray(-32)).reverse().toString('hex')) + GROUP_ORDER;
  return join(encoded.subarray(0, -32), fromHex(scalar.toString(16).padStart(64, '0')).reverse());
}
