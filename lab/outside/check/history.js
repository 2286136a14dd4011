import { Reader, sha256 } from '../protocol/encoding.js';
import { paymentsOf } from '../protocol/proofs.js';
import * as shapes from '../protocol/shapes.js';

/** The standard one, which `commons coop found` gives. */
const LONGEST_GAP_MILLIS = 20_000;

/** Whether a reply is of a process that was started then or later. It may be logged long after it came, but a connection ends with its process. */
export const isOfProcessSince = (startedAt, { connectedAt, at }) => (connectedAt ?? at) > startedAt;

/** A record, sorted out: its entries by kind, and the final order, which is the chain of hashes that leads to the last receipt. */
export class History {
  #byKind = new Map();

  constructor(entries) {
    for (const entry of entries) (this.#byKind.get(entry.kind) ?? this.#byKind.set(entry.kind, []).get(entry.kind)).push(entry);
    this.headers = new Map(this.all('header').map((header) => [header.hash, header]));
    this.sent = new Map(this.all('action').toReversed().map((action) => [action.id, action]));
    this.chain = this.#chain();
    // The model has only the newest version's rules. It follows older blocks without judging them.
    for (const block of this.chain) block.isOfOlderRules = block.epoch === 0 && this.all('older release').length > 0;
    this.order = this.chain.flatMap(placedIn);
    this.placeOf = new Map(this.order.flatMap((each) => [each, ...each.payments]).map((each) => [each.id, each]));
    // A ruling takes a block's last position.
    for (const { rulingId: id, position } of this.chain) if (id) this.placeOf.set(id, { id, position, verdict: 0, created: 0 });
    this.stalls = this.chain.slice(1)
      .map(({ height, time, version }, index) => ({ height, version, since: this.chain[index].time, millis: time - this.chain[index].time }))
      .filter(({ version, millis }) => version >= 4 && millis > LONGEST_GAP_MILLIS);
    this.position = this.chain.at(-1)?.position ?? 0;
    this.height = this.chain.at(-1)?.height ?? 0;
    this.isWhole = this.chain[0]?.height === 1;
  }

  all(kind) {
    return this.#byKind.get(kind) ?? [];
  }

  stalledAt(height) {
    return this.stalls.filter((stall) => stall.height <= height).reduce((sum, { millis }) => sum + millis, 0);
  }

  /** Leaves out what nodes said while they were set to lie. */
  honest(kind) {
    return this.all(kind).filter((entry) => !this.wasLying(entry));
  }

  wasLying({ node, at }) {
    return this.all('honesty').findLast((entry) => entry.node === node && entry.at <= at)?.lies ?? false;
  }

  /** A run that was broken off has no last receipt. Its highest block stands in. */
  #chain() {
    const bodies = new Map(this.all('block').map((block) => [block.hash, block]));
    const chain = [];
    let hash = this.all('last').at(-1)?.block ?? this.all('block').at(-1)?.hash;
    for (; bodies.has(hash); hash = this.headers.get(hash).previous) chain.push({ ...bodies.get(hash), ...this.headers.get(hash) });
    return chain.reverse();
  }
}

function placedIn(block) {
  let next = block.position - block.actionCount + 1;
  return block.actions.map(([base64, verdict, created, ...skipped], index) => {
    const encoded = Buffer.from(base64, 'base64');
    const action = Reader.whole(encoded, shapes.action);
    const position = next;
    // A post was sent with its salt and text, where the block has their hash.
    const sentBytes = encoded.length + (action.operation.bodyHash ? 16 + action.operation.textBytes - 32 : 0);
    const payments = paymentsOf(action, verdict).map((payment, row) => ({ id: sha256(payment), position: position + 1 + row, verdict: new Map(skipped).get(row) ?? verdict, created: 0 }));
    next += 1 + payments.length;
    return { id: sha256(encoded), position, index, verdict, created, skipped, block, encoded, sentBytes, action, payments };
  });
}
